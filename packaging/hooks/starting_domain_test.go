package hooks_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/libvirt"
)

func TestReaderThatWaitsForASocketInAnotherDirectoryIsWaiting(t *testing.T) {
	h, _ := newLibvirtHost(t)
	vhostDisk, err := libvirt.FormatDisk(h.directory+"/mistyped/vm00.sock", "vdb")
	require.NoError(t, err)
	h.writeFile("web.xml", formatDomain("web", h.formatNBDDisk()+vhostDisk))
	create := h.newCommand("virsh", "create", "web.xml")
	require.NoError(t, create.Start())
	t.Cleanup(func() { require.Error(t, create.Wait()) })
	require.Eventually(t, func() bool {
		return h.newCommand("sh", "-c", "grep -qz ^guest=web /proc/$(cat r/libvirt/qemu/run/web.pid)/cmdline").Run() == nil
	}, 2*time.Minute, 50*time.Millisecond)
	pid := h.killAtCleanup(h.getDomainPID("web"))
	require.Regexp(t, "^waiting ", h.run("TWINDISK_EVENT=check", "TWINDISK_STARTED_VM_PIDS="+pid, "TWINDISK_STARTED_VHOST_PIDS=", "bash", "hook", ".", "qemu:///session"))
}
