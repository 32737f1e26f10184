package hooks_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test reads the timeout from a replacement of timeout(1), since a measured duration would depend on the load.
func TestSuspensionOfAReaderWaitsBrieflyForLibvirt(t *testing.T) {
	h, _ := newLibvirtHost(t)
	pid := h.createDomain("reader", strings.Replace(h.formatNBDDisk(), "</disk>", "<readonly/></disk>", 1))
	h.run("sh", "-c", `mkdir wrappers && printf %s "$0" >wrappers/timeout && chmod +x wrappers/timeout`, "#!/bin/sh\necho $2 >>timeouts\nexit 124\n")
	h.run("PATH=wrappers:/usr/bin:/bin", "TWINDISK_EVENT=suspend", "TWINDISK_ATTACHED_PIDS="+pid, "bash", "hook", ".", "qemu:///session")
	require.True(t, isSuspended(t, pid))
	require.Equal(t, "0.5", h.run("cat", "timeouts"))
}

// After an upgrade from format 3, the node does not know a reader until its next request.
func TestDefinedDomainWithAHotPluggedDiskIsSuspendedAlthoughTheNodeDoesNotKnowIt(t *testing.T) {
	h, _ := newLibvirtHost(t)
	const controller = `<controller type="scsi" model="virtio-scsi"/>`
	h.writeFile("plugged-reader.xml", formatDomain("plugged-reader", controller))
	pid := h.createDomain("plugged-reader", controller)
	h.run("sh", "-c", `mkdir wrappers && printf %s "$0" >wrappers/timeout && chmod +x wrappers/timeout`, "#!/bin/sh\nshift 2\nexec \"$@\"\n")
	suspend := func() bool {
		h.run("PATH=wrappers:/usr/bin:/bin", "TWINDISK_EVENT=suspend", "bash", "hook", ".", "qemu:///session")
		return isSuspended(t, pid)
	}
	require.False(t, suspend())
	replacer := strings.NewReplacer(`dev="vda" bus="virtio"`, `dev="sda" bus="scsi"`, "</disk>", "<readonly/></disk>")
	h.writeFile("disk.device", replacer.Replace(h.formatNBDDisk()))
	h.run("virsh", "attach-device", "plugged-reader", "disk.device")
	require.True(t, suspend())
}
