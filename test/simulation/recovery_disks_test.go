package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

const superblockPath, catalogPath = "/metadata/superblock", "/metadata/catalog"

// restoreOldDisk gives faultyNode a disk that is age old and lacks one write, and waits for the resync.
func (c *scenario) restoreOldDisk(faultyNode block.NodeID, age time.Duration) {
	const coldSize = 1 << 20
	c.createVolume("cold", coldSize)
	c.takeSnapshot(faultyNode)
	requireNoError(c.writeBlocks(c.primary, "cold", 0, 1))
	c.RunFor(age)
	c.stopWitness()
	c.cutPower(faultyNode)
	c.Hosts[faultyNode].Disk.Restore(*c.snapshots[faultyNode])
	c.start(faultyNode)
	c.waitUntil(5*time.Second, "exposed", func() bool { return containsPhrase(c.getStatus(faultyNode).Problems, "rolled back") })
	c.Witness.SetDown(false) // The peer has exposed the disk. After a reboot, the pair needs the witness once.
	// A takeover may interrupt the resync, and the next one then covers only the rest.
	var resyncBytes int64
	c.waitUntil(recoveryTimeout, "in sync", func() bool {
		resyncBytes = max(resyncBytes, c.getStatus(nodeA).Resync.TotalBytes, c.getStatus(nodeB).Resync.TotalBytes)
		return c.isInSync()
	})
	c.requireIdentical("cold", 0, 1)
	require(resyncBytes == int64(len(volumeNames))*volumeSize+coldSize, "the resync covered only %d bytes", resyncBytes)
}

// One checkpoint exposes the disk. The peer may still have the record of the write, which is then copied without a report.
func TestOldDiskIsExposedByPeer(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.restoreOldDisk(faultyNode, 3*time.Second)
		c.requireRecovery(divergence.ChecksumMismatch)
	})
}

// After two checkpoints, which are up to 2.5 s apart, only an old disk explains the missing write.
func TestOldDiskIsReported(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.restoreOldDisk(faultyNode, 5500*time.Millisecond)
		c.requireReport(divergence.ChecksumMismatch)
		c.requireRecovery(divergence.ChecksumMismatch)
	})
}

func TestOldDiskIsExposedByWitness(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.takeSnapshot(c.primary)
		c.RunFor(8 * time.Second)
		c.cutPower(c.primary)
		c.Hosts[c.primary].Disk.Restore(*c.snapshots[c.primary])
		c.start(c.primary)
		c.requireRefusal(c.primary, "disk was rolled back", "promote --force")
	})
}

func TestEmptyDiskRejoins(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.createVolume("cold", 1<<20)
		requireNoError(c.writeBlocks(c.primary, "cold", 0, 1))
		c.RunFor(3 * time.Second)
		c.cutPower(faultyNode)
		disk := c.Hosts[faultyNode].Disk
		disk.Wipe()
		leftover := []byte("left by an earlier use")
		disk.SetBlock(getImagePath("cold"), 1, leftover)
		c.acceptImage(faultyNode, getImagePath("cold"))
		c.pause(faultyNode.Peer())
		c.start(faultyNode)
		c.requireRefusal(faultyNode, "empty or partly resynced", "start the peer")
		c.requireRecovery(divergence.ChecksumMismatch)
		for _, report := range c.reports {
			require(report.Volume == "cold" && *report.DamagedNode == faultyNode, "false alarm %+v", report)
		}
		isKept := slices.ContainsFunc(c.Hosts[:], func(host *world.Host) bool { return host.Disk.ContainsBytes(quarantineDirectory, leftover) })
		require(isKept, "the image's earlier content is in no quarantine")
		c.requireIdentical("cold", 0, 2)
		c.requireReadable("cold", 0, 2*block.Size)
	})
}

func TestDiskOfAnotherPairIsRefused(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		var foreign world.DiskSnapshot
		_, err := runSeed(c.Random.Uint64(), func(other *simulation) {
			other.setUp(volumeSize, volumeNames...)
			foreign = other.Hosts[faultyNode].Disk.TakeSnapshot()
		})
		requireNoError(err)
		c.cutPower(faultyNode)
		c.Hosts[faultyNode].Disk.Restore(foreign)
		c.start(faultyNode)
		c.awaitSoleServer(faultyNode.Peer(), 5*time.Second)
		c.RunFor(5 * time.Second)
		require(!c.getStatus(faultyNode).Serving && c.isExcluded(faultyNode), "the foreign disk has joined")
		c.requireProblems(faultyNode, "belongs to another pair", "empty this node's data directory")
		c.crash(faultyNode)
		c.Hosts[faultyNode].Disk.Wipe()
		c.requireRecovery()
	})
}

