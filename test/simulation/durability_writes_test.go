package simulation

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// The write fails on the primary before the resync, and its second attempt fills a hole on the secondary while the resync lists the holes.
func TestRepeatedFailedWriteIsResynced(t *testing.T) {
	forEachSeed(t, 10*scenarioSeedCount, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		c.takeSnapshot(c.secondary)
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.RunFor(3 * time.Second)
		c.stopWitness()
		c.RunFor(time.Second)
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.breakDisk(c.secondary, "hung")
		faults := &c.Hosts[c.primary].Disk.Faults
		*faults = world.DiskFaults{IsFull: true, PathSuffix: ".img"}
		c.startAllocatingWrite()
		c.RunFor(50 * time.Millisecond)
		c.cutPower(c.secondary)
		c.Hosts[c.secondary].Disk.SetHung(false)
		c.Hosts[c.secondary].Disk.Restore(*c.snapshots[c.secondary])
		*faults = world.DiskFaults{ExtraDelay: world.Delay{Min: 20 * time.Millisecond, Max: 30 * time.Millisecond}}
		c.Hosts[c.secondary].Disk.Faults.ExtraDelay = world.Delay{Max: 10 * time.Millisecond} // Reorders the write and the listing.
		c.start(c.secondary)
		c.RunFor(5 * time.Second)
		c.requireRecovery(divergence.ChecksumMismatch)
		c.requireIdentical(volumeNames[0], areaBlocks, 1)
	})
}

// resyncWithoutWitness leaves an idle pair whose secondary has caught up, but is still excluded.
func (c *scenario) resyncWithoutWitness() {
	c.isIdle = true
	c.crash(c.secondary)
	c.awaitSoleServer(c.primary, 5*time.Second)
	c.stopWitness()
	c.start(c.secondary)
	c.RunFor(3 * time.Second)
}

// The write fails after the resync, while the witness record still excludes the secondary. The primary then loses its dirty set.
func TestSecondaryRemembersFailedWriteBeforeRejoin(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.resyncWithoutWitness()
		faults := &c.Hosts[c.primary].Disk.Faults
		*faults = world.DiskFaults{IsFull: true}
		err := c.writeBlocks(c.primary, volumeNames[0], areaBlocks, 1)
		require(errors.Is(err, block.ErrNoSpace), "a write that needs space ended with %v", err)
		c.RunFor(5 * time.Second) // A checkpoint covers the position of the write.
		c.Witness.SetDown(false)
		c.waitUntil(recoveryTimeout, "rejoined", func() bool { return !c.record.Degraded })
		c.RunFor(100 * time.Millisecond)
		c.cutPower(c.primary)
		c.awaitSoleServer(c.secondary, 9*time.Second)
		c.requireRecovery()
		c.requireIdentical(volumeNames[0], areaBlocks, 1)
	})
}

// The switchover ends the session right after the checkpoint that covers the failed write.
func TestFailedWriteStaysDirtyAfterSwitchover(t *testing.T) {
	forEachSeed(t, 10*scenarioSeedCount, func(s *simulation) {
		c := startScenario(s)
		c.resyncWithoutWitness()
		c.Witness.SetDown(false)
		c.waitUntil(recoveryTimeout, "swapped", func() bool { return !c.record.Degraded })
		faults := &c.Hosts[c.primary].Disk.Faults
		*faults = world.DiskFaults{IsFull: true, PathSuffix: ".img"}
		err := c.writeBlocks(c.primary, volumeNames[0], areaBlocks, 1)
		require(err != nil, "a write that needs space succeeded")
		*faults = world.DiskFaults{}
		c.waitUntil(recoveryTimeout, "ready for a switchover", func() bool { return c.getStatus(nodeA).WouldTakeOver && c.getStatus(nodeB).WouldTakeOver })
		requireNoError(c.executeSwitchover(c.record.Primary))
		c.requireRecovery()
		c.requireIdentical(volumeNames[0], areaBlocks, 1)
	})
}

// startRefusingScenario returns an idle pair that holds, and then refuses, the writes without a peer.
func startRefusingScenario(s *simulation) *scenario {
	s.configure = func(options *pair.Options) { options.RequiresPeer = true }
	c := startScenario(s)
	c.isIdle = true
	c.RunFor(time.Second)
	return c
}

func TestReadsInFlightSurviveTheRefusalOfWrites(t *testing.T) {
	forEachSeed(t, 3, func(s *simulation) {
		c := startRefusingScenario(s)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		a, readCount, failureCount, isStopped := c.nodes[c.primary].attachments[volumeNames[0]], 0, 0, false
		var startRead func()
		startRead = func() {
			read := &block.Request{Op: block.OpRead, Length: block.Size}
			c.submit(a, read, func() {
				if readCount++; read.Err != nil {
					failureCount++
				}
				if !isStopped {
					a.Executor.Post(startRead)
				}
			})
		}
		a.Executor.Post(startRead)
		a.Executor.Post(startRead)
		isRefused := false
		a.Executor.Post(func() {
			write := &block.Request{Op: block.OpWrite, Offset: block.Size, Length: block.Size}
			c.submit(a, write, func() { isRefused = write.Err != nil })
		})
		c.waitUntil(time.Minute, "refusing writes", func() bool { return isRefused })
		isStopped = true
		c.RunFor(time.Second)
		require(readCount > 0 && failureCount == 0, "%d of %d reads failed", failureCount, readCount)
		c.requireRecovery()
	})
}

