package simulation

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// In each test here the image of failedVolume fails, and healthyVolume must keep both copies.
var failedVolume, healthyVolume = volumeNames[0], volumeNames[1]

var imageFailures = map[string]world.DiskFaults{
	"write errors": {WriteErrorRate: 1},
	"all errors":   {WriteErrorRate: 1, SyncErrorRate: 1, ReadErrorRate: 1},
	"sync errors":  {SyncErrorRate: 1},
	"full":         {IsFull: true},
}

// failImage gives the image of failedVolume on id the faults, and has that miss a write to the block areaBlocks.
func (c *scenario) failImage(id block.NodeID, faults world.DiskFaults) {
	faults.PathSuffix = getImagePath(failedVolume)
	c.Hosts[id].Disk.Faults = faults
	requireNoError(c.writeBlocks(c.record.Primary, failedVolume, areaBlocks, 1))
	require(c.isOutdated(id, failedVolume), "the replica on node %s is not outdated", id)
}

func (c *scenario) readMissedBlock() error {
	return c.execute(failedVolume, &block.Request{Op: block.OpRead, Offset: areaBlocks * block.Size, Length: block.Size})
}

// awaitInSyncState is awaitInSync for a pair with problems.
func (c *scenario) awaitInSyncState() {
	c.waitUntil(recoveryTimeout, "in sync apart from one volume", func() bool {
		return c.getStatus(nodeA).State == admin.InSync && c.getStatus(nodeB).State == admin.InSync
	})
}

func (c *scenario) requireMissedBlockIsCopied(causes ...divergence.Cause) {
	c.requireRecovery(causes...)
	requireNoError(c.readMissedBlock())
	c.requireIdentical(failedVolume, areaBlocks, 1)
}

func TestFailedImageDegradesOnlyItsVolume(t *testing.T) {
	for name, faults := range imageFailures {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				term := c.record.Term
				c.failImage(faultyNode, faults)
				c.RunFor(5 * time.Second)
				requireNoError(c.readMissedBlock())
				require(c.errorCount == 0 && c.record.Term == term, "%d requests failed, and the record is %+v", c.errorCount, c.record)
				require(c.maxLatency < time.Second, "a request has waited for %v", c.maxLatency)
				cause := map[bool]string{false: "has failed", true: "disk is full"}[faults.IsFull]
				for _, id := range bothNodes {
					require(c.getStatus(id).State == admin.InSync, "node %s is %s", id, c.getStatus(id).State)
					c.requireProblems(id, "volume "+failedVolume+" has one copy", cause)
				}
				c.requireMissedBlockIsCopied(divergence.ReadError)
				require(c.record.Term == term, "the record changed to %+v", c.record)
			})
		})
	}
}

// The link ends while the write's first block is read, and its second block is the one that the primary has missed.
func TestOutdatedPrimaryMergesNoMissedBlockAfterLinkLoss(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.RunFor(time.Second)
		requireNoError(c.writeBlocks(c.primary, failedVolume, areaBlocks-1, 1))
		c.failImage(c.primary, imageFailures["full"])
		c.RunFor(100 * time.Millisecond)
		c.delayDisk(c.primary, 20*time.Millisecond)
		a := c.nodes[c.primary].attachments[failedVolume]
		write := &block.Request{Op: block.OpWrite, Offset: areaBlocks*block.Size - block.SectorSize, Length: 2 * block.SectorSize}
		a.Executor.Post(func() { c.submit(a, write, func() {}) })
		c.RunFor(time.Millisecond)
		c.Network.ResetRandomConnection()
		c.RunFor(2 * time.Second)
		c.requireMissedBlockIsCopied()
	})
}

func TestOutdatedReplicaOutlastsRestartsAndRoleChanges(t *testing.T) {
	for name, interrupt := range map[string]func(c *scenario, faultyNode block.NodeID){
		"switchover":       func(c *scenario, _ block.NodeID) { requireNoError(c.executeSwitchover(c.primary)) },
		"its node crashes": func(c *scenario, id block.NodeID) { c.crashAndRestart(id) },
		"its node is excluded": func(c *scenario, id block.NodeID) {
			c.cutPower(id)
			c.awaitSoleServer(id.Peer(), recoveryTimeout)
			requireNoError(c.writeBlocks(id.Peer(), failedVolume, areaBlocks, 1))
		},
		"outage that empties the witness": func(c *scenario, id block.NodeID) {
			c.crash(id)
			c.awaitSoleServer(id.Peer(), recoveryTimeout)
			requireNoError(c.writeBlocks(id.Peer(), failedVolume, areaBlocks, 1))
			c.start(id)
			c.awaitInSyncState()
			c.cutPower(nodeA)
			c.cutPower(nodeB)
			c.Witness.Wipe()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				c.failImage(faultyNode, imageFailures["write errors"])
				c.startBurst()
				interrupt(c, faultyNode)
				c.start(nodeA)
				c.start(nodeB)
				c.RunFor(time.Second)
				c.awaitInSyncState()
				requireNoError(c.readMissedBlock())
				requireNoError(c.writeBlocks(c.record.Primary, failedVolume, 0, areaBlocks))
				c.requireMissedBlockIsCopied(divergence.Unverified)
			})
		})
	}
}

