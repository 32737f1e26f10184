package recovery

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/pairtest"
)

// An unreadable copy may be the good one, so its block gets no verdict. That also keeps the comparison of
// the marked regions from ending, which lets these tests lose a node in the middle of it.

// longReadFailure outlasts several retries of a block.
const longReadFailure = 12 * time.Second

// startWithUnreadableCopy returns a pair that is in sync after an outage, although it cannot decide the old blocks.
// The readable node holds readableVersion, and the other unreadableVersion.
func startWithUnreadableCopy(t *testing.T, unreadable block.NodeID, unreadableVersion, readableVersion string) *filledPair {
	p := startMarkedPair(t)
	p.cutPower(pairtest.Nodes...)
	p.replaceOldBlocks(unreadableVersion, unreadable)
	p.replaceOldBlocks(readableVersion, unreadable.Peer())
	p.makeOldBlocksUnreadable(unreadable)
	p.StartNodes(pairtest.Nodes...)
	require.Equal(t, nodeA, p.AwaitInSync())
	return p
}

func TestDamageNeverReplacesUnreadableCopyAfterOutage(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(p *filledPair, unreadable block.NodeID){
		"time passes": func(*filledPair, block.NodeID) { time.Sleep(longReadFailure) },
		"operator verifies and repairs": func(p *filledPair, unreadable block.NodeID) {
			p.RunCommand(nodeA, 1, "verify", "run")
			require.NotZero(p.t, p.StartCommand(nodeA, "repair", "--source", unreadable.Peer().String()).AwaitExitCode())
		},
		"daemons are killed": func(p *filledPair, _ block.NodeID) { p.RestartNodes(syscall.SIGKILL, pairtest.Nodes...) },
		"daemons are stopped": func(p *filledPair, _ block.NodeID) {
			p.RestartNodes(syscall.SIGTERM, pairtest.Nodes...)
		},
		"power fails again": func(p *filledPair, _ block.NodeID) {
			p.cutPower(pairtest.Nodes...)
			p.StartNodes(pairtest.Nodes...)
		},
		"roles are exchanged":         func(p *filledPair, _ block.NodeID) { p.MakePrimary(nodeB) },
		"unreadable node is excluded": func(p *filledPair, unreadable block.NodeID) { p.excludeAndRestart(unreadable) },
		"damaged node is excluded":    func(p *filledPair, unreadable block.NodeID) { p.excludeAndRestart(unreadable.Peer()) },
	} {
		t.Run(name, func(t *testing.T) {
			runForSampledNode(t, func(t *testing.T, unreadable block.NodeID) {
				p := startWithUnreadableCopy(t, unreadable, "cold", "damage")
				p.requireOldBlocksFail(nodeA)
				disturb(p, unreadable)
				p.requireOldBlocksFail(p.AwaitInSync())
				p.requireOldBlocksInImage(unreadable, "cold")

				p.setDiskFault(unreadable, "")
				p.waitUntilHealthy()
				p.requireOldBlocksInImage(unreadable.Peer(), "cold")
				p.requireBlocks(0, 0)
				p.requireUnverifiedBlocks()
			})
		})
	}
}

// excludeAndRestart takes the power from node, and requires that its peer serves all but the old blocks meanwhile.
func (p *filledPair) excludeAndRestart(node block.NodeID) {
	p.t.Helper()
	p.cutPower(node)
	p.AwaitDegraded(node.Peer())
	p.requireOldBlocksFail(node.Peer())
	p.StartNodes(node)
}

func TestPairSurvivesLossOfEitherNodeWhileItComparesMarkedRegions(t *testing.T) {
	runForEachNode(t, func(t *testing.T, lost block.NodeID) {
		p := startWithUnreadableCopy(t, lost, "cold", "damage")
		p.writeBlocks(recentIndex, 10, "after the outage")
		p.cutPower(lost)
		survivor := lost.Peer()
		p.AwaitDegraded(survivor)
		p.requireOldBlocksFail(survivor)
		p.RequireContent(survivor, "vm00", 0, p.expected[:firstOldIndex*block.Size])
		copy(p.expected[recentIndex*block.Size:], writeVersion(p.Pair, survivor, recentIndex, 10, "degraded"))
		p.cutPower(survivor)
		p.StartNodes(survivor)
		p.AwaitDegraded(survivor)

		// The lost node has the only good copy.
		p.setDiskFault(lost, "")
		p.StartNodes(lost)
		p.requireBlocks(0, 0)
		p.requireUnverifiedBlocks()
	})
}

func TestBlockThatGuestHasReadAfterOutageSurvivesFailover(t *testing.T) {
	t.Parallel()
	for name, damaged := range map[string]block.NodeID{"good primary": nodeB, "good secondary": nodeA} {
		t.Run(name, func(t *testing.T) {
			p := startMarkedPair(t)
			p.cutPower(pairtest.Nodes...)
			data := p.replaceOldBlocks("cold", damaged.Peer())
			p.replaceOldBlocks("other", damaged)
			p.StartNodes(pairtest.Nodes...)
			require.Equal(t, nodeA, p.waitUntilServing())
			p.RequireContent(nodeA, "vm00", firstOldIndex*block.Size, data)
			p.AwaitProven() // Only the image check finds damage to the secondary's copy of a closed block.
			p.cutPower(nodeA)
			p.AwaitDegraded(nodeB)
			p.RequireContent(nodeB, "vm00", firstOldIndex*block.Size, data)
		})
	}
}