func TestReadBetweenInterruptedWritesIsServed(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		c := startRefusingScenario(s)
		a := c.nodes[c.primary].attachments[volumeNames[0]]
		c.cutPower(c.secondary)
		for _, index := range []int64{2, 4} {
			a.Executor.Post(func() {
				c.submit(a, &block.Request{Op: block.OpWrite, Offset: index * block.Size, Length: block.Size}, func() {})
			})
		}
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.RunFor(3 * time.Second)
		startedAt := c.Now()
		c.requireReadable(volumeNames[0], 3*block.Size, block.Size)
		require(c.Now() < startedAt+time.Second, "the read took %v", c.Now()-startedAt)
		c.requireRecovery()
	})
}

// In each test here, only the primary records a write, which no guest sees succeed. One copy of its block then becomes a bad sector.

// startWrite submits a write of length bytes at offset within b to the primary, and does not wait for its reply.
func (r *checkedRun) startWrite(b *blockState, offset, length int64) {
	a := r.nodes[r.primary].attachments[b.volume]
	a.Executor.Post(func() {
		r.submit(a, &block.Request{Op: block.OpWrite, Offset: b.index*block.Size + offset, Length: length}, func() {})
	})
}

// The secondary has run since before the write, so its marked regions of the earlier outage cannot hide a record of it.
func TestBadSectorUnderUnansweredWriteIsRepairedAfterEarlierOutage(t *testing.T) {
	runChecked(t, 8, func(r *checkedRun) {
		r.isIdle = true
		r.RunFor(settleTime)
		b := r.oracle.getBlock(volumeNames[0], largeAreaIndex)
		r.writeAndFlush(b.index + 1) // That marks the region of b, and leaves no record of b.
		r.cutBothPower()
		// The delay keeps the comparison of the marked regions from ending before the write.
		r.Hosts[r.secondary].Disk.Faults = world.DiskFaults{PathSuffix: ".img", ExtraDelay: world.Delay{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond}}
		r.startBothNodes()
		r.waitUntil(recoveryTimeout, "served", func() bool { return r.getStatus(r.primary).Serving && r.nodes[r.primary].attachments[b.volume] != nil })
		r.Network.CutLinkFrom(r.primary)
		r.startWrite(b, 0, block.Size)
		r.RunFor(commitTime)
		r.cutPower(r.primary)
		r.markUnreadable(r.primary, b)
		r.heal(r.primary)
		r.start(r.primary)
		r.RunFor(15 * time.Second)
		requireNoError(r.readBlock(b))
	})
}

func TestBadSectorIsRepairedBesideWriteThatStartedWithoutPeer(t *testing.T) {
	for name, getNode := range map[string]func(r *checkedRun) block.NodeID{
		"primary":   func(r *checkedRun) block.NodeID { return r.primary },
		"secondary": func(r *checkedRun) block.NodeID { return r.secondary },
	} {
		t.Run(name, func(t *testing.T) {
			runChecked(t, 4, func(r *checkedRun) {
				r.isIdle = true
				r.RunFor(settleTime)
				b := r.oracle.getBlock(volumeNames[0], largeAreaIndex)
				r.writeAndFlush(b.index)
				r.RunFor(2 * commitTime)
				r.Witness.SetDown(true)
				r.cutPower(r.secondary)
				r.startWrite(b, 0, block.Size)
				r.RunFor(commitTime)
				r.cutPower(r.primary)
				r.markUnreadable(getNode(r), b)
				r.Witness.SetDown(false)
				r.startBothNodes()
				r.RunFor(15 * time.Second)
				requireNoError(r.readBlock(b))
			})
		})
	}
}

func TestReconnectionAfterOutageFailsNoSplitWrite(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		c.cutPowerOfBoth()
		for _, host := range c.Hosts {
			failReadsOfFaultyBlock(host.Disk) // That prolongs the resync, also if the primary's write has outlasted the power loss.
		}
		c.start(nodeA)
		c.start(nodeB)
		c.waitUntil(recoveryTimeout, "resyncing", func() bool {
			return c.getStatus(c.primary).Resync.Running && c.nodes[c.primary].attachments[coldVolume] != nil
		})
		c.Hosts[c.secondary].Disk.Faults.WriteDelay = 200 * time.Millisecond
		c.After(100*time.Millisecond, func() {
			c.crash(c.secondary)
			c.Hosts[c.secondary].Disk.Faults.WriteDelay = 0
			c.start(c.secondary)
		})
		a, requests := c.nodes[c.primary].attachments[coldVolume], listStream(64*block.Size+block.SectorSize, 2*block.Size, 4)
		pendingCount := len(requests)
		a.Executor.Post(func() {
			for _, request := range requests {
				c.submit(a, request, func() { pendingCount-- })
			}
		})
		c.waitUntil(recoveryTimeout, "answered", func() bool { return pendingCount == 0 })
		for _, request := range requests {
			requireNoError(request.Err)
		}
		c.requireReadable(coldVolume, 64*block.Size, 9*block.Size)
	})
}

