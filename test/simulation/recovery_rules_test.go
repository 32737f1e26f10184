package simulation

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// Each test here stages the one situation in which a rule of replication or recovery matters.

// coldVolume has no guest, so only the test writes it.
const coldVolume, coldBlockCount = "cold", 256

var coldPath = getImagePath(coldVolume)

func (c *scenario) createColdVolume() {
	c.isIdle = true
	c.createVolume(coldVolume, coldBlockCount*block.Size)
}

func (c *scenario) readColdBlock(index int64) error {
	return c.execute(coldVolume, &block.Request{Op: block.OpRead, Offset: index * block.Size, Length: block.Size})
}

// writeWithoutSecondary gives only the primary a write to block 0 of coldVolume.
func (c *scenario) writeWithoutSecondary() {
	c.createColdVolume()
	c.crash(c.secondary)
	c.awaitSoleServer(c.primary, 2*time.Second)
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
	c.RunFor(commitTime)
}

func (c *scenario) delayDisk(id block.NodeID, delay time.Duration) {
	c.Hosts[id].Disk.Faults.ExtraDelay = world.Delay{Min: delay / 2, Max: delay}
}

func TestWriteFollowsSyncOfEarlierFlushOnBothNodes(t *testing.T) {
	runForEachRole(t, func(c *scenario, slowNode block.NodeID) {
		c.createColdVolume()
		epochs, writeCount := []uint64{1, 2, 3, 4, 5, 6}, 0
		c.delayDisk(slowNode, 20*time.Millisecond)
		for _, writer := range c.Hosts {
			writer.Disk.OnApply = func(path string, op *store.Op) {
				if path != coldPath || op.Kind != store.Write {
					return
				}
				writeCount++
				for _, host := range c.Hosts {
					index := op.Offset / block.Size
					isSynced := index == 0 || binary.LittleEndian.Uint64(host.Disk.GetDurableBlock(coldPath, index-1)) == epochs[index-1]
					require(isSynced, "node %s writes epoch %d before node %s has synced the previous one", writer.Node, epochs[index], host.Node)
				}
			}
		}
		a := c.nodes[c.primary].attachments[coldVolume]
		a.Executor.Post(func() { submitEpochs(a.Device, epochs) })
		require(c.RunUntil(recoveryTimeout, func() bool { return writeCount == 2*len(epochs) }), "the writes stalled")
	})
}

func TestManyWritesWithoutFlushCauseCheckpoints(t *testing.T) {
	const writeCount, maxRecordCount = 10_000, 4096
	forEachSeed(t, 2, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		c.createVolume(coldVolume, writeCount*block.Size)
		a, disk := c.nodes[c.primary].attachments[coldVolume], c.Hosts[c.secondary].Disk
		a.Executor.Post(func() { submitEpochs(a.Device, slices.Repeat([]uint64{1}, writeCount)) })
		require(c.RunUntil(recoveryTimeout, func() bool { return disk.GetCurrentBlock(coldPath, writeCount-1)[0] != 0 }), "the writes stalled")
		c.crash(nodeA)
		c.crash(nodeB)
		c.endFaults()
		resync := c.getStatus(c.record.Primary).Resync
		require(resync.TotalBytes < 3*maxRecordCount/2*block.Size, "the records left %d bytes to compare", resync.TotalBytes)
	})
}

func TestCorruptedPayloadIsNeverWritten(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.Network.BitFlipRate = 0.05
		for range 30 {
			requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 16)) // Each acknowledgement checks both disks.
			c.waitUntil(recoveryTimeout, "in sync", c.isInSync)
		}
		c.requireRecovery()
	})
}

// A checkpoint that passed the write would make it required, so the copy that it never reached would be reported as damaged.
func TestCheckpointWaitsForWriteInFlight(t *testing.T) {
	runForEachRole(t, func(c *scenario, slowNode block.NodeID) {
		c.holdWriteDuringCheckpoint(slowNode)
		c.cutPowerOfBoth()
		c.requireRecovery(divergence.Unverified) // The power loss may tear both copies.
	})
}

