package simulation

import (
	"bytes"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// The link ends while the job lists the holes, between its examination and its plan. The peer's blocks are blank under
// an open record, so no fetch for the quarantine notices that.
func TestInterruptedResyncReportsNoMissedWrite(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		const index = 10
		c.isIdle = true
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpZero, Offset: index * block.Size, Length: 2 * block.Size}))
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		requireNoError(c.writeBlocks(c.primary, coldVolume, index, 1))
		zeroing := &block.Request{Op: block.OpZero, KeepAllocated: true, Offset: (index + 1) * block.Size, Length: block.Size}
		requireNoError(c.execute(coldVolume, zeroing))
		disk, isExamined := c.Hosts[c.primary].Disk, false
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			isExamined = isExamined || path == coldPath && op.Kind == store.Read && op.Offset == index*block.Size
			if path != coldPath || op.Kind != store.ListExtents || !isExamined {
				return 0
			}
			disk.GetExtraDelay = nil
			c.After(0, func() { c.crashAndRestart(c.secondary) })
			return 20 * time.Millisecond
		}
		c.start(c.secondary)
		c.awaitInSync()
		c.RunFor(time.Second)
		reports := c.listReports()
		require(disk.GetExtraDelay == nil && len(reports) == 0, "no hole was listed, or the reports are %+v", reports)
	})
}

// A resync's copy reaches the image and fails, so the image no longer has the payload that the log keeps.
func TestCleanStopAfterFailedCopyCausesNoReport(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		c.isIdle = true
		c.logColdBlock(3)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		requireNoError(c.writeBlocks(c.primary, coldVolume, 3, 1))
		later, hasFailed := c.Hosts[c.primary].Disk.GetDurableBlock(coldPath, 3), false
		disk := c.Hosts[c.secondary].Disk
		disk.OnApply = func(path string, op *store.Op) {
			if path == coldPath && op.Kind == store.Write && bytes.Equal(op.Data, later) {
				op.Err, hasFailed = unix.EIO, true
			}
		}
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return hasFailed }), "the block was not copied")
		c.stopCleanly(c.secondary)
		disk.OnApply = nil
		c.requireRecovery()
	})
}

// The start cannot create the missing image.
func TestImageIsCreatedOnceFullDiskHasSpace(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		disk := c.Hosts[faultyNode].Disk
		c.crash(faultyNode)
		disk.RemoveFile(getImagePath(failedVolume))
		disk.Faults = world.DiskFaults{PathSuffix: getImagePath(failedVolume), IsFull: true}
		c.start(faultyNode)
		c.RunFor(5 * time.Second)
		c.heal(faultyNode)
		c.waitUntil(recoveryTimeout, "opened", func() bool { return !containsPhrase(c.getStatus(faultyNode).Problems, "is offline") })
		c.requireRecovery(divergence.ChecksumMismatch, divergence.SizeMismatch)
	})
}
