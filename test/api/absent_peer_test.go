package api_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

func requireUnavailable(t *testing.T, err error) {
	t.Helper()
	require.Error(t, err)
	code, _ := admin.GetErrorCode(err)
	require.Equal(t, admin.Unavailable, code, err.Error())
}

func TestVMOfAnAbsentPeerIsNeitherStoppedNorUndefined(t *testing.T) {
	t.Parallel()
	f := startFixtureWithTemplate(t, pairtest.DelayTakeover)
	stop := admin.VMCommand{Action: admin.StopVM, Name: "web"}
	f.RunCommand(nodeA, 0, "volume", "create", "root", "--size", "1M")
	f.RunCommand(nodeA, 0, "vms", "define", "web", "small.args", "root", "--set", "mac=52:54:00:00:00:01")
	f.RunCommand(nodeA, 0, "vms", "start", "web")
	f.RunCommand(nodeA, 0, "switchover", "--role-only")
	f.StopNodes(syscall.SIGTERM, nodeA)
	f.AwaitDegraded(nodeB)
	f.RestartSoleNode(nodeB)
	_, err := f.GetService(nodeB).RunVMCommand(t.Context(), stop)
	requireUnavailable(t, err)
	requireUnavailable(t, f.GetService(nodeB).UndefineVM(t.Context(), "web"))

	f.StartNodes(nodeA)
	f.AwaitInSync()
	f.RunCommand(nodeB, 0, "vms", "stop", "web")
	f.RunCommand(nodeB, 0, "vms", "undefine", "web")
}

func TestNodeThatDoesNotServeHasNotBecomeThePrimary(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{})
	f.StopNodes(syscall.SIGKILL, nodeA)
	f.AwaitDegraded(nodeB)
	f.StopNodes(syscall.SIGKILL, nodeB)
	f.StopWitness(syscall.SIGKILL)
	f.StartNodes(nodeA)
	f.WaitUntil("node a has read its outdated record", func() bool { return f.GetStatus(nodeA).Term > 0 })
	require.Equal(t, admin.Primary, f.GetStatus(nodeA).Role)
	requireUnavailable(t, f.GetService(nodeA).BecomePrimary(t.Context(), admin.KeepVMsIfPossible))
}
