package hooks_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// createCheckWithWrapper is createInterruptedDomain for a virtio disk.
func (h host) createCheckWithWrapper(commandNumber int, interruption string) []string {
	pid := h.createDomain("web", h.formatNBDDisk())
	h.run("mkdir", "wrappers")
	h.run("sh", "-c", `printf %s "$0" >wrappers/virsh && chmod +x wrappers/virsh`, fmt.Sprintf(virshWrapper, commandNumber, interruption))
	return []string{"PATH=wrappers:/usr/bin:/bin", "TWINDISK_EVENT=check", "TWINDISK_NBD_DISKS=" + pid + "-vm01@1", "setsid", "--wait", "bash", "hook", ".", "qemu:///session"}
}

func TestKilledNodeReplacementIsResumed(t *testing.T) {
	for commandNumber := 1; commandNumber <= 6; commandNumber++ {
		t.Run(fmt.Sprint(commandNumber), func(t *testing.T) {
			h, _ := newLibvirtHost(t)
			check := h.createCheckWithWrapper(commandNumber, "kill -KILL 0")
			require.Error(t, h.newCommand(check...).Run())
			h.run(check...)
			h.requireDiskOutlastsRestart()
		})
	}
}

func TestConcurrentCheckLeavesANodeReplacementAlone(t *testing.T) {
	h, _ := newLibvirtHost(t)
	check := h.createCheckWithWrapper(3, "bash hook . qemu:///session")
	h.run(check...)
	h.run(check...)
	require.Equal(t, "6", strings.Fields(h.run("wc", "-l", "qmp-commands"))[0])
	h.requireDiskOutlastsRestart()
}
