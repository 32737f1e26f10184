package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

// bulkRangeCount is the number of scattered blocks that a long resync copies.
const bulkRangeCount, bulkStride = 200, 100

// startLongResync lets the secondary miss many writes, restarts it, and returns once
// its disk has received copiedCount of them. The result counts its writes.
func (c *scenario) startLongResync(copiedCount int) (writeCount *int) {
	c.createVolume("bulk", bulkRangeCount*bulkStride*block.Size)
	c.crash(c.secondary)
	c.awaitSoleServer(c.primary, 2*time.Second)
	for index := range int64(bulkRangeCount) {
		requireNoError(c.writeBlocks(c.primary, "bulk", index*bulkStride, 1))
	}
	if c.isIdle {
		c.RunFor(time.Second) // The writes above no longer count as guest activity.
	}
	writeCount = new(int)
	c.Hosts[c.secondary].Disk.OnApply = func(path string, op *store.Op) {
		if path == getImagePath("bulk") && op.Kind == store.Write {
			*writeCount++
		}
	}
	c.start(c.secondary)
	require(c.RunUntil(recoveryTimeout, func() bool { return *writeCount >= copiedCount }), "the resync stalled after %d writes", *writeCount)
	return writeCount
}

func (c *scenario) requireBulkIntact() {
	for index := range int64(bulkRangeCount) {
		c.requireIdentical("bulk", index*bulkStride, 1)
		c.requireReadable("bulk", index*bulkStride*block.Size, block.Size)
	}
}

func TestInterruptedResyncKeepsProgress(t *testing.T) {
	for _, percent := range []int{0, 50, 99} {
		t.Run(fmt.Sprint(percent), func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				writeCount := c.startLongResync(max(bulkRangeCount*percent/100, 1))
				c.Network.Cut()
				c.stopWitness()
				c.RunFor(5 * time.Second)
				c.requireProblems(c.primary, "the peer is not connected")
				c.isIdle = true
				c.requireRecovery()
				c.requireBulkIntact()
				require(*writeCount == bulkRangeCount, "the resync made %d writes for %d blocks", *writeCount, bulkRangeCount)
			})
		})
	}
}

func TestHalfResyncedTargetRefusesPromotion(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.startLongResync(1 + c.Random.IntN(bulkRangeCount/2))
		c.cutPower(c.secondary)
		c.Hosts[c.primary].PowerOff() // Every acknowledged write is durable, so no loss is excused.
		c.start(c.secondary)
		c.requireRefusal(c.secondary, "partly resynced", "start the peer")
		requireErrorText(c.executeSwitchover(c.secondary), "needs an in-sync pair")
		c.requireRecovery()
		c.requireBulkIntact()
		require(c.record.Primary == c.primary, "the record changed to %+v", c.record)
	})
}

func TestSourceLosesPowerWhileResyncing(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.startLongResync(1 + c.Random.IntN(bulkRangeCount))
		c.startBurst()
		c.Hosts[c.primary].PowerOff()
		c.requireRecovery()
		c.requireBulkIntact()
	})
}

func TestPowerLossDuringResize(t *testing.T) {
	const oldSize, newSize = 64 << 30, 128 << 30
	forEachSeed(t, 10*scenarioSeedCount, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 24 * time.Hour }
		c := startScenario(s)
		c.createVolume("grown", oldSize)
		requireNoError(c.writeBlocks(c.primary, "grown", 0, 1))
		n, isAcknowledged := c.nodes[c.primary], false
		n.run(func(t *task.Task) error { return n.pair.ResizeVolume(t, "grown", newSize, admin.Operation{}) }, func(err error) { isAcknowledged = err == nil })
		c.RunUntil(time.Duration(c.Random.Int64N(int64(40*time.Millisecond))), func() bool { return isAcknowledged })
		c.cutPower(block.NodeID(c.Random.IntN(2)))
		if c.DrawBool(0.5) {
			c.RunFor(4 * time.Second)
		}
		c.endFaults()
		resync, size := c.getStatus(c.record.Primary).Resync, c.nodes[c.record.Primary].attachments["grown"].Device.Size()
		require(size == newSize || size == oldSize && !isAcknowledged, "the size is %d, and the resize was acknowledged: %t", size, isAcknowledged)
		require(resync.TotalBytes < oldSize, "the resync covered %d bytes", resync.TotalBytes)
		c.requireReadable("grown", 0, block.Size)
		requireNoError(c.writeBlocks(c.record.Primary, "grown", size/block.Size-1, 1))
		c.requireRecovery()
	})
}

