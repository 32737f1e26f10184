package recovery

import (
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
)

// Each write has a durable record before it changes an image. So no outage excuses content that matches no checksum in a block without one.

func TestDamageIsNotServedWhenPeerReturnsEmptyAfterOutage(t *testing.T) {
	runForEachNode(t, func(t *testing.T, damaged block.NodeID) {
		p := startMarkedPair(t)
		p.cutPower(pairtest.Nodes...)
		p.replaceOldBlocks("damage", damaged)
		runProgram(t, "rm", "-r", p.GetPath(damaged.Peer(), "metadata"), p.GetPath(damaged.Peer(), "volumes"))
		p.StartNodes(pairtest.Nodes...)
		require.Equal(t, listBlockIDs(oldIndexes...), p.requireBlocks(firstOldIndex, oldCount))
		p.requireOldBlocksInImage(damaged, "damage")
		p.requireUnverifiedBlocks()
	})
}

func TestDamageIsNotServedWhenPeerLosesItsImageInOutage(t *testing.T) {
	runForEachNode(t, func(t *testing.T, damaged block.NodeID) {
		p := startMarkedPair(t)
		p.cutPower(pairtest.Nodes...)
		p.replaceOldBlocks("damage", damaged)
		runProgram(t, "rm", p.GetImagePath(damaged.Peer(), "vm00"))
		p.StartNodes(pairtest.Nodes...)
		p.requireBlocks(firstOldIndex, oldCount)
		p.requireOldBlocksInImage(damaged, "damage")
	})
}

func TestDamageIsNotServedWhenPeerLosesItsLogsInOutage(t *testing.T) {
	runForEachNode(t, func(t *testing.T, forgetful block.NodeID) {
		p := startMarkedPair(t)
		p.cutPower(pairtest.Nodes...)
		p.replaceOldBlocks("damage", pairtest.Nodes...)
		runProgram(t, "rm", "-r", p.GetPath(forgetful, "metadata/volumes"))
		p.StartNodes(pairtest.Nodes...)
		p.requireBlocks(firstOldIndex, oldCount)
		p.requireUnverifiedBlocks()
	})
}

func TestIntactCopyWithoutItsLogsRepairsDamageAfterOutage(t *testing.T) {
	runForEachNode(t, func(t *testing.T, damaged block.NodeID) {
		p := startMarkedPair(t)
		p.cutPower(pairtest.Nodes...)
		damage := p.replaceOldBlocks("damage", damaged)
		runProgram(t, "rm", "-r", p.GetPath(damaged.Peer(), "metadata/volumes"))
		p.StartNodes(pairtest.Nodes...)
		require.Equal(t, listBlockIDs(oldIndexes...), p.requireBlocks(0, 0))
		p.requireKeptBlocks(damage)
	})
}

func TestForcedPromotionAfterOutageReleasesNoDamage(t *testing.T) {
	t.Parallel()
	for name, readsAlone := range map[string]bool{"read before the rejoin": true, "read after the rejoin": false} {
		t.Run(name, func(t *testing.T) {
			runForSampledNode(t, func(t *testing.T, damaged block.NodeID) {
				p := startMarkedPair(t)
				p.cutPower(pairtest.Nodes...)
				p.replaceOldBlocks("damage", damaged)
				p.StartNodes(damaged)
				promoteNode(p.Pair, damaged)
				if readsAlone {
					p.requireOldBlocksFail(damaged)
					p.KillNodes(damaged)
					p.StartNodes(damaged)
					p.AwaitDegraded(damaged)
					p.requireOldBlocksFail(damaged)
				}
				rejoinNode(p.Pair, damaged.Peer())
				p.requireBlocks(firstOldIndex, oldCount) // The rejoining node is no source without this command.
				repair := p.StartCommand(p.AwaitInSync(), "repair", "vm00", "--source", damaged.Peer().String(), "--accept-loss",
					"--offset", strconv.Itoa(firstOldIndex*block.Size), "--length", strconv.Itoa(oldCount*block.Size))
				require.Zero(t, repair.AwaitExitCode(), "%s", &repair.ErrorOutput)
				p.requireBlocks(0, 0)
				p.requireUnverifiedBlocks()
			})
		})
	}
}