// The table of the outdated replica has the checksum of zeros for the missed block, which the truncated image matches.
func TestOutdatedReplicaWithReplacedImageIsNoSource(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.RunFor(time.Second)
		c.failImage(c.secondary, imageFailures["full"])
		c.RunFor(time.Second)
		c.crash(c.secondary)
		c.cutPower(c.primary)
		c.Hosts[c.secondary].Disk.Faults.IsFull = false
		c.Hosts[c.secondary].Disk.TruncateFile(getImagePath(failedVolume), areaBlocks*block.Size)
		c.Hosts[c.primary].Disk.Wipe()
		c.start(nodeA)
		c.start(nodeB)
		c.RunFor(30 * time.Second)
		for _, id := range bothNodes {
			require(!c.getStatus(id).Serving, "node %s serves without the missed write", id)
		}
	})
}

// loseCurrentReplica returns once the node with the outdated replica serves alone.
func (c *scenario) loseCurrentReplica(faultyNode block.NodeID) {
	c.failImage(faultyNode, imageFailures["write errors"])
	c.cutPower(faultyNode.Peer())
	c.Hosts[faultyNode].Disk.Faults = world.DiskFaults{}
	c.crashAndRestart(faultyNode)
	c.awaitSoleRole(faultyNode, recoveryTimeout)
	requireNoError(c.writeBlocks(faultyNode, healthyVolume, 0, 1))
	err := c.readMissedBlock()
	require(errors.Is(err, block.ErrUnavailable), "a read of the outdated replica ended with %v", err)
	c.requireProblems(faultyNode, "volume "+failedVolume+" is offline", "--accept-loss")
}

func TestOutdatedReplicaIsOfflineUntilExcludedPeerReturns(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.loseCurrentReplica(faultyNode)
		c.requireMissedBlockIsCopied(divergence.Unverified)
	})
}

func TestAcceptedOutdatedReplicaKeepsPeersWrites(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.isIdle = true
		c.loseCurrentReplica(faultyNode)
		missed := bytes.Clone(c.Hosts[faultyNode.Peer()].Disk.GetDurableBlock(getImagePath(failedVolume), areaBlocks))
		c.acceptLoss()
		c.repair(admin.RepairSpec{Scope: admin.Scope{Volume: failedVolume}, Source: faultyNode, AcceptsLoss: true})
		requireNoError(c.readMissedBlock())
		c.requireMissedBlockIsCopied(divergence.AcceptedLoss, divergence.Unverified, divergence.NoGoodCopy, divergence.ChecksumMismatch)
		isKept := func(id block.NodeID) bool { return c.Hosts[id].Disk.ContainsBytes(quarantineDirectory, missed) }
		hasWrite := bytes.Equal(missed, c.Hosts[faultyNode].Disk.GetDurableBlock(getImagePath(failedVolume), areaBlocks))
		require(hasWrite || isKept(nodeA) || isKept(nodeB), "the peer's write is in no quarantine")
	})
}

// The outdated replica returns to an instant at which it was current, or the current one loses a flushed write.
func TestRestoreBesideOutdatedReplicaIsExposed(t *testing.T) {
	for name, isOutdatedRestored := range map[string]bool{"outdated": true, "current": false} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				restored := faultyNode
				if !isOutdatedRestored {
					restored = faultyNode.Peer()
				}
				c.isIdle = true
				c.RunFor(time.Second)
				if isOutdatedRestored {
					c.takeSnapshot(restored)
				}
				c.failImage(faultyNode, imageFailures["full"])
				if !isOutdatedRestored {
					c.takeSnapshot(restored)
					requireNoError(c.writeBlocks(c.primary, failedVolume, areaBlocks, 1))
				}
				requireNoError(c.execute(failedVolume, &block.Request{Op: block.OpFlush}))
				c.cutPower(nodeA)
				c.cutPower(nodeB)
				c.Hosts[restored].Disk.Restore(*c.snapshots[restored])
				if isOutdatedRestored {
					c.requireMissedBlockIsCopied(divergence.ChecksumMismatch)
					return
				}
				c.heal(nodeA)
				c.start(nodeA)
				c.start(nodeB)
				c.RunFor(3 * membership.WitnessLeaseDuration)
				require(!c.getStatus(c.record.Primary).Serving || c.readMissedBlock() != nil, "a block is served without its last write")
			})
		})
	}
}

