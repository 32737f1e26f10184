package hooks_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/tools/libvirt"
)

func TestDomainWithAVhostDiskOfThisNodeMustStartOne(t *testing.T) {
	h, _ := newLibvirtHost(t)
	vhostDisk, err := libvirt.FormatDisk(h.directory+"/vhost/vm00.sock", "vdb")
	require.NoError(t, err)
	pid := h.createDomain("web", h.formatNBDDisk()+vhostDisk)
	getState := func(socketDirectory, startedVhostPIDs string) string {
		h.writeFile("web.xml", formatDomain("web", h.formatNBDDisk()+`<disk type="vhostuser"><source type="unix" path="`+socketDirectory+`/vm00.sock"/></disk>`))
		return strings.Fields(h.run("TWINDISK_EVENT=check", "TWINDISK_STARTED_VM_PIDS="+pid, "TWINDISK_STARTED_VHOST_PIDS="+startedVhostPIDs, "bash", "hook", ".", "qemu:///session"))[0]
	}
	require.Equal(t, "waiting", getState(h.directory+"/vhost", ""))
	require.Equal(t, "running", getState(h.directory+"/vhost", pid))
	require.Equal(t, "waiting", getState("/other-pair", ""), "the process still has the socket of this node")
}

func TestDomainNeedNotStartAVhostDiskOfAnotherPair(t *testing.T) {
	h, _ := newLibvirtHost(t)
	vhostDisk, err := libvirt.FormatDisk(h.directory+"/vhost/vm00.sock", "vdb")
	require.NoError(t, err)
	h.writeFile("web.xml", formatDomain("web", h.formatNBDDisk()+vhostDisk))
	pid := h.createDomain("web", h.formatNBDDisk()+vhostDisk)
	require.Regexp(t, "^running ", h.run("TWINDISK_EVENT=check", "TWINDISK_VHOST_DIRECTORY=/this-pair", "TWINDISK_STARTED_VM_PIDS="+pid, "TWINDISK_STARTED_VHOST_PIDS=", "bash", "hook", ".", "qemu:///session"))
}

func TestRunningDomainIgnoresAVhostDiskAddedToItsDefinition(t *testing.T) {
	h, _ := newLibvirtHost(t)
	pid := h.createDomain("web", h.formatNBDDisk())
	h.writeFile("web.xml", formatDomain("web", `<disk type="vhostuser"><source type="unix" path="`+h.directory+`/vhost/vm00.sock"/></disk>`))
	require.Regexp(t, "^running ", h.run("TWINDISK_EVENT=check", "TWINDISK_STARTED_VM_PIDS="+pid, "TWINDISK_STARTED_VHOST_PIDS=", "bash", "hook", ".", "qemu:///session"))
}
