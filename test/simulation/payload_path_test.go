package simulation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// payloadLogSize wraps within a test, and gives each volume a share of 32 blocks.
const payloadLogSize = 4 << 20

// runPayloadScenario starts from an idle pair in which the first 64 blocks of coldVolume are allocated.
func runPayloadScenario(t *testing.T, script func(c *scenario)) {
	forEachSeed(t, scenarioSeedCount/2, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.LogSize = payloadLogSize }
		c := startScenario(s)
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 32))
		requireNoError(c.writeBlocks(c.primary, coldVolume, 32, 32))
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
		c.RunFor(time.Second)
		script(c)
	})
}

// logColdBlock writes block index of coldVolume, and returns its payload.
func (c *scenario) logColdBlock(index int64) []byte {
	requireNoError(c.writeBlocks(c.primary, coldVolume, index, 1))
	for _, id := range bothNodes {
		require(c.getPayload(id, coldVolume, index) != nil, "node %s has not logged block %d", id, index)
	}
	return c.getPayload(nodeA, coldVolume, index)
}

func (c *scenario) requireInImage(id block.NodeID, index int64, expected []byte) {
	actual := c.Hosts[id].Disk.GetDurableBlock(coldPath, index)
	require(bytes.Equal(actual, expected), "node %s has %s in block %d, expected %s",
		id, describeContent(actual), index, describeContent(expected))
}

func TestFlushNeedsDisksOnlyAfterUnloggedWrite(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		measureFlush := func() time.Duration {
			startedAt := c.Now()
			requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
			return c.Now() - startedAt
		}
		const delay = 40 * time.Millisecond
		c.delayDisk(c.secondary, delay)
		c.logColdBlock(0)
		require(measureFlush() < time.Millisecond, "a flush after a logged write has waited")
		requireNoError(c.writeBlocks(c.primary, coldVolume, 32, 32))
		c.logColdBlock(1)
		requireNoError(c.writeBlocks(c.primary, coldVolume, 32, 32))
		require(measureFlush() >= delay/2, "a flush after a large write has not waited for the peer's close entry")
		require(measureFlush() < time.Millisecond, "a second flush has waited")
		requireNoError(c.writeBlocks(c.primary, coldVolume, 32, 32))
		c.logColdBlock(2)
		require(measureFlush() < time.Millisecond, "a flush has waited, although a later record follows the close entry")

		// The small write starts before the large one is closed, and ends after that.
		c.Hosts[c.secondary].Disk.Faults.ExtraDelay = world.Delay{Min: delay, Max: delay}
		c.RunFor(time.Second)
		a, large := c.nodes[c.primary].attachments[coldVolume], &block.Request{Op: block.OpWrite, Offset: 32 * block.Size, Length: 32 * block.Size}
		a.Executor.Post(func() { c.submit(a, large, func() {}) })
		c.RunFor(delay + delay/2)
		c.logColdBlock(3)
		require(measureFlush() >= delay/2, "a flush has not waited for a close entry that follows the latest record")
	})
}

func TestIdlenessAndCleanStopLeaveCompleteImages(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		first := c.logColdBlock(0)
		c.RunFor(writeBackTime)
		second := c.logColdBlock(1)
		for _, id := range bothNodes {
			c.requireInImage(id, 0, first)
			c.stop(id)
		}
		require(c.RunUntil(recoveryTimeout, func() bool { return !c.isRunning(nodeA) && !c.isRunning(nodeB) }), "a stop hangs")
		for _, id := range bothNodes {
			c.requireInImage(id, 1, second)
		}
	})
}

// A replay would otherwise overwrite damage that the image has received since, without a report.
func TestCleanStopOfIdleSecondaryLeavesNoPayload(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		c.logColdBlock(0)
		c.stop(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return !c.isRunning(c.secondary) }), "the stop hangs")
		require(c.getPayload(c.secondary, coldVolume, 0) == nil, "the log still has the payload")
	})
}