// A replay of the log finds the failed write, but not the comparison that has followed it.
func TestSupersededFailedWriteExplainsNoDamage(t *testing.T) {
	for name, endProcesses := range map[string]script{
		"pair without power": (*checkedRun).cutBothPower,
		"restarted survivor": func(r *checkedRun) {
			r.crash(r.primary)
			r.cutPower(r.secondary)
			r.start(r.primary)
			r.awaitSoleRole(r.primary, operatorDelay)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runChecked(t, 4, func(r *checkedRun) {
				r.isIdle = true
				b := r.oracle.getBlock(drawElement(r.simulation, volumeNames), unwrittenBlock)
				r.writeAndFlush(r.coldBlocks[unwrittenBlock/regionBlocks]) // That marks the region of b.
				for _, host := range r.Hosts {
					host.Disk.Faults = world.DiskFaults{IsFull: true, PathSuffix: ".img"}
				}
				require(r.writeBlocks(r.primary, b.volume, b.index, 1) != nil, "a write that needs space has succeeded")
				r.heal(r.primary)
				r.writeAndFlush(b.index)
				r.RunFor(2 * commitTime)
				endProcesses(r)
				r.flipBit(r.secondary, b)
			})
		})
	}
}

// laneBlockCount makes a write large enough for a lane.
const laneBlockCount = 16

// resetUnusedLane resets the first lane of a new link, which the pair does not notice.
func (c *scenario) resetUnusedLane() {
	c.createColdVolume()
	c.RunFor(settleTime)
	c.crashAndRestart(c.secondary)
	c.endFaults()
	c.RunFor(settleTime)
	require(c.Network.ResetLane(), "the link has no lane")
	require(!c.RunUntil(5*time.Second, func() bool { return !c.isInSync() }), "the reset of an unused lane has ended the link")
}

func TestWriteOnResetLaneReachesBothNodes(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.resetUnusedLane()
		term := c.record.Term
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, laneBlockCount))
		c.awaitInSync()
		require(c.record.Term == term, "the record has changed to %+v", c.record)
		c.requireIdentical(coldVolume, 0, laneBlockCount)
		c.requireReadable(coldVolume, 0, laneBlockCount*block.Size)
	})
}

// The final checks of a run need a link without a fault.
func TestEndOfFaultsLeavesNoResetLane(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.resetUnusedLane()
		c.endFaults()
		a, hasEnded := c.nodes[c.primary].attachments[coldVolume], false
		a.Executor.Post(func() {
			c.submit(a, &block.Request{Op: block.OpWrite, Length: laneBlockCount * block.Size}, func() { hasEnded = true })
		})
		require(!c.RunUntil(time.Second, func() bool { return !c.isInSync() }), "a write has ended the link")
		require(hasEnded, "the write has not ended")
	})
}

// A write tears on the primary's failing disk, and succeeds on the node that is being resynced, which cannot take over.
func TestReadReturnsNoVersionThatOnlyExcludedNodeHolds(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeColdVolume()
		c.isIdle = true
		c.startLongResync(10)
		c.delayDisk(c.secondary, 20*time.Millisecond)
		disk := c.Hosts[c.primary].Disk
		previous := slices.Clone(disk.GetCurrentBlock(coldPath, faultyBlock))
		disk.OnApply = func(path string, op *store.Op) {
			if coversFaultyBlock(path, op, store.Write) {
				start := faultyBlock*block.Size - op.Offset
				disk.SetBlock(coldPath, faultyBlock, slices.Concat(op.Data[start:][:block.SectorSize], previous[block.SectorSize:]))
				op.Err = unix.EIO
			}
		}
		require(c.writeBlocks(c.primary, coldVolume, faultyBlock, 16) != nil, "the write has succeeded")
		require(c.record.Degraded, "the resync has ended too early")
		first, isFirstRead := c.readFaultyBlock()
		c.crash(c.secondary)
		c.awaitSoleRole(c.primary, recoveryTimeout)
		second, isSecondRead := c.readFaultyBlock()
		require(isSecondRead, "the sole node does not serve its torn write")
		require(!isFirstRead || bytes.Equal(first, second), "block %d has changed without a write", faultyBlock)
	})
}

func (c *scenario) readFaultyBlock() (content []byte, isRead bool) {
	a, isDone := c.nodes[c.primary].attachments[coldVolume], false
	request := &block.Request{Op: block.OpRead, Offset: faultyBlock * block.Size, Length: block.Size}
	observed := *a
	observed.Device = readObserver{a.Device, func() { content, isRead, isDone = slices.Clone(request.Data), request.Err == nil, true }}
	a.Executor.Post(func() { c.submit(&observed, request, func() {}) })
	require(c.RunUntil(recoveryTimeout, func() bool { return isDone }), "a read was never answered")
	return content, isRead
}
