package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// Each test is a combination of faults that TestRandomFaults draws too rarely for its default number of seeds.

func TestPowerLossOfBothNodesAndWitnessNeedsNoOperator(t *testing.T) {
	runChecked(t, 20, func(r *checkedRun) {
		r.startBurst()
		r.cutBothPower()
		r.Witness.Restart()
	})
}

func TestWriteThatOutlivesFailedSyncMatchesItsChecksumAfterCrash(t *testing.T) {
	runChecked(t, 12, func(r *checkedRun) {
		r.isIdle = true
		b := r.drawColdBlock()
		r.Hosts[r.secondary].Disk.Faults = world.DiskFaults{PathSuffix: getImagePath(b.volume), SyncErrorRate: 1}
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		require(r.RunUntil(settleTime, func() bool { return r.hasFailedSync(r.secondary) }), "the secondary did not sync")
		r.endFaults()
		r.crashBoth()
		r.start(r.secondary)
		r.awaitSoleServer(r.secondary, 10*time.Second)
		r.requireReadable(b.volume, b.index*block.Size, block.Size)
	})
}

func TestBlocksWithoutGoodCopyAreNotTakenForRollback(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.isIdle = true
		r.writeAndFlush(r.warmBlocks...)
		for _, index := range r.warmBlocks {
			for _, id := range bothNodes {
				r.flipBit(id, r.oracle.getBlock(volumeNames[0], index))
			}
		}
		r.runVerify()
		r.crashAndRestart(r.secondary)
		r.endFaults()
		resyncBytes := r.getStatus(r.record.Primary).Resync.TotalBytes
		require(resyncBytes < regionBlocks*block.Size, "the resync covered %d bytes", resyncBytes)
	})
}

// The node may refuse to start while the errors last, but must not conclude that it has lost its metadata.
func TestTransientReadErrorsOfMetadataNeedNoOperator(t *testing.T) {
	runChecked(t, 60, func(r *checkedRun) {
		r.degrade()
		r.writeAndFlush(r.warmBlocks...)
		r.RunFor(time.Second)
		r.cutPower(r.primary)
		for range 5 {
			r.failReads(r.primary, "", 0.35, 100*time.Millisecond)
			r.start(r.primary)
			r.RunFor(100 * time.Millisecond)
			r.cutPower(r.primary)
		}
	})
}

func TestRestartsDoNotHideRollbackOfSoleNode(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.RunFor(settleTime)
		c.takeSnapshot(c.primary)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		c.requireRefusalAfterRollbackAndRestarts()
	})
}

// The backup has the current term, so only the checkpoint exposes it.
func TestRestartsDoNotHideRollbackWithinDegradedPeriod(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeWithoutSecondary()
		c.RunFor(settleTime)
		c.takeSnapshot(c.primary)
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		c.RunFor(3 * time.Second)
		c.requireRefusalAfterRollbackAndRestarts()
	})
}

func (c *scenario) requireRefusalAfterRollbackAndRestarts() {
	c.cutPower(c.primary)
	c.Hosts[c.primary].Disk.Restore(*c.snapshots[c.primary])
	c.Witness.SetDown(true)
	for range 5 {
		c.start(c.primary)
		c.waitUntil(recoveryTimeout, "started", func() bool { return c.isUp(c.primary) })
		c.stop(c.primary)
		c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(c.primary) })
	}
	c.Witness.SetDown(false)
	c.start(c.primary)
	c.requireRefusal(c.primary, "rolled back")
}

// The superblock must not name a log offset that only the first file has reached.
func TestSoleNodeSurvivesLossOfFirstLogFileAfterConnection(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeWithoutSecondary()
		disk := c.Hosts[c.primary].Disk
		disk.Faults = world.DiskFaults{PathSuffix: getTwinPath(logPath), WriteErrorRate: 1}
		c.start(c.secondary)
		c.RunFor(3 * time.Second)
		c.cutPower(c.primary)
		disk.ZeroFile(logPath)
		c.requireRecovery()
	})
}