func TestSoleNodeLogsNoPayloads(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		c.Hosts[c.secondary].Disk.HoldWrites(coldPath)
		logged := c.logColdBlock(0)
		c.cutPower(c.primary)
		c.crash(c.secondary)
		c.start(c.secondary)
		c.awaitSoleRole(c.secondary, 10*time.Second)
		c.RunFor(writeBackTime)
		c.requireInImage(c.secondary, 0, logged)
		for range 3 {
			requireNoError(c.writeBlocks(c.secondary, coldVolume, 1, 1))
			require(c.getPayload(c.secondary, coldVolume, 1) == nil, "the sole node has logged a payload")
		}
		c.requireRecovery()
	})
}

func TestDeletionErasesPayloads(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		logged := c.logColdBlock(0)
		c.crash(c.secondary) // The primary then copies the payload to the log's second file.
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.endFaults()
		c.isIdle = false
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			return p.DeleteVolume(t, coldVolume, admin.Operation{})
		}))
		for _, host := range c.Hosts {
			require(!host.Disk.ContainsBytes(metadataDirectory, logged), "node %s still has the deleted data", host.Node)
		}
		c.cutPowerOfBoth()
		delete(c.histories, coldVolume)
		c.endFaults()
	})
}

func TestFailedWriteBackLosesNoWrite(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		for _, host := range c.Hosts {
			host.Disk.Faults = world.DiskFaults{PathSuffix: coldPath, WriteErrorRate: 1}
		}
		logged := c.logColdBlock(0)
		for _, host := range c.Hosts {
			host.Disk.HoldWrites(coldPath)
		}
		c.RunFor(3 * time.Second)
		c.cutPowerOfBoth()
		c.endFaults()
		requireNoError(c.readColdBlock(0))
		c.RunFor(writeBackTime)
		for _, id := range bothNodes {
			c.requireInImage(id, 0, logged)
		}
	})
}

// The backup has a payload of a block whose image has a later write.
func TestRestoredLogDoesNotUndoLaterWrite(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		earlier := c.logColdBlock(0)
		disk := c.Hosts[c.primary].Disk
		backup := disk.TakeSnapshot()
		later := c.logColdBlock(0)
		c.RunFor(3 * time.Second)
		c.cutPowerOfBoth()
		c.restoreMetadataFiles(c.primary, backup)
		c.start(c.primary)
		c.RunFor(3 * time.Second)
		c.requireInImage(c.primary, 0, later)
		c.forcePromotion(c.primary)
		c.awaitSoleRole(c.primary, 5*time.Second)
		c.RunFor(time.Second)
		c.requireInImage(c.primary, 0, later)
		require(disk.ContainsBytes(quarantineDirectory, earlier), "the payload is not in the quarantine")
		require(c.readColdBlock(0) != nil, "a block that differs from its newest payload was served")
	})
}

// One range gets writes of each path, while the log wraps, image writes are reordered, and nodes crash at any step.
func TestWriteBackKeepsOrderOfWrites(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		for _, host := range c.Hosts {
			host.Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
				if path != coldPath || op.Kind == store.Read {
					return 0
				}
				return time.Duration(c.Random.Int64N(int64(5 * time.Millisecond)))
			}
		}
		for round := range 12 {
			for range 10 + c.Random.IntN(60) {
				requireNoError(c.execute(coldVolume, c.drawOverlappingChange()))
			}
			a, request := c.nodes[c.record.Primary].attachments[coldVolume], c.drawOverlappingChange()
			a.Executor.Post(func() { c.submit(a, request, func() {}) })
			for range 2 { // The second time hits the replay.
				c.runRandomEvents(200)
				c.cutPowerOfBoth()
				c.start(nodeA)
				c.start(nodeB)
			}
			c.awaitInSync()
			c.requireReadable(coldVolume, 0, 32*block.Size)
			c.requireIdentical(coldVolume, 0, 32)
			require(len(c.runVerify().Divergences) == 0, "verify raises an alarm")
			if round%4 == 3 {
				c.recreateColdVolume()
			}
		}
	})
}

func (c *scenario) drawOverlappingChange() *block.Request {
	offset := c.Random.Int64N(4) * block.Size
	return drawElement(c.simulation, []*block.Request{
		{Op: block.OpWrite, Offset: offset, Length: block.Size},
		{Op: block.OpWrite, Offset: offset, Length: 8 * block.Size},
		{Op: block.OpWrite, Length: 32 * block.Size},
		{Op: block.OpZero, Offset: offset, Length: 2 * block.Size},
		{Op: block.OpWrite, Offset: offset + block.SectorSize, Length: block.SectorSize},
	})
}