func TestCopyOfPeersDiskIsRefused(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.cutPower(faultyNode)
		c.Hosts[faultyNode].Disk.Restore(c.Hosts[faultyNode.Peer()].Disk.TakeSnapshot())
		c.requireStartError(faultyNode, "belongs to node "+faultyNode.Peer().String())
		c.Hosts[faultyNode].Disk.Wipe()
		c.requireRecovery()
	})
}

// A backup of a cleanly stopped disk must not take over after the pair has written again.
func TestBackupOfStoppedDiskIsNotPromoted(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.stopWitness()
		c.stop(c.secondary)
		c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(c.secondary) })
		c.takeSnapshot(c.secondary)
		c.start(c.secondary)
		c.awaitInSync()
		c.Witness.SetDown(false)
		c.RunFor(2500 * time.Millisecond)
		c.crash(c.primary)
		c.crash(c.secondary)
		c.Hosts[c.secondary].Disk.Restore(*c.snapshots[c.secondary])
		c.start(c.secondary)
		c.requireRefusal(c.secondary, "start the peer")
		c.requireRecovery(divergence.ChecksumMismatch, divergence.Unverified)
	})
}

// breakDisk makes a disk fail its writes or syncs, hang, or be full.
func (c *scenario) breakDisk(id block.NodeID, kind string) {
	disk := c.Hosts[id].Disk
	switch kind {
	case "write-errors":
		disk.Faults.WriteErrorRate = 1
	case "sync-errors":
		disk.Faults.SyncErrorRate = 1
	case "image-sync-errors":
		disk.Faults.PathSuffix = ".img"
		c.breakDisk(id, "sync-errors")
	case "hung":
		disk.SetHung(true)
	case "full":
		disk.Faults.IsFull = true
	}
}

// startAllocatingWrite submits a write to a block that is a hole on both nodes.
func (c *scenario) startAllocatingWrite() {
	a := c.nodes[c.primary].attachments[volumeNames[0]]
	a.Executor.Post(func() {
		c.submit(a, &block.Request{Op: block.OpWrite, Offset: areaBlocks * block.Size, Length: block.Size}, func() {})
	})
}

// The failed disk cannot store its own failure, and no exclusion records it.
func TestFailedDiskIsNoSourceAfterBothCrash(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.isIdle = true
		c.stopWitness()
		c.RunFor(6 * time.Second) // No checkpoint is due, so the next write stays unsynced.
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, areaBlocks))
		c.breakDisk(faultyNode, "sync-errors")
		c.RunFor(3 * time.Second)
		c.crash(faultyNode)
		c.crash(faultyNode.Peer())
		c.requireRecovery(divergence.Unverified, divergence.ChecksumMismatch)
	})
}

// The secondary drops an unsynced write, and can neither store that nor tell its peer.
func TestFullDiskIsSourceRatherThanFailedOne(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.stopWitness()
		c.RunFor(6 * time.Second) // No checkpoint is due, so the next write stays unsynced.
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, areaBlocks))
		c.breakDisk(c.primary, "full")
		c.startAllocatingWrite()
		c.waitUntil(time.Second, "disconnected", func() bool { return !c.getStatus(c.secondary).PeerConnected })
		c.breakDisk(c.secondary, "sync-errors")
		c.Witness.SetDown(false) // The secondary's takeover begins with a sync.
		c.Network.Cut()
		c.RunFor(6 * time.Second)
		c.crash(c.secondary)
		c.requireRecovery(divergence.Unverified, divergence.ChecksumMismatch)
	})
}

