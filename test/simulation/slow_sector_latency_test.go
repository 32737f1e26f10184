package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

const (
	// The first slowSectorCount blocks are bad, and healthyBlock is in their chunk.
	slowSectorCount, healthyBlock = 8, 31
	// maxGuestLatency covers one slow read and a failover.
	maxGuestLatency = 2 * errorRecoveryTime
)

// addSlowBadSectors makes each read that covers one of them fail after delay, until that sector is written.
func addSlowBadSectors(disk *world.Disk, delay time.Duration) {
	for index := range int64(slowSectorCount) {
		disk.MarkUnreadable(coldPath, index)
	}
	disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		for index := op.Offset / block.Size; path == coldPath && op.Kind == store.Read && index*block.Size < op.Offset+int64(len(op.Data)); index++ {
			if disk.IsUnreadable(coldPath, index) {
				return delay
			}
		}
		return 0
	}
}

func (c *scenario) writeFirstChunk() {
	c.createColdVolume()
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, healthyBlock+1))
	c.RunFor(settleDuration)
}

// requireBoundedLatency writes healthyBlock until isFinished returns true. A write may fail during a failover.
func (c *scenario) requireBoundedLatency(isFinished func() bool) {
	for deadline := c.Now() + 10*time.Minute; !isFinished(); c.RunFor(200 * time.Millisecond) {
		require(c.Now() < deadline, "the scan has not finished")
		if id, startedAt := c.record.Primary, c.Now(); c.getStatus(id).Serving {
			_ = c.writeBlocks(id, coldVolume, healthyBlock, 1)
			require(c.Now()-startedAt < maxGuestLatency, "a write has waited for %v", c.Now()-startedAt)
		}
	}
}

func TestSlowSectorsDoNotStallGuestDuringVerify(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, 4 * time.Second, errorRecoveryTime} {
		t.Run(delay.String(), func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				c.writeFirstChunk()
				disk := c.Hosts[faultyNode].Disk
				addSlowBadSectors(disk, delay)
				c.requireBoundedLatency(func() bool { return !disk.IsUnreadable(coldPath, slowSectorCount-1) })
				c.awaitInSync()
				c.awaitRepairs()
				for _, report := range c.reports {
					require(report.Volume != coldVolume || report.Cause == divergence.ReadError && report.FirstBlock+report.BlockCount <= slowSectorCount, "false report %+v", report)
				}
			})
		})
	}
}

func TestSlowSectorsDoNotStallGuestDuringRebuild(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeFirstChunk()
		c.stopAndWait(c.secondary)
		c.awaitSoleRole(c.primary, 5*time.Second)
		c.Hosts[c.secondary].Disk.Wipe()
		disk := c.Hosts[c.primary].Disk
		addSlowBadSectors(disk, errorRecoveryTime)
		c.start(c.secondary)
		c.requireBoundedLatency(c.isInSync)
		c.requireIdentical(coldVolume, slowSectorCount, coldBlockCount-slowSectorCount)
		requireNoError(c.writeBlocks(c.record.Primary, coldVolume, 0, slowSectorCount))
		c.waitUntil(10*time.Minute, "checked", c.isChecked)
		c.awaitRepairs()
	})
}
