package hooks_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDomainWithAVhostDiskOfThisNodeMustStartOne(t *testing.T) {
	h, _ := newLibvirtHost(t)
	pid := h.createDomain("web", h.formatNBDDisk())
	getState := func(socketDirectory, startedVhostPIDs string) string {
		h.writeFile("web.xml", formatDomain("web", h.formatNBDDisk()+`<disk type="vhostuser"><source type="unix" path="`+socketDirectory+`/vm00.sock"/></disk>`))
		return strings.Fields(h.run("TWINDISK_EVENT=check", "TWINDISK_STARTED_VM_PIDS="+pid, "TWINDISK_STARTED_VHOST_PIDS="+startedVhostPIDs, "bash", "hook", ".", "qemu:///session"))[0]
	}
	require.Equal(t, "waiting", getState(h.directory+"/vhost", ""))
	require.Equal(t, "running", getState(h.directory+"/vhost", pid))
	require.Equal(t, "running", getState("/other-pair", ""))
}