// unlistedWriteCauses can follow the promotion of a node that has lost its tail, and has no peer to list its last writes.
var unlistedWriteCauses = []divergence.Cause{divergence.Unverified, divergence.ChecksumMismatch, divergence.NoGoodCopy, divergence.AcceptedLoss}

// requireDivergedUntilDiscard checks that id reports its own writes, and keeps block 0 until the operator discards it.
func (c *scenario) requireDivergedUntilDiscard(id block.NodeID, otherCauses ...divergence.Cause) {
	own := c.Hosts[id].Disk.GetCurrentBlock(getImagePath(volumeNames[0]), 0)
	c.heal(id)
	c.start(id)
	c.RunFor(10 * time.Second)
	c.requireReport(divergence.ForcedPromotion)
	c.requireProblems(id, "`twindisk rejoin` lists", "rejoin --discard-local-writes")
	require(!c.getStatus(id).Serving && c.getStatus(id.Peer()).Serving, "node %s is not the only one that serves", id.Peer())
	require(string(own) == string(c.Hosts[id].Disk.GetCurrentBlock(getImagePath(volumeNames[0]), 0)), "node %s lost its writes without a command", id)
	c.discardLocalWrites(id)
	if slices.Contains(otherCauses, divergence.NoGoodCopy) {
		c.awaitInSync()
		c.releaseLostBlocks()
	}
	c.requireRecovery(append(otherCauses, divergence.ForcedPromotion)...)
}

func TestForcedPromotionKeepsOtherSidesWrites(t *testing.T) {
	runForEachRole(t, func(c *scenario, forced block.NodeID) {
		c.crash(forced)
		c.awaitSoleServer(forced.Peer(), 5*time.Second)
		requireNoError(c.writeBlocks(forced.Peer(), volumeNames[0], 0, 1))
		c.isIdle = true
		c.RunFor(commitTime)
		c.cutPower(forced.Peer())
		c.isIdle = false
		c.start(forced)
		c.requireRefusal(forced, "promote --force")
		c.forcePromotion(forced)
		c.awaitSoleServer(forced, 2*time.Second)
		requireNoError(c.writeBlocks(forced, volumeNames[0], 0, 2))
		c.requireDivergedUntilDiscard(forced.Peer(), divergence.Unverified)
	})
}

func TestDivergedNodeReportsAfterCrash(t *testing.T) {
	forEachSeed(t, 5*scenarioSeedCount, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.crash(c.primary)
		c.cutPower(c.secondary) // After a crash alone, it would take over by itself.
		c.start(c.secondary)
		c.RunFor(time.Second)
		c.forcePromotion(c.secondary)
		c.awaitSoleRole(c.secondary, 2*time.Second)
		requireNoError(c.writeBlocks(c.secondary, volumeNames[0], 0, 1))
		c.start(c.primary)
		require(c.RunUntil(time.Second, func() bool { return containsPhrase(c.getStatus(c.primary).Problems, "discard-local-writes") }), "the node is not diverged")
		c.RunFor(time.Duration(c.Random.Int64N(int64(5 * time.Millisecond))))
		c.crash(c.primary)
		c.requireDivergedUntilDiscard(c.primary, unlistedWriteCauses...)
	})
}

// The returning peer remembers a later checkpoint of the promoted disk.
func TestForcedOldDiskKeepsServing(t *testing.T) {
	runForEachRole(t, func(c *scenario, forced block.NodeID) {
		c.takeSnapshot(forced)
		c.stopWitness()
		c.RunFor(10 * time.Second)
		c.cutPower(nodeA)
		c.cutPower(nodeB)
		c.Hosts[forced].Disk.Restore(*c.snapshots[forced])
		c.Witness.SetDown(false)
		c.start(forced)
		c.RunFor(time.Second)
		c.forcePromotion(forced)
		c.awaitSoleRole(forced, 2*time.Second)
		c.requireDivergedUntilDiscard(forced.Peer(), unlistedWriteCauses...)
	})
}

