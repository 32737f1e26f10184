package servers_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/test/servers"
)

func TestDomainThatHasBeenPausedSinceItArrivedKeepsItsProcess(t *testing.T) {
	t.Parallel()
	p := servers.Start(t, servers.Libvirt, 2)
	p.StartVMs(nbdVM)
	p.Servers[nodeA].Run("virsh", "suspend", "nbd")
	p.RunCommand(nodeA, 0, "vms", "migrate", "nbd")
	p.WaitForVM("nbd", admin.VMPaused, nodeB)
	pid := p.GetVMPID(nodeB, "nbd")
	migration := p.StartCommand(nodeB, "vms", "migrate", "nbd")
	require.Equal(t, 1, migration.AwaitExitCode())
	require.Contains(t, migration.ErrorOutput.String(), "has been paused since it arrived")
	require.Equal(t, pid, p.GetVMPID(nodeB, "nbd"))

	p.Servers[nodeB].Run("sh", "-c", "virsh resume nbd && virsh suspend nbd")
	p.RunCommand(nodeB, 0, "vms", "migrate", "nbd")
	p.WaitForVM("nbd", admin.VMPaused, nodeA)
}
