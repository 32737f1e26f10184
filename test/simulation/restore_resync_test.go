package simulation

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

func (c *scenario) requireEqualColdBlock() {
	isEqual := bytes.Equal(c.Hosts[nodeA].Disk.GetCurrentBlock(coldPath, 0), c.Hosts[nodeB].Disk.GetCurrentBlock(coldPath, 0))
	require(isEqual, "the pair is in sync, and its copies of block 0 differ")
}

// No dirty set names a block whose open record a resync has settled.
func TestTargetIsRestoredToBeforeSettlementOfOpenRecord(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		source, target := c.Hosts[c.primary].Disk, c.Hosts[c.secondary].Disk
		a := c.nodes[c.primary].attachments[coldVolume]
		a.Executor.Post(func() { c.submit(a, &block.Request{Op: block.OpWrite, Length: block.Size}, func() {}) })
		isWritten := false
		source.OnApply = func(path string, op *store.Op) { isWritten = isWritten || path == coldPath && op.Kind == store.Write }
		require(c.RunUntil(time.Second, func() bool { return isWritten }), "the write has not reached the image")
		c.crash(c.primary)
		target.Faults = world.DiskFaults{PathSuffix: coldPath, WriteDelay: 100 * time.Millisecond}
		c.start(c.secondary)
		c.start(c.primary)
		require(c.RunUntil(recoveryTimeout, func() bool { return c.getStatus(c.primary).Resync.Running }), "no resync")
		c.RunFor(30 * time.Millisecond)
		c.takeSnapshot(c.secondary)
		c.waitUntil(recoveryTimeout, "exported", func() bool { return c.nodes[c.primary].attachments[coldVolume] != nil })
		requireNoError(c.readColdBlock(0))
		c.cutPower(c.secondary)
		target.Restore(*c.snapshots[c.secondary])
		target.Faults = world.DiskFaults{}
		c.start(c.secondary)
		c.awaitInSync()
		c.requireEqualColdBlock()
	})
}

// Service alone raises the position above the one that the peer knows.
func TestRestoredSourceRestartsTwiceBeforeItsTargetReturns(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const writeCount = 1000
		c.writeWithoutSecondary()
		c.createVolume("bulk", writeCount*bulkStride*block.Size)
		for index := range int64(writeCount) {
			requireNoError(c.writeBlocks(c.primary, "bulk", index*bulkStride, 1))
		}
		source, target := c.Hosts[c.primary].Disk, c.Hosts[c.secondary].Disk
		c.delayDisk(c.secondary, 20*time.Millisecond)
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "partly copied", func() bool { return len(target.ListDataBlocks(getImagePath("bulk"))) > writeCount/2 })
		c.takeSnapshot(c.primary)
		requireNoError(c.writeBlocks(c.primary, coldVolume, 5, 1))
		c.RunFor(70 * time.Millisecond)
		c.cutPower(c.primary)
		c.crash(c.secondary)
		source.Restore(*c.snapshots[c.primary])
		target.Faults = world.DiskFaults{}
		for range 2 {
			c.start(c.primary)
			if !c.RunUntil(30*time.Second, func() bool {
				return c.getStatus(c.primary).Serving && c.nodes[c.primary].attachments[coldVolume] != nil
			}) {
				return // The witness has exposed the restore.
			}
			requireNoError(c.writeBlocks(c.primary, coldVolume, 9, 1))
			c.RunFor(time.Second)
			c.crash(c.primary)
		}
		c.start(c.primary)
		c.start(c.secondary)
		if c.RunUntil(recoveryTimeout, c.isInSync) {
			require(bytes.Equal(source.GetCurrentBlock(coldPath, 5), target.GetCurrentBlock(coldPath, 5)), "the pair is in sync, and its copies of block 5 differ")
		}
	})
}

// The source has cleared its dirty set, and has not stored the next checkpoint number.
func TestTargetIsRestoredToBeforeCopyThatIsNoLongerDirty(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeWithoutSecondary()
		target, isCopied := c.Hosts[c.secondary].Disk, false
		target.Faults = world.DiskFaults{PathSuffix: coldPath, WriteDelay: 100 * time.Millisecond}
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return c.getStatus(c.primary).Resync.Running }), "no resync")
		c.RunFor(70 * time.Millisecond)
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{PathSuffix: superblockPath, WriteDelay: time.Second}
		c.takeSnapshot(c.secondary)
		target.OnApply = func(path string, op *store.Op) { isCopied = isCopied || path == coldPath && op.Kind == store.Write }
		require(c.RunUntil(time.Second, func() bool { return isCopied }), "the block was not copied")
		c.RunFor(200 * time.Millisecond)
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{}
		c.cutPower(c.secondary)
		target.Restore(*c.snapshots[c.secondary])
		target.Faults = world.DiskFaults{}
		c.start(c.secondary)
		c.awaitInSync()
		c.requireEqualColdBlock()
	})
}

// The second record would otherwise make the first one's checksum the previous one, which the image has never had.
func TestRepeatedFailedWritesLeavePreviousContentWithoutReport(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeWithoutSecondary()
		disk := c.Hosts[c.primary].Disk
		disk.Faults = imageFaults["full disk"]
		for range 2 {
			require(c.writeBlocks(c.primary, coldVolume, 77, 1) != nil, "a write to a hole of a full disk has succeeded")
		}
		requireNoError(c.executeOn(c.primary, coldVolume, &block.Request{Op: block.OpRead, Offset: 77 * block.Size, Length: block.Size}))
		c.requireRecovery()
	})
}

