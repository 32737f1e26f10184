package hooks_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckGivesEachNBDDiskAReconnectDelay(t *testing.T) {
	for _, origin := range []string{"create", "restore", "hot-plug"} {
		t.Run(origin, func(t *testing.T) {
			h, _ := newLibvirtHost(t)
			disk := h.formatNBDDisk()
			definition := formatDomain("web", disk)
			if origin == "hot-plug" {
				definition = formatDomain("web", "")
			}
			h.writeFile("web.domain", strings.Replace(definition, "q35", "pc", 1))
			h.run("virsh", "create", "web.domain")
			t.Cleanup(func() { h.run("virsh", "destroy", "web") })
			switch origin {
			case "restore":
				h.run("virsh", "save", "web", "web.save")
				h.run("virsh", "restore", "web.save")
			case "hot-plug":
				h.writeFile("disk.device", disk)
				h.run("virsh", "attach-device", "web", "disk.device")
			}
			require.Empty(t, h.run("TWINDISK_EVENT=check", "TWINDISK_NBD_DISKS="+h.getDomainPID("web")+"-vm01@1", "bash", "hook", ".", "qemu:///session"))
			h.requireDiskOutlastsRestart()
		})
	}
}
