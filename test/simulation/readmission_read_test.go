package simulation

import (
	"bytes"
	"errors"
	"testing"

	"twindisk/internal/base/block"
)

// A write fails on a sole node's full disk between the end of a resync and the readmission, and reaches only the peer.
func TestReadSucceedsAfterFailedWritesBeforeReadmission(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.excludeSecondary()
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.Witness.SetDown(true)
		c.start(c.secondary)
		isResyncRunning := func() bool { return c.getStatus(c.primary).Resync.Running }
		require(c.RunUntil(recoveryTimeout, isResyncRunning), "the resync has not started")
		require(c.RunUntil(recoveryTimeout, func() bool { return !isResyncRunning() }), "the resync has not ended")
		disk := c.Hosts[c.primary].Disk
		disk.Faults = imageFaults["full disk"]
		for _, blockCount := range []int64{largeAreaBlocks, 1} {
			err := c.writeBlocks(c.primary, coldVolume, 0, blockCount)
			require(errors.Is(err, block.ErrNoSpace), "a write of %d blocks ended with %v", blockCount, err)
		}
		require(c.record.Degraded, "the peer was readmitted before the read")
		requireNoError(c.readColdBlock(0))
		peerContent := c.Hosts[c.secondary].Disk.GetCurrentBlock(coldPath, 0)
		require(bytes.Equal(peerContent, disk.GetCurrentBlock(coldPath, 0)), "the peer lacks the version that the read has returned")
		c.requireRecovery()
	})
}