// The restored table accepts the old content. In most runs the secondary takes over first.
func TestRestoredPrimaryServesNoBlockBeforeItsComparison(t *testing.T) {
	forEachSeed(t, 6*scenarioSeedCount, func(s *simulation) {
		c := startScenario(s)
		const writeCount, lastIndex = 100, 99 * bulkStride
		c.isIdle = true
		c.createVolume("bulk", writeCount*bulkStride*block.Size)
		for pass := range 2 {
			if pass == 1 {
				c.RunFor(settleTime)
				c.takeSnapshot(c.primary)
			}
			for index := range int64(writeCount) {
				requireNoError(c.writeBlocks(c.primary, "bulk", index*bulkStride, 1))
			}
		}
		c.cutPower(c.primary)
		c.Hosts[c.primary].Disk.Restore(*c.snapshots[c.primary])
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{PathSuffix: getImagePath("bulk"), WriteDelay: 50 * time.Millisecond}
		c.start(c.primary)
		require(c.RunUntil(recoveryTimeout, func() bool { return c.nodes[c.record.Primary].attachments["bulk"] != nil }), "no node serves")
		requireNoError(c.executeOn(c.record.Primary, "bulk", &block.Request{Op: block.OpRead, Offset: lastIndex * block.Size, Length: block.Size}))
	})
}

// Only the excluded node's log names the block.
func TestResyncUndoesWriteThatOnlyItsTargetHasRecorded(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.RunFor(settleTime)
		c.Network.Cut()
		a := c.nodes[c.primary].attachments[coldVolume]
		a.Executor.Post(func() { c.submit(a, &block.Request{Op: block.OpWrite, Length: block.Size}, func() {}) })
		c.RunFor(commitTime)
		c.crash(c.primary)
		c.awaitSoleServer(c.secondary, recoveryTimeout)
		c.Network.Heal()
		c.start(c.primary)
		c.awaitInSync()
		c.requireEqualColdBlock()
		c.requireRecovery()
	})
}

// The target keeps its superblock, and has confirmed no copy, so only the connection's position exposes its log.
func TestLogFromBeforeLatestConnectionIsNoticed(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeWithoutSecondary()
		target := c.Hosts[c.secondary].Disk
		backup := target.TakeSnapshot()
		target.Faults = world.DiskFaults{PathSuffix: coldPath, WriteDelay: time.Minute}
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return c.getStatus(c.primary).Resync.Running }), "no resync")
		c.RunFor(100 * time.Millisecond)
		c.cutPower(c.secondary)
		for _, path := range backup.ListPaths() {
			if !strings.HasPrefix(path, superblockPath) {
				target.RestoreFile(backup, path)
			}
		}
		target.Faults = world.DiskFaults{}
		c.start(c.secondary)
		c.awaitInSync()
		resyncBytes := c.getStatus(c.primary).Resync.TotalBytes
		require(resyncBytes >= coldBlockCount*block.Size, "the resync covered only %d bytes", resyncBytes)
	})
}

// The witness exposes the former sole node. Its peer's backup lacks every write of the degraded period, and must not pass for current.
func TestBackupFromBeforeExclusionIsExposedRightAfterReadmission(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.takeSnapshot(c.primary)
		c.crash(c.secondary)
		c.takeSnapshot(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.RunFor(5 * time.Second)
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return !c.record.Degraded }), "node %s is not readmitted", c.secondary)
		for _, id := range bothNodes {
			c.cutPower(id)
			c.Hosts[id].Disk.Restore(*c.snapshots[id])
		}
		c.start(nodeA)
		c.start(nodeB)
		isServing := func() bool { return c.getStatus(nodeA).Serving || c.getStatus(nodeB).Serving }
		require(!c.RunUntil(3*membership.WitnessLeaseDuration, isServing), "the pair serves from the backups")
		c.requireProblems(c.secondary, "rolled back")
	})
}

// The primary has never served alone, and its log has the checksum of the write that only the secondary's image holds.
func TestRolledBackSecondarySuppliesWriteThatPrimaryLost(t *testing.T) {
	for name, readsDuringResync := range map[string]bool{"resync": false, "read during the resync": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.createColdVolume()
				backup := c.Hosts[c.secondary].Disk.TakeSnapshot()
				requireNoError(c.writeBlocks(c.primary, coldVolume, 1, 1))
				c.RunFor(3 * time.Second) // A checkpoint exposes the backup.
				requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
				c.RunFor(commitTime)
				c.crash(c.secondary)
				c.Hosts[c.primary].PowerOff()
				c.Hosts[c.primary].Disk.SetBlock(coldPath, 0, nil)
				c.restoreMetadataFiles(c.secondary, backup)
				c.start(nodeA)
				c.start(nodeB)
				if readsDuringResync {
					isExported := func() bool { return c.nodes[c.primary].attachments[coldVolume] != nil }
					require(c.RunUntil(3*membership.WitnessLeaseDuration, isExported), "node %s does not serve", c.primary)
					_ = c.readColdBlock(0) // A rolled-back node is no source until its resync has ended.
				}
				c.awaitInSync()
				requireNoError(c.readColdBlock(0))
				c.requireRecovery(divergence.ChecksumMismatch, divergence.NoGoodCopy)
			})
		})
	}
}
