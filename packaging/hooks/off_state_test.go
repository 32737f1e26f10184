package hooks_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadOnlyDiskKeepsADomainOffOnlyWithoutAWritableOne(t *testing.T) {
	h, _ := newLibvirtHost(t)
	readOnlyDisk := strings.NewReplacer("vm01", "tools", "</disk>", "<readonly/></disk>").Replace(h.formatNBDDisk())
	h.writeFile("reader.xml", formatDomain("reader", readOnlyDisk))
	h.writeFile("web.xml", formatDomain("web", h.formatNBDDisk()+readOnlyDisk))
	require.Equal(t, "off reader\nstopped web", h.check("tools"))
	require.Equal(t, "stopped reader\noff web", h.check("vm01"))
	output := h.run("TWINDISK_EVENT=check", "TWINDISK_POWERED_OFF_VMS=reader\nweb", "TWINDISK_REQUIRED_VMS=web", "bash", "hook", ".", "qemu:///session")
	require.Regexp(t, `^off \w+ reader\nstopped \w+ web$`, output)
}

func TestReadOnlyDiskKeepsAQEMUOffOnlyWithoutAWritableOne(t *testing.T) {
	h := newHost(t, "qemu-vms")
	const reader = "qemu-system-x86_64\n-drive\nreadonly=on,file=nbd+unix:///tools?socket=@NBD_SOCKET@\n"
	h.writeFile("reader.args", reader)
	h.writeFile("web.args", reader+"-chardev\nsocket,id=disk,path=@VHOST_DIRECTORY@/vm00.sock\n")
	require.Equal(t, "off reader\nstopped web", h.check("tools"))
	require.Equal(t, "stopped reader\noff web", h.check("vm00"))
}

// After an upgrade from format 3, the node does not know a reader until its next request.
func TestRunningNBDVMThatTheNodeDoesNotKnowIsNotWaiting(t *testing.T) {
	t.Run("libvirt", func(t *testing.T) {
		h, _ := newLibvirtHost(t)
		name := filepath.Base(h.directory) // The hook would also examine the process of another test's domain with the same name.
		h.writeFile("web.xml", formatDomain(name, h.formatNBDDisk()))
		h.createDomain(name, h.formatNBDDisk())
		require.Regexp(t, "^running ", h.run("TWINDISK_EVENT=check", "TWINDISK_STARTED_VM_PIDS=", "bash", "hook", ".", "qemu:///session"))
	})
	t.Run("QEMU", func(t *testing.T) {
		h := newHost(t, "qemu-vms")
		h.writeFile("web.args", "qemu-system-x86_64\n-display\nnone\n-drive\nif=none,format=raw,file=nbd+unix:///vm01?socket=@NBD_SOCKET@\n")
		t.Cleanup(func() { h.runHook("demote") })
		h.runHook("promote")
		require.Regexp(t, "^running ", h.run("TWINDISK_EVENT=check", "TWINDISK_STARTED_VM_PIDS=", "bash", "hook", "."))
	})
}