func (c *scenario) runRandomEvents(maxCount uint64) {
	end := c.EventCount() + c.Random.Uint64N(maxCount)*c.Random.Uint64N(10)
	c.RunUntil(2*time.Second, func() bool { return c.EventCount() >= end })
}

// recreateColdVolume leaves a volume that must read as zeros after a replay.
func (c *scenario) recreateColdVolume() {
	c.primary = c.record.Primary
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
	requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
		return p.DeleteVolume(t, coldVolume, admin.Operation{})
	}))
	c.createColdVolume()
	c.cutPowerOfBoth()
	c.start(nodeA)
	c.start(nodeB)
	c.awaitInSync()
	c.requireReadable(coldVolume, 0, 32*block.Size)
}

// One guest floods a slow image, while another commits small writes. Then that image is full, and the node restarts.
func TestSlowImageDelaysNoOtherVolume(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		slowNode := drawElement(c.simulation, bothNodes)
		disk, term := c.Hosts[slowNode].Disk, c.record.Term
		disk.Faults = world.DiskFaults{PathSuffix: coldPath, WriteDelay: 20 * time.Millisecond}
		isFlooding, writeCount := true, 0
		a := c.nodes[c.primary].attachments[coldVolume]
		var flood func()
		flood = func() {
			if writeCount++; isFlooding {
				request := &block.Request{Op: block.OpWrite, Offset: c.Random.Int64N(16) * 4 * block.Size, Length: 4 * block.Size}
				c.submit(a, request, func() { a.Executor.Post(flood) })
			}
		}
		for range 8 {
			a.Executor.Post(flood)
		}
		var latencies []time.Duration
		for range 1000 {
			startedAt := c.Now()
			requireNoError(c.execute(volumeNames[0], &block.Request{Op: block.OpWrite, Length: block.Size, FUA: true}))
			latencies = append(latencies, c.Now()-startedAt)
		}
		slices.Sort(latencies)
		require(latencies[989] < diskTime, "the other guest's p99 is %v", latencies[989])
		require(writeCount > 50, "the flooding guest has finished only %d writes", writeCount)
		isFlooding = false
		c.RunFor(time.Second)
		disk.OnApply = func(path string, op *store.Op) {
			if path == coldPath && op.Kind == store.Write {
				op.Err = unix.ENOSPC
			}
		}
		c.logColdBlock(0)
		for range 600 { // The log wraps.
			requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 2))
		}
		require(c.record.Term == term, "the full image has changed the record to %+v", c.record)
		disk.OnApply = nil
		c.crashAndRestart(slowNode)
		c.awaitInSync()
		require(c.record.Primary == c.primary, "the replay has caused a failover: %+v", c.record)
		c.requireReadable(coldVolume, 0, 32*block.Size)
		c.requireRecovery()
	})
}

func TestAdoptedImageHasPayloadOfVolumeThatCatalogHasLost(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		disk := c.Hosts[c.primary].Disk
		disk.HoldWrites(coldPath)
		logged := c.logColdBlock(0)
		c.crash(c.secondary)
		c.crash(c.primary)
		disk.RemoveFile(catalogPath)
		disk.RemoveFile(getTwinPath(catalogPath))
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		requireNoError(c.adoptImage(c.primary))
		c.requireInImage(c.primary, 0, logged)
	})
}

func TestPromotionKeepsPayloadOfVolumeWithoutState(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		disk := c.Hosts[c.primary].Disk
		disk.HoldWrites(coldPath)
		logged := c.logColdBlock(0)
		c.crash(c.secondary)
		c.crash(c.primary)
		for _, path := range c.listMetadataPaths(c.primary) {
			if strings.HasPrefix(path, catalogPath) || strings.Contains(path, ".checkpoint") {
				disk.RemoveFile(path)
			}
		}
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		require(disk.ContainsBytes(quarantineDirectory, logged), "the payload is not in the quarantine")
	})
}
