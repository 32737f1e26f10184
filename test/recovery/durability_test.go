package recovery

import (
	"context"
	"testing"
	"time"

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
			p.AwaitWriteBack(pairtest.Nodes...)
			p.cutPower(pairtest.Nodes...)
			p.replaceOldBlocks(version, pairtest.Nodes...)
			p.StartNodes(pairtest.Nodes...)
			require.Equal(t, listBlockIDs(oldIndexes...), p.requireBlocks(firstOldIndex, oldCount))
			p.requireUnverifiedBlocks()
		})
	}
}

func TestPairRecoversWhenSecondaryDiesAgainAfterOutage(t *testing.T) {
	t.Parallel()
	for name, isInResync := range map[string]bool{"after the resync": false, "during the resync": true} {
		t.Run(name, func(t *testing.T) {
			p := startMarkedPair(t)
			p.writeBlocks(0, filledBlockCount, "flushed")
			p.setDiskFault(nodeB, powerloss.HungDisk)
			disk := p.OpenDisk(nodeA, "vm00")
			defer disk.Close()
			defer disk.Abort()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			unanswered := generateBlocks("vm00", filledBlockCount, filledBlockCount, "unanswered")
			require.Error(t, disk.Write(ctx, filledBlockCount*block.Size, unanswered))
			p.cutPower(pairtest.Nodes...)
			p.setDiskFault(nodeB, powerloss.SlowSyncs)
			p.StartNodes(pairtest.Nodes...)
			require.Equal(t, nodeA, p.waitUntilServing())
			if isInResync {
				p.KillNodes(nodeB) // The primary may then wait for it, as the guarantees state.
			} else {
				p.AwaitInSync()
				p.KillNodes(nodeB)
				p.AwaitDegraded(nodeA)
				p.writeBlocks(recentIndex, 10, "degraded")
				p.RequireContent(nodeA, "vm00", 0, p.expected)
			}
			p.setDiskFault(nodeB, "")
			p.StartNodes(nodeB)
			for id := range p.requireBlocks(0, 0) {
				require.GreaterOrEqual(t, id.index, filledBlockCount, "an acknowledged block is reported")
			}
			p.RequireIdentical("vm00")
		})
	}
}