func TestWriteInFlightDuringCheckpointIsNotRequired(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.holdWriteDuringCheckpoint(c.primary)
		c.cutPowerOfBoth()
		c.Hosts[c.primary].Disk.SetBlock(coldPath, 0, nil)
		c.Hosts[c.secondary].Disk.DamageBlock(coldPath, 0)
		c.endFaults()
		requireNoError(c.readColdBlock(0))
	})
}

// holdWriteDuringCheckpoint keeps a write to block 0 of coldVolume from slowNode's image until a checkpoint is overdue.
func (c *scenario) holdWriteDuringCheckpoint(slowNode block.NodeID) {
	c.createColdVolume()
	// This write makes a checkpoint due. It is durable, so that the power loss cannot tear it.
	requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpWrite, Offset: block.Size, Length: block.Size, FUA: true}))
	a, disk := c.nodes[c.primary].attachments[coldVolume], c.Hosts[slowNode].Disk
	disk.Faults = world.DiskFaults{PathSuffix: coldPath, WriteDelay: time.Minute}
	a.Executor.Post(func() { c.submit(a, &block.Request{Op: block.OpWrite, Length: block.Size}, func() {}) })
	c.RunFor(diskTime)
	disk.Faults = world.DiskFaults{}
	c.RunFor(4500 * time.Millisecond)
}

func TestReadDuringResyncReturnsWriteThatPrimaryLost(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const writeCount, lastIndex = 100, 99 * bulkStride
		c.isIdle = true
		c.createVolume("bulk", writeCount*bulkStride*block.Size)
		for index := range int64(writeCount) {
			requireNoError(c.writeBlocks(c.primary, "bulk", index*bulkStride, 1))
		}
		c.cutPower(c.primary)
		c.Hosts[c.primary].Disk.SetBlock(getImagePath("bulk"), lastIndex, nil)
		c.delayDisk(c.secondary, 50*time.Millisecond)
		c.start(c.primary)
		require(c.RunUntil(recoveryTimeout, func() bool { return c.nodes[c.primary].attachments["bulk"] != nil }), "the primary does not serve")
		requireNoError(c.executeOn(c.primary, "bulk", &block.Request{Op: block.OpRead, Offset: lastIndex * block.Size, Length: block.Size}))
	})
}

func TestBlockWithoutGoodCopyFailsOnBothNodes(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeWithoutSecondary()
		c.Hosts[c.primary].Disk.DamageBlock(coldPath, 0)
		c.endFaults()
		require(c.readColdBlock(0) != nil, "the damaged block was served")
		c.crash(c.primary)
		c.awaitSoleServer(c.secondary, 5*time.Second)
		require(c.readColdBlock(0) != nil, "the old block was served")
	})
}

func TestPeerIsListedOnlyOnceEveryBlockIsCopied(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeWithoutSecondary()
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{PathSuffix: coldPath, ReadErrorRate: 1}
		c.start(c.secondary)
		c.RunFor(3 * time.Second)
		require(c.getStatus(c.primary).PeerConnected && c.record.Degraded, "the record is %+v, although the peer lacks a write", c.record)
		c.endFaults()
		c.requireIdentical(coldVolume, 0, 1)
	})
}

// Without checkpoints, the records of a long resync would fill the memory and every snapshot.
func TestResyncWithoutPermissionToServeKeepsItsProgress(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const writeCount = 1000
		c.writeWithoutSecondary()
		c.createVolume("bulk", writeCount*bulkStride*block.Size)
		for index := range int64(writeCount) {
			requireNoError(c.writeBlocks(c.primary, "bulk", index*bulkStride, 1))
		}
		c.stopWitness()
		c.RunFor(12 * time.Second)
		c.delayDisk(c.secondary, 200*time.Millisecond)
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "mostly resynced", func() bool {
			return len(c.Hosts[c.secondary].Disk.ListDataBlocks(getImagePath("bulk"))) > writeCount*9/10
		})
		require(!c.getStatus(c.primary).Serving, "the primary serves without the witness")
		c.crash(c.secondary)
		c.RunFor(2 * time.Second)
		dirtyBytes := c.getStatus(c.primary).DirtyBytes
		require(dirtyBytes < writeCount*block.Size*3/4, "%d bytes are still dirty", dirtyBytes)
	})
}