// The first write's last block is written with the second one, while its first block waits for the lock of a read.
func TestSplitWriteFailsIfBothNodesLoseOnePart(t *testing.T) {
	useBasePath(t)
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		c.RunFor(settleTime)
		a, disk := c.nodes[c.primary].attachments[coldVolume], c.Hosts[c.primary].Disk
		submit := func(request *block.Request) (isDone *bool) {
			isDone = new(bool)
			a.Executor.Post(func() { c.submit(a, request, func() { *isDone = true }) })
			return isDone
		}
		disk.Faults.ExtraDelay = world.Delay{Min: 2 * time.Second, Max: 2 * time.Second}
		submit(&block.Request{Op: block.OpRead, Length: block.Size})
		c.RunFor(30 * time.Millisecond)
		disk.Faults = world.DiskFaults{}
		requests := listStream(0, block.Size+block.SectorSize, 2)
		isFirstDone, isSecondDone := submit(requests[0]), submit(requests[1])
		require(c.RunUntil(time.Second, func() bool { return *isSecondDone }) && !*isFirstDone, "the second write did not pass the first")
		disk.Faults = world.DiskFaults{PathSuffix: coldPath, SyncErrorRate: 1}
		c.cutPower(c.secondary)
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return disk.GetSyncFailureTime(coldPath) > 0 }), "the primary did not sync")
		disk.Faults = world.DiskFaults{}
		for _, host := range c.Hosts {
			host.Disk.SetBlock(coldPath, 1, nil)
		}
		require(c.RunUntil(recoveryTimeout, func() bool { return *isFirstDone }), "the first write was never answered")
		require(requests[0].Err != nil, "the first write was acknowledged without its last block")
	})
}

func TestStaleLogOfBusySoleNodeIsNoticed(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeWithoutSecondary()
		c.RunFor(settleTime)
		disk := c.Hosts[c.primary].Disk
		backup := disk.TakeSnapshot()
		for index := range int64(12) {
			requireNoError(c.writeBlocks(c.primary, coldVolume, index, 1))
			c.RunFor(200 * time.Millisecond)
		}
		c.cutPower(c.primary)
		disk.RestoreFile(backup, logPath)
		disk.RestoreFile(backup, getTwinPath(logPath))
		c.start(c.primary)
		c.start(c.secondary)
		c.requireRefusal(c.primary, "promote --force")
	})
}

// Each round resets the connection a few events after one of the secondary's log commits, the last of which precedes its start of mirroring.
func TestConnectionEndsAtEachStepOfItsStart(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.Witness.SetDown(true)
		syncCount := 0
		c.Hosts[c.secondary].Disk.OnApply = func(path string, op *store.Op) {
			if op.Kind == store.Write && path == logPath {
				syncCount++
			}
		}
		for range 300 {
			syncCount = 0
			c.Network.ResetRandomConnection()
			lastCount := 1 + c.Random.IntN(3)
			c.RunUntil(time.Second, func() bool { return syncCount >= lastCount })
			lastEvent := c.EventCount() + c.Random.Uint64N(20)
			c.RunUntil(time.Second, func() bool { return c.EventCount() >= lastEvent })
		}
		c.requireRecovery()
	})
}

func TestUnreadableSuperblockBesideStaleMirrorNeedsNoOperator(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.degrade()
		r.crash(r.primary)
		r.damageFiles(r.primary, staleFile, superblockPath+mirrorSuffix)
		r.failReads(r.primary, superblockPath, 1, time.Second)
		r.start(r.primary)
		r.RunFor(2 * time.Second)
	})
}

func TestStatusNamesEveryRefusedImageAtOnce(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		r := startCheckedRun(s, volumeNames...)
		r.cutPower(r.secondary)
		r.wipeStore(r.secondary, false)
		for _, volume := range volumeNames {
			r.replaceImage(r.secondary, volume, func(disk *world.Disk, path string) {
				snapshot := disk.TakeSnapshot()
				disk.RemoveFile(path)
				disk.RestoreFile(snapshot, path)
			})
		}
		r.start(r.secondary)
		r.RunFor(3 * time.Second)
		r.requireProblems(r.secondary, "accept-image "+getImagePath(volumeNames[0]), "accept-image "+getImagePath(volumeNames[1]))
		r.requireCorrectOutcome()
	})
}