func TestDeletionReachesPeerThatCannotWriteItsCatalog(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createVolume("deleted", 1<<20)
		c.breakDisk(c.secondary, "write-errors")
		c.Hosts[c.secondary].Disk.Faults.PathSuffix = catalogPath
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.DeleteVolume(t, "deleted", admin.Operation{}) }))
		c.cutPower(c.secondary)
		c.requireRecovery()
		require(len(c.getStatus(c.secondary).Volumes) == len(volumeNames), "the deleted volume has returned")
	})
}

// measureResyncStart returns the time that the source takes to read a resync's first 16 chunks.
func (c *scenario) measureResyncStart() time.Duration {
	var readTimes []time.Duration
	c.Hosts[c.primary].Disk.OnApply = func(path string, op *store.Op) {
		// Verify reads too, while the secondary is down.
		if path == getImagePath("bulk") && op.Kind == store.Read && c.getStatus(c.primary).Resync.Running {
			readTimes = append(readTimes, c.Now())
		}
	}
	c.startLongResync(30)
	return readTimes[15] - readTimes[0]
}

// The guests use other volumes than the one that is copied, and are active before its first chunk.
func TestResyncYieldsToGuestsFromItsStart(t *testing.T) {
	const minChunkTime = 100 * time.Microsecond
	runScenario(t, func(c *scenario) {
		isWriting := true
		var keepBusy func()
		keepBusy = func() {
			if c.burst(1); isWriting {
				c.After(20*time.Millisecond, keepBusy)
			}
		}
		keepBusy()
		elapsed := c.measureResyncStart()
		isWriting = false
		require(elapsed > 10*minChunkTime, "the first 16 chunks were read within %v", elapsed)
	})
}

func TestResyncIsUnthrottledWithoutGuests(t *testing.T) {
	const throttledChunkTime = 150 * time.Microsecond
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		elapsed := c.measureResyncStart()
		require(elapsed < 6*throttledChunkTime, "the first 16 chunks were read within %v", elapsed)
	})
}

func TestScatteredResyncBesideGuestsIsNoLongerThanTheOutage(t *testing.T) {
	const blockCount, writeInterval, outage = 16 << 30 / block.Size, 250 * time.Microsecond, 3 * time.Second
	forEachSeed(t, 2, func(s *simulation) {
		c := &scenario{injector: &injector{guests: startWithIdleGuests(s)}, primary: nodeA, secondary: nodeB}
		c.createVolume("uniform", blockCount*block.Size)
		var writeRandomBlock func()
		writeRandomBlock = func() {
			request := &block.Request{Op: block.OpWrite, Offset: c.Random.Int64N(blockCount) * block.Size, Length: block.Size}
			c.startUnchecked("uniform", request, func() {})
			c.After(writeInterval, writeRandomBlock)
		}
		c.crash(nodeB)
		c.awaitSoleServer(nodeA, 2*time.Second)
		writeRandomBlock()
		c.RunFor(outage)
		c.start(nodeB)
		startedAt := c.Now()
		c.awaitInSync()
		copiedCount := c.getStatus(nodeA).Resync.CopiedBytes / block.Size
		require(copiedCount >= int64(outage/writeInterval)*9/10, "the resync copied only %d blocks", copiedCount)
		require(c.Now()-startedAt <= outage, "the resync took %v after an outage of %v", c.Now()-startedAt, outage)
	})
}

func TestResyncCopiesWriteThatOnlyTheCrashedSourceHasRecorded(t *testing.T) {
	const first, blockCount = 10, 32
	runScenario(t, func(c *scenario) {
		c.startLongResync(1)
		c.Network.Cut()
		a := c.nodes[c.primary].attachments["bulk"]
		a.Executor.Post(func() {
			c.submit(a, &block.Request{Op: block.OpWrite, Offset: first * block.Size, Length: blockCount * block.Size}, func() {})
		})
		c.waitUntil(200*time.Millisecond, "written without Received", func() bool {
			return slices.Max(c.Hosts[c.primary].Disk.GetDurableBlock(getImagePath("bulk"), first)) != 0
		})
		c.crash(c.primary)
		c.requireRecovery()
		c.requireIdentical("bulk", first, blockCount)
		c.requireReadable("bulk", first*block.Size, blockCount*block.Size)
	})
}
