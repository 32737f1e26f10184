package hooks_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// virshWrapper runs a shell command before the blockdev command with a given number, counted from 1.
const virshWrapper = `#!/bin/bash
if [[ $1 == qemu-monitor-command && $* == *blockdev-* ]]; then
	echo >>qmp-commands
	if (($(wc -l <qmp-commands) == %d)); then %s; fi
fi
exec /usr/bin/virsh "$@"
`

const detachCommand = "/usr/bin/virsh --quiet detach-disk web sda && while /usr/bin/virsh dumpxml web | grep -q sda; do sleep 0.1; done"

// createInterruptedDomain returns the arguments of an on_check that runs interruption before the QMP command commandNumber.
func (h host) createInterruptedDomain(commandNumber int, interruption string) []string {
	disk := strings.Replace(h.formatNBDDisk(), `dev="vda" bus="virtio"`, `dev="sda" bus="scsi"`, 1)
	pid := h.createDomain("web", `<controller type="scsi" model="virtio-scsi"/>`+disk)
	h.run("mkdir", "wrappers")
	h.run("sh", "-c", `printf %s "$0" >wrappers/virsh && chmod +x wrappers/virsh`, fmt.Sprintf(virshWrapper, commandNumber, interruption))
	return []string{"PATH=wrappers:/usr/bin:/bin", "TWINDISK_EVENT=check", "TWINDISK_NBD_DISKS=" + pid + "-vm01@1", "bash", "hook", ".", "qemu:///session"}
}

func (h host) listBlockNodes() string {
	return h.run("virsh", "qemu-monitor-command", "web", `{"execute":"query-named-block-nodes"}`)
}

func TestUnplugDuringNodeReplacementLeavesNoNode(t *testing.T) {
	for commandNumber := 1; commandNumber <= 6; commandNumber++ {
		t.Run(fmt.Sprint(commandNumber), func(t *testing.T) {
			h, _ := newLibvirtHost(t)
			output, err := h.newCommand(h.createInterruptedDomain(commandNumber, detachCommand)...).CombinedOutput()
			require.NotContains(t, h.listBlockNodes(), "node-name")
			require.NoError(t, err, "%s", output)
		})
	}
}

func TestUnplugAfterIncompleteNodeReplacementLeavesNoNode(t *testing.T) {
	h, _ := newLibvirtHost(t)
	check := h.createInterruptedDomain(4, "exit 1")
	require.Error(t, h.newCommand(check...).Run())
	require.Contains(t, h.listBlockNodes(), "twindisk-", "the disk still uses the temporary node")
	h.run("sh", "-c", detachCommand)
	h.run(check...)
	require.NotContains(t, h.listBlockNodes(), "node-name")
}