func TestFlushedWriteEndsMarkOfItsBlock(t *testing.T) {
	t.Parallel()
	for name, isDegraded := range map[string]bool{"in sync": false, "degraded": true} {
		t.Run(name, func(t *testing.T) {
			p := startWithUnreadableCopy(t, nodeB, "unlisted", "unlisted")
			if isDegraded {
				p.degrade()
			}
			p.writeBlocks(firstOldIndex, oldCount, "flushed")
			p.StopNodes(syscall.SIGTERM, nodeA)
			if !isDegraded {
				p.StopNodes(syscall.SIGTERM, nodeB)
			}
			p.setDiskFault(nodeB, "")
			p.replaceOldBlocks("damage", pairtest.Nodes...)
			p.StartNodes(pairtest.Nodes...)
			p.requireBlocks(firstOldIndex, oldCount)
		})
	}
}

func TestExcludedCopyNeverReplacesUnreadableDegradedWrite(t *testing.T) {
	t.Parallel()
	for name, blockCount := range map[string]int{"small write": oldCount, "large write": 256} {
		t.Run(name, func(t *testing.T) {
			p := startMarkedPair(t)
			p.degrade()
			data := generateBlocks("vm00", firstOldIndex, blockCount, "degraded")
			p.expectOldBlocks(data)
			disk := p.OpenDisk(nodeA, "vm00")
			require.NoError(t, disk.Write(t.Context(), firstOldIndex*block.Size, data))
			p.cutPower(nodeA)
			disk.Close()
			p.makeOldBlocksUnreadable(nodeA)
			p.StartNodes(pairtest.Nodes...)
			p.WaitUntil("the nodes are connected", func() bool { return p.GetStatus(nodeA).PeerConnected })
			// A node may still have the payload in its log.
			if served, err := p.ReadVolume(p.waitUntilServing(), "vm00", firstOldIndex*block.Size, len(data)/blockCount); err == nil {
				require.Equal(t, getBlock(data, 0), served)
			}
			p.setDiskFault(nodeA, "")
			p.requireBlocks(0, 0)
		})
	}
}

func TestRejoinNeverReplacesUnreadableCopyByDamage(t *testing.T) {
	p := startMarkedPair(t)
	p.cutPower(pairtest.Nodes...)
	p.replaceOldBlocks("damage", nodeA)
	p.StartNodes(nodeA)
	promoteNode(p.Pair, nodeA)
	p.makeOldBlocksUnreadable(nodeB)
	rejoinNode(p.Pair, nodeB)
	p.requireOldBlocksFail(nodeA)
	p.requireOldBlocksInImage(nodeB, "cold")
	p.setDiskFault(nodeB, "")
	p.requireOldBlocksFail(nodeA) // The rejoined node is no source without this command.
	p.acceptBlocksOf(nodeB, firstOldIndex, oldCount)
	p.waitUntilHealthy()
	p.requireBlocks(0, 0)
}

func TestUndecidedBlockLeaksThroughNoOtherRequest(t *testing.T) {
	t.Parallel()
	for name, isAlone := range map[string]bool{"in sync": false, "alone": true} {
		t.Run(name, func(t *testing.T) {
			p := startWithUnreadableCopy(t, nodeB, "cold", "damage")
			if isAlone {
				p.degrade()
			}
			p.RunCommand(nodeA, 0, "volume", "snapshot", "create", "vm00", "backup")
			disk := p.OpenDisk(nodeA, "vm00")
			require.Error(t, disk.Write(t.Context(), firstOldIndex*block.Size, make([]byte, block.SectorSize)), "a partial write merged the damage")
			disk.Close()
			// This write makes the snapshot copy the block.
			p.writeBlocks(firstOldIndex+1, 1, "after the snapshot")
			for _, index := range oldIndexes {
				data, err := p.readSnapshot("vm00@backup", index)
				require.Error(t, err, "the snapshot returns %.32q for block %d", data, index)
			}
			p.setDiskFault(nodeB, "")
			if isAlone {
				p.StartNodes(nodeB)
			}
			p.RequireContent(p.AwaitInSync(), "vm00", 0, p.expected)
		})
	}
}

// readSnapshot also returns an error if the snapshot has become invalid.
func (p *filledPair) readSnapshot(name string, index int) ([]byte, error) {
	disk, err := client.Open(client.NodeTarget(client.NBD, p.GetPath(nodeA, ""), name), client.Options{})
	if err != nil {
		return nil, err
	}
	defer disk.Close()
	data := make([]byte, block.Size)
	return data, disk.Read(p.t.Context(), int64(index)*block.Size, data)
}