func TestNodeWithBlankImageServesNoBlockWithoutItsPeer(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		c.createColdVolume()
		for index := range int64(8) {
			requireNoError(c.writeBlocks(c.primary, coldVolume, index, 1))
		}
		c.RunFor(settleDuration)
		c.crash(nodeA)
		c.crash(nodeB)
		c.Hosts[survivor].Disk.ZeroFile(coldPath)
		c.start(survivor)
		c.awaitSoleServer(survivor, 10*time.Second)
		require(c.readColdBlock(0) != nil, "a block of the blank image was served")
		c.endFaults()
		requireNoError(c.readColdBlock(0))
	})
}

// Only the witness knows of the rollback: the excluded peer has no later position.
func TestRolledBackSoleNodeIsNoSourceForItsPeer(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeWithoutSecondary()
		c.takeSnapshot(c.primary)
		requireNoError(c.writeBlocks(c.primary, coldVolume, 1, 1))
		c.RunFor(8 * time.Second)
		c.cutPower(c.primary)
		c.Hosts[c.primary].Disk.Restore(*c.snapshots[c.primary])
		c.start(c.primary)
		c.RunFor(time.Second)
		c.start(c.secondary)
		c.requireRefusal(c.primary, "promote --force")
	})
}

// The promoted node lacks writes that a checkpoint had covered, so no block set of its peer lists them.
func TestDivergedNodeReportsWritesThatPromotedBackupLacks(t *testing.T) {
	runForEachRole(t, func(c *scenario, forced block.NodeID) {
		c.createColdVolume()
		c.takeSnapshot(forced)
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		c.stopWitness()
		c.RunFor(10 * time.Second)
		c.crash(forced.Peer())
		c.cutPower(forced)
		c.Hosts[forced].Disk.Restore(*c.snapshots[forced])
		c.Witness.SetDown(false)
		c.start(forced)
		c.RunFor(time.Second)
		c.forcePromotion(forced)
		c.awaitSoleServer(forced, 2*time.Second)
		c.start(forced.Peer())
		c.RunFor(5 * time.Second)
		isReported := slices.ContainsFunc(c.reports, func(report divergence.Report) bool {
			return report.Volume == coldVolume && report.FirstBlock == 0 && report.Cause == divergence.ForcedPromotion
		})
		require(isReported, "the write is not among the reports %+v", c.reports)
		c.discardLocalWrites(forced.Peer())
		c.awaitInSync()
		c.requireIdentical(coldVolume, 0, 1)
	})
}

func TestNodeWithFailedDiskRejoinsAfterResize(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.Hosts[c.secondary].Disk.Faults = world.DiskFaults{PathSuffix: coldPath, WriteErrorRate: 1}
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			return p.ResizeVolume(t, coldVolume, 2*coldBlockCount*block.Size, admin.Operation{})
		}))
		c.endFaults()
		c.requireIdentical(coldVolume, 0, 1)
	})
}

func TestCrashAfterRepairKeepsItsReport(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		c.RunFor(settleDuration)
		disk, isRepaired := c.Hosts[c.secondary].Disk, false
		disk.DamageBlock(coldPath, 0)
		disk.OnApply = func(path string, op *store.Op) { isRepaired = isRepaired || path == coldPath && op.Kind == store.Write }
		require(c.RunUntil(recoveryTimeout, func() bool { return isRepaired }), "verify did not repair the block")
		c.crashAndRestart(c.primary)
		c.endFaults()
		require(len(c.nodes[c.primary].pair.ListDivergences()) > 0, "the report was lost")
	})
}

func TestAdoptedVolumeIsNotComparedAgainAfterCrash(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.isIdle = true
		for _, host := range c.Hosts {
			host.Disk.SetBlock(coldPath, coldBlockCount-1, []byte{1})
		}
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			return p.CreateVolume(t, admin.VolumeSpec{Name: coldVolume, Provisioning: admin.Adopted, Paths: [2]string{coldPath, coldPath}}, admin.Operation{})
		}))
		c.crashAndRestart(faultyNode)
		c.endFaults()
		resyncBytes := c.getStatus(c.record.Primary).Resync.TotalBytes
		require(resyncBytes < coldBlockCount*block.Size, "the resync covered %d bytes", resyncBytes)
	})
}