func TestOperatorAcceptsLossOnNodeThatServesAloneAfterOutage(t *testing.T) {
	p := startMarkedPair(t)
	p.cutPower(pairtest.Nodes...)
	intact := generateBlocks("vm00", firstOldIndex, oldCount, "cold")
	p.expectOldBlocks(p.replaceOldBlocks("damage", nodeA))
	p.StartNodes(nodeA)
	promoteNode(p.Pair, nodeA)
	p.requireOldBlocksFail(nodeA)
	p.acceptBlocksOf(nodeA, firstOldIndex, oldCount)
	p.RequireContent(nodeA, "vm00", 0, p.expected)
	rejoinNode(p.Pair, nodeB)
	p.requireBlocks(0, 0)
	p.requireKeptBlocks(intact)
}

func TestDamageOnBothNodesIsNotAcceptedWithoutOutageInMarkedRegion(t *testing.T) {
	t.Parallel()
	// Each function returns a pair whose nodes are stopped.
	for name, stop := range map[string]func(t *testing.T) *filledPair{
		"region is not marked": func(t *testing.T) *filledPair {
			p := startUnmarkedPair(t)
			p.cutPower(pairtest.Nodes...)
			return p
		},
		"only the primary loses power": func(t *testing.T) *filledPair {
			p := startMarkedPair(t)
			p.KillNodes(pairtest.Nodes...)
			p.LosePower(*matrixSeed, nodeA)
			return p
		},
		"only the secondary loses power": func(t *testing.T) *filledPair {
			p := startMarkedPair(t)
			p.KillNodes(pairtest.Nodes...)
			p.LosePower(*matrixSeed, nodeB)
			return p
		},
		"nodes lose power in turn": func(t *testing.T) *filledPair {
			p := startMarkedPair(t)
			p.cutPower(nodeB)
			p.AwaitDegraded(nodeA)
			p.writeBlocks(recentIndex, 10, "degraded")
			p.cutPower(nodeA)
			return p
		},
		"comparison after the outage has ended": func(t *testing.T) *filledPair {
			p := startMarkedPair(t)
			p.cutPower(pairtest.Nodes...)
			p.StartNodes(pairtest.Nodes...)
			p.RunScan(p.AwaitInSync(), 0, "verify", "run")
			p.waitUntilHealthy()
			p.RestartNodes(syscall.SIGTERM, pairtest.Nodes...)
			p.MakePrimary(nodeA)
			p.writeBlocks(recentIndex, 10, "after the outage")
			p.KillNodes(pairtest.Nodes...)
			return p
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := stop(t)
			p.replaceOldBlocks("damage", pairtest.Nodes...)
			p.StartNodes(pairtest.Nodes...)
			require.Equal(t, listBlockIDs(oldIndexes...), p.requireBlocks(firstOldIndex, oldCount))
			p.requireUnverifiedBlocks()
		})
	}
}

func TestBlockWithoutGoodCopyIsNotReleasedByLaterOutage(t *testing.T) {
	p := startMarkedPair(t)
	p.replaceOldBlocks("damage", pairtest.Nodes...)
	p.requireOldBlocksFail(nodeA)
	p.writeBlocks(recentIndex, 10, "later")
	p.cutPower(pairtest.Nodes...)
	p.StartNodes(pairtest.Nodes...)
	p.requireBlocks(firstOldIndex, oldCount)
	p.requireUnverifiedBlocks()
}

func TestDamageOnBothNodesIsNotAcceptedAfterOutageInMarkedRegion(t *testing.T) {
	t.Parallel()
	for name, secondaryVersion := range map[string]string{"equal copies": "damage", "different copies": "other"} {
		t.Run(name, func(t *testing.T) {
			p := startMarkedPair(t)
			p.cutPower(pairtest.Nodes...)
			p.replaceOldBlocks("damage", nodeA)
			p.replaceOldBlocks(secondaryVersion, nodeB)
			p.StartNodes(pairtest.Nodes...)
			require.Equal(t, listBlockIDs(oldIndexes...), p.requireBlocks(firstOldIndex, oldCount))
			p.requireOldBlocksFail(p.RestartNodes(syscall.SIGKILL, pairtest.Nodes...))
			p.requireOldBlocksInImage(nodeA, "damage")
			p.requireOldBlocksInImage(nodeB, secondaryVersion)
			p.requireUnverifiedBlocks()
		})
	}
}