// The image takes the resync's copies, but no write of a guest to a further block.
func TestWriteMissedDuringReadmissionKeepsReplicaOutdated(t *testing.T) {
	t.Run("first copy", func(t *testing.T) { missWriteDuringOperation(t, store.Write) })
	t.Run("check of the image", func(t *testing.T) { missWriteDuringOperation(t, store.ListExtents) })
}

// missWriteDuringOperation submits the guest's write during the image's first operation of that kind, from the first copy on.
func missWriteDuringOperation(t *testing.T, kind store.Kind) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.isIdle = true
		c.failImage(faultyNode, imageFailures["full"])
		disk, hasCopied, hasMissed := c.Hosts[faultyNode].Disk, false, false
		disk.Faults = world.DiskFaults{}
		disk.OnApply = func(path string, op *store.Op) {
			if hasMissed && path == getImagePath(failedVolume) && op.Kind == store.Write && op.Offset == 0 {
				op.Err = unix.EDQUOT
			}
		}
		disk.RedirectWrite = func(path string, index int64) int64 {
			if hasMissed && path == getImagePath(failedVolume) && index == 0 {
				return world.DroppedWrite
			}
			return index
		}
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			isImage := path == getImagePath(failedVolume)
			if hasCopied = hasCopied || isImage && op.Kind == store.Write; !isImage || !hasCopied || op.Kind != kind || hasMissed {
				return 0
			}
			hasMissed = true
			a := c.nodes[c.primary].attachments[failedVolume]
			a.Executor.Post(func() { c.submit(a, &block.Request{Op: block.OpWrite, Length: block.Size}, func() {}) })
			return 100 * time.Millisecond
		}
		require(!c.RunUntil(5*time.Second, c.isInSync) && hasMissed, "the replica is current without block 0")
		c.requireProblems(faultyNode, "disk is full")
		disk.OnApply, disk.RedirectWrite = nil, nil
		c.requireMissedBlockIsCopied()
	})
}

// Under an open record, the damage would pass as a torn write.
func TestWriteWithOneCopyIsClosedBeforeItsAcknowledgement(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.isIdle = true
		c.failImage(faultyNode, imageFailures["full"])
		c.cutPower(nodeA)
		c.cutPower(nodeB)
		c.Hosts[faultyNode.Peer()].Disk.SetBlock(getImagePath(failedVolume), areaBlocks, bytes.Repeat([]byte{0x5a}, block.Size))
		c.start(nodeA)
		c.start(nodeB)
		c.awaitInSyncState()
		require(c.readMissedBlock() != nil, "the damaged block was served")
	})
}

func TestTwoFailedImagesFailOnlyTheirVolume(t *testing.T) {
	for name, delay := range map[string]time.Duration{"at once": 0, "in turn": time.Second} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, first block.NodeID) {
				term, faults := c.record.Term, world.DiskFaults{PathSuffix: getImagePath(failedVolume), WriteErrorRate: 1}
				c.Hosts[first].Disk.Faults = faults
				c.RunFor(delay)
				c.Hosts[first.Peer()].Disk.Faults = faults
				for range 20 {
					c.burst(16)
					require(c.writeBlocks(c.primary, failedVolume, areaBlocks, 1) != nil, "a write has succeeded without an image")
					requireNoError(c.writeBlocks(c.primary, healthyVolume, 0, 1))
					c.RunFor(200 * time.Millisecond)
				}
				require(c.record.Term == term, "the record changed to %+v", c.record)
				for _, id := range bothNodes {
					require(containsPhrase(c.getStatus(id).Problems, "this node's image"), "node %s has the problems %q", id, c.getStatus(id).Problems)
				}
				c.requireRecovery(divergence.Unverified, divergence.ChecksumMismatch, divergence.NoGoodCopy)
			})
		})
	}
}

// Different images fail on both nodes, beside faults of the processes, the network and the witness.
func TestRandomImageFailures(t *testing.T) {
	forEachSeed(t, 60, func(s *simulation) {
		r := startCheckedRun(s, volumeNames[:s.Random.IntN(len(volumeNames)+1)]...)
		r.runSteps(r.drawSteps([]fault{
			r.failRandomImage, r.failRandomImage, r.failRandomImage, r.healAll, r.restart, r.restart, r.restartAll,
			r.crashAndRestart, r.crash, r.cutPower, r.failBothNodes, r.switchOver, r.isolate, r.damageRandomBlocks,
		}))
	})
}

func (r *checkedRun) failRandomImage(id block.NodeID) {
	rate := drawElement(r.simulation, []float64{0.05, 1})
	faults := drawElement(r.simulation, []world.DiskFaults{{WriteErrorRate: rate}, {SyncErrorRate: rate}, {IsFull: true}})
	faults.PathSuffix = getImagePath(drawElement(r.simulation, volumeNames))
	r.Hosts[id].Disk.Faults = faults
	r.Tracef("%s: the disk has the faults %+v", id, faults)
}
