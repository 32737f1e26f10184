package volumes

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

func TestEarlierContentOfAbsentPeersNamedImageIsNotKept(t *testing.T) {
	t.Parallel()
	for name, command := range map[string][]string{"adopt": {"volume", "adopt", "vm"}, "create": {"volume", "create", "vm", "--size", "16M"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			paths := [2]string{createFile(t, pairtest.GenerateData(1, imageSize)), createFile(t, pairtest.GenerateData(2, imageSize))}
			p := pairtest.Start(t, 0, 0)
			p.StopNodes(syscall.SIGTERM, nodeB)
			p.AwaitDegraded(nodeA)
			p.RunCommand(nodeA, 0, append(command, "--path-a", paths[nodeA], "--path-b", paths[nodeB])...)
			p.RestartSoleNode(nodeA)
			p.RunCommand(nodeB, 0, "volume", "accept-image", paths[nodeB])
			p.StartNodes(nodeB)
			requireClean(t, p)
			require.Zero(t, p.GetStatus(nodeA).Verify.Quarantine.UsedBytes)
		})
	}
}