func TestGoodCopyReplacesUnlistedWriteAndKeepsItsBytes(t *testing.T) {
	runForEachNode(t, func(t *testing.T, node block.NodeID) {
		p := startMarkedPair(t)
		p.cutPower(pairtest.Nodes...)
		unlisted := p.replaceOldBlocks("unlisted", node)
		p.StartNodes(pairtest.Nodes...)
		require.Equal(t, listBlockIDs(oldIndexes...), p.requireBlocks(0, 0))
		p.requireKeptBlocks(unlisted)
		p.requireUnverifiedBlocks()
	})
}

func TestTruncationOfBothImagesIsNotAcceptedAfterOutage(t *testing.T) {
	p := startMarkedPair(t)
	p.cutPower(pairtest.Nodes...)
	const keptCount = filledBlockCount - 24
	for _, node := range pairtest.Nodes {
		require.NoError(t, os.Truncate(p.GetImagePath(node, "vm00"), keptCount*block.Size))
	}
	p.StartNodes(pairtest.Nodes...)
	p.requireBlocks(keptCount, filledBlockCount-keptCount)
}

func TestDamageIsNotAcceptedWhenPeerReturnsWithOldDiskAfterOutage(t *testing.T) {
	runForEachNode(t, func(t *testing.T, restored block.NodeID) {
		p := startMarkedPair(t)
		p.KillNodes(pairtest.Nodes...)
		restore := p.backUpMetadata(restored)
		p.StartNodes(pairtest.Nodes...)
		p.MakePrimary(nodeA)
		p.writeBlocks(firstOldIndex, oldCount, "newer")
		p.RestartNodes(syscall.SIGTERM, pairtest.Nodes...)
		p.MakePrimary(nodeA)
		p.writeBlocks(recentIndex, 10, "newest")
		p.cutPower(pairtest.Nodes...)
		restore()
		p.replaceOldBlocks("cold", restored)
		p.replaceOldBlocks("damage", restored.Peer())
		p.StartNodes(pairtest.Nodes...)
		p.requireBlocks(firstOldIndex, oldCount)
	})
}

func TestDamageIsNotAcceptedAfterOutageDuringResync(t *testing.T) {
	p := startMarkedPair(t)
	p.cutPower(nodeB)
	p.AwaitDegraded(nodeA)
	p.writeBlocks(0, filledBlockCount, "degraded")
	p.setDiskFault(nodeB, powerloss.SlowSyncs)
	p.StartNodes(nodeB)
	p.WaitUntil("the nodes are connected", func() bool { return p.GetStatus(nodeB).PeerConnected })
	p.writeBlocks(recentIndex, 10, "during the resync")
	p.cutPower(pairtest.Nodes...)
	p.setDiskFault(nodeB, "")
	p.replaceOldBlocks("damage", pairtest.Nodes...)
	p.StartNodes(pairtest.Nodes...)
	p.requireBlocks(firstOldIndex, oldCount)
}

func TestForeignImagesAreNotServedAfterOutage(t *testing.T) {
	p := startMarkedPair(t)
	p.cutPower(pairtest.Nodes...)
	for _, node := range pairtest.Nodes {
		p.WriteImage(p.GetImagePath(node, "vm00"), 0, generateBlocks("vm01", 0, filledBlockCount, "foreign"))
	}
	p.StartNodes(pairtest.Nodes...)
	primary := p.AwaitInSync()
	for _, index := range []int64{firstOldIndex, recentIndex} {
		data, err := p.ReadVolume(primary, "vm00", index*block.Size, block.Size)
		require.Error(t, err, "block %d reads as %.32q", index, data)
	}
	p.requireUnverifiedBlocks()
}
