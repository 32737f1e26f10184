package hooks_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// createDomainWithUnpluggedDisk returns the ID of a QEMU process whose command line still names the NBD socket.
func (h host) createDomainWithUnpluggedDisk() string {
	pid := h.createDomain("moved", `<controller type="scsi" model="virtio-scsi"/>`+strings.Replace(h.formatNBDDisk(), `dev="vda" bus="virtio"`, `dev="sda" bus="scsi"`, 1))
	h.run("virsh", "detach-disk", "moved", "sda")
	return pid
}

// demoteWithoutTimeouts replaces timeout(1). On a busy machine, the hook would otherwise take a slow libvirtd for a stuck one.
// The replacement logs each duration, and every query must have had 2 s.
func (h host) demoteWithoutTimeouts() {
	h.run("sh", "-c", `mkdir wrappers && printf %s "$0" >wrappers/timeout && chmod +x wrappers/timeout`, "#!/bin/sh\necho \"$2 $3 $4\" >>\"$HOME/timeouts\"\nshift 2\nexec \"$@\"\n")
	h.run("PATH=wrappers:/usr/bin:/bin", "TWINDISK_EVENT=demote", "bash", "hook", ".", "qemu:///session")
	require.Equal(h.t, "2 virsh dumpxml", h.run("sh", "-c", "grep dumpxml timeouts | sort -u"))
}

func TestDemotionWithoutLibvirtSparesOnlyDomainsLastSeenWithoutADisk(t *testing.T) {
	h, _ := newLibvirtHost(t)
	movedPID, ownerPID := h.createDomainWithUnpluggedDisk(), h.createDomain("web", h.formatNBDDisk())
	readerPID := h.createDomain("reader", strings.Replace(h.formatNBDDisk(), "</disk>", "<readonly/></disk>", 1))
	demotion := h.newCommand("TWINDISK_EVENT=demote", "TWINDISK_VM_PIDS="+ownerPID, "TWINDISK_DETACHED_PIDS="+movedPID, "bash", "hook", ".", "qemu+unix:///session?socket="+h.directory+"/missing.sock")
	require.Error(t, demotion.Run(), "a domain that owns no volume may have a disk")
	require.False(t, isRunning(ownerPID))
	require.False(t, isRunning(readerPID))
	require.True(t, isRunning(movedPID))
	require.False(t, isSuspended(t, movedPID))
}

func TestDemotionResumesTheDomainsThatItSpares(t *testing.T) {
	h, daemon := newLibvirtHost(t)
	pid := h.createDomainWithUnpluggedDisk()
	require.NoError(t, daemon.Signal(syscall.SIGSTOP))
	h.runHook("suspend")
	require.NoError(t, daemon.Signal(syscall.SIGCONT))
	require.True(t, isSuspended(t, pid))
	h.runHook("suspend")
	h.demoteWithoutTimeouts()
	require.True(t, isRunning(pid))
	require.False(t, isSuspended(t, pid))
}

func TestDemotionWithoutLibvirtKillsDomainsWhoseDiskWasPluggedLater(t *testing.T) {
	h, _ := newLibvirtHost(t)
	repluggedPID, hotPluggedPID := h.createDomainWithUnpluggedDisk(), h.createDomain("plugged", "")
	h.runHook("check")
	demotion := h.newCommand("TWINDISK_EVENT=demote", "TWINDISK_ATTACHED_PIDS="+repluggedPID+" "+hotPluggedPID, "bash", "hook", ".", "qemu+unix:///session?socket="+h.directory+"/missing.sock")
	require.Error(t, demotion.Run())
	require.False(t, isRunning(repluggedPID))
	require.False(t, isRunning(hotPluggedPID))
}