func TestOneBadDiskIsExcluded(t *testing.T) {
	for _, kind := range []string{"write-errors", "sync-errors", "image-sync-errors", "hung", "full"} {
		t.Run(kind, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				c.breakDisk(faultyNode, kind)
				c.startAllocatingWrite()
				c.awaitSoleServer(faultyNode.Peer(), 9*time.Second)
				errorCount := c.errorCount
				requireNoError(c.writeBlocks(faultyNode.Peer(), volumeNames[0], areaBlocks+1, 1))
				c.RunFor(6 * time.Second)
				require(c.record.Primary != faultyNode && !c.getStatus(faultyNode.Peer()).WouldTakeOver, "the node with the bad disk has rejoined")
				require(faultyNode == c.primary || c.errorCount == errorCount, "%d requests failed", c.errorCount-errorCount)
				c.requireRecovery(divergence.ChecksumMismatch)
				c.requireIdentical(volumeNames[0], areaBlocks, 2)
			})
		})
	}
}

func TestTwoFullDisksFailOnlyWrites(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, areaBlocks))
		c.RunFor(100 * time.Millisecond)
		term := c.record.Term
		c.breakDisk(nodeA, "full")
		c.breakDisk(nodeB, "full")
		err := c.writeBlocks(c.primary, volumeNames[0], areaBlocks-1, 2)
		require(errors.Is(err, block.ErrNoSpace), "a write that needs space ended with %v", err)
		c.RunFor(15 * time.Second)
		c.requireReadable(volumeNames[0], 0, (areaBlocks+1)*block.Size)
		require(c.record.Term == term, "the record changed to %+v", c.record)
		c.endFaults()
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], areaBlocks, 1))
		c.requireRecovery()
	})
}

func TestTwoBadDisksRecover(t *testing.T) {
	for _, kind := range []string{"write-errors", "hung"} {
		t.Run(kind, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.breakDisk(nodeA, kind)
				c.breakDisk(nodeB, kind)
				c.startBurst()
				c.RunFor(8 * time.Second)
				require(!c.record.Degraded, "the record changed to %+v", c.record)
				c.requireProblems(c.primary, "check the disk")
				c.requireRecovery()
			})
		})
	}
}

// A restarted primary that cannot copy from its secondary keeps the record open, and gives up its role at the block's first read.
func TestSecondaryTakesOverFromPrimaryThatCannotCatchUp(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.RunFor(100 * time.Millisecond)
		c.breakDisk(c.primary, "full")
		c.Hosts[c.primary].Disk.Faults.PathSuffix = ".img"
		c.startAllocatingWrite()
		c.RunUntil(time.Second, func() bool {
			return slices.Max(c.Hosts[c.secondary].Disk.GetCurrentBlock(getImagePath(volumeNames[0]), areaBlocks)) != 0
		})
		c.crashAndRestart(c.primary)
		c.awaitInSync()
		a := c.nodes[c.primary].attachments[volumeNames[0]]
		a.Executor.Post(func() {
			c.submit(a, &block.Request{Op: block.OpRead, Offset: areaBlocks * block.Size, Length: block.Size}, func() {})
		})
		c.awaitSoleServer(c.secondary, 14*time.Second)
		c.requireRecovery()
	})
}

// If the source's record were closed before the copy, the next start would report the primary's old content as damage.
func TestCrashDuringCopyOfOpenBlockCausesNoReport(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.RunFor(100 * time.Millisecond)
		disk, imagePath := c.Hosts[c.primary].Disk, getImagePath(volumeNames[0])
		disk.Faults.IsFull, disk.Faults.PathSuffix = true, ".img"
		isWriting := false
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			if path != imagePath || op.Kind != store.Write || op.Offset != areaBlocks*block.Size {
				return 0
			}
			isWriting = true
			return time.Second
		}
		c.startAllocatingWrite()
		for _, description := range []string{"applying the guest's write", "applying the copy"} {
			c.waitUntil(5*time.Second, description, func() bool { return isWriting })
			c.RunFor(50 * time.Millisecond)
			isWriting = false
			c.crashAndRestart(c.primary)
		}
		disk.Faults.IsFull, disk.GetExtraDelay = false, nil
		c.requireMissedBlockIsCopied()
	})
}

func TestPrimaryWithHungSyncIsDemoted(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.breakDisk(c.primary, "hung")
		c.Network.Cut()
		c.awaitSoleServer(c.secondary, 5*time.Second)
		c.waitUntil(2*time.Second, "demoted", func() bool { return c.nodes[c.primary].offer.IsSecondary })
		c.requireRecovery()
	})
}
