package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
)

// The tests in this file show that a write is durable on both nodes once it is acknowledged, without a flush.

func TestUnflushedWriteSurvivesPowerLossOfOneNodeAndDamageOnTheOther(t *testing.T) {
	runForEachNode(t, func(t *testing.T, damaged block.NodeID) {
		p := startMarkedPair(t)
		for _, node := range pairtest.Nodes {
			p.setDiskFault(node, powerloss.SlowSyncs)
		}
		p.writeUnflushed(firstOldIndex, oldCount, "unflushed")
		p.KillNodes(pairtest.Nodes...)
		p.LosePower(*matrixSeed, damaged.Peer())
		p.replaceOldBlocks("cold", damaged)
		for _, node := range pairtest.Nodes {
			p.setDiskFault(node, "")
		}
		p.StartNodes(pairtest.Nodes...)
		p.requireBlocks(0, 0)
		p.requireUnverifiedBlocks()
	})
}

func TestDamageOnBothNodesUnderUnflushedWriteIsNotServedAfterOutage(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"damage", "cold"} {
		t.Run(version, func(t *testing.T) {
			p := startMarkedPair(t)
			p.writeUnflushed(firstOldIndex, oldCount, "unflushed")
			p.writeUnflushed(recentIndex, 1, "later") // The close entry of the previous write precedes its record.
			p.cutPower(pairtest.Nodes...)
			p.replaceOldBlocks(version, pairtest.Nodes...)
			p.StartNodes(pairtest.Nodes...)
			require.Equal(t, listBlockIDs(oldIndexes...), p.requireBlocks(firstOldIndex, oldCount))
			p.requireUnverifiedBlocks()
		})
	}
}

// The slow image keeps the secondary's part of the recovery from ending before it is killed.
func TestPrimaryServesWhenSecondaryDiesAgainAfterOutage(t *testing.T) {
	p := startMarkedPair(t)
	p.writeUnflushed(0, filledBlockCount, "unflushed")
	p.cutPower(pairtest.Nodes...)
	p.setDiskFault(nodeB, powerloss.SlowSyncs)
	p.StartNodes(pairtest.Nodes...)
	require.Equal(t, nodeA, p.waitUntilServing())
	p.KillNodes(nodeB)
	p.AwaitDegraded(nodeA)
	p.writeBlocks(recentIndex, 10, "degraded")
	p.RequireContent(nodeA, "vm00", 0, p.expected)
	p.setDiskFault(nodeB, "")
	p.StartNodes(nodeB)
	require.Empty(t, p.requireBlocks(0, 0))
}
