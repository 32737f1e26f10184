package volumes

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/mirror/divergence"
	"twindisk/test/pairtest"
)

func TestVolumeThatPromotedNodeHasLostReturnsAsAcceptedLoss(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, imageSize)
	p.WriteVolume(nodeA, "vm00", 0, pairtest.GenerateData(1, 1<<20))
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.WriteVolume(nodeA, "vm00", 0, pairtest.GenerateData(2, 1<<20))
	p.StopNodes(syscall.SIGTERM, nodeA)
	for _, name := range []string{"metadata", "volumes"} {
		require.NoError(t, os.RemoveAll(p.GetPath(nodeA, name)))
	}
	p.LosePower(1, nodeA)
	p.StartNodes(nodeA)
	p.WaitUntil("node a is promoted", func() bool { return p.StartCommand(nodeA, "promote", "--force", "--yes").AwaitExitCode() == 0 })
	p.StartNodes(nodeB)
	p.WaitUntil("node b has rejoined", func() bool {
		p.StartCommand(nodeB, "rejoin", "--discard-local-writes", "--yes").AwaitExitCode()
		_, isInSync := p.IsInSync()
		return isInSync
	})
	p.RunScan(nodeA, 0, "verify", "run")
	for _, node := range pairtest.Nodes {
		p.WaitUntil("the node warns", func() bool {
			return strings.Contains(strings.Join(p.GetStatus(node).Warnings, "\n"), "may be outdated")
		})
		require.True(t, slices.ContainsFunc(p.ListReports(node), func(report divergence.Report) bool {
			return report.Cause == divergence.AcceptedLoss && report.Length == imageSize && !report.Repaired
		}), "%v", p.ListReports(node))
	}
}
