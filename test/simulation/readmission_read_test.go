package simulation

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
)

// Writes fail on a sole node's full disk between the last comparison of a resync and the readmission. One leaves a payload, and a later one reaches only the peer.
// The read gives the peer that payload, and cannot store its checksum on the primary.
func TestReadSucceedsAfterFailedWritesBeforeReadmission(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.enablePayloads()
		c.createColdVolume()
		c.excludeSecondary()
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		isSyncing := false
		c.Hosts[c.secondary].Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			if path != getImagePath(volumeNames[0]) || op.Kind != store.Sync || !c.getStatus(c.primary).Resync.Running {
				return 0
			}
			isSyncing = true
			return 200 * time.Millisecond
		}
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return isSyncing }), "the resync has not reached its last checkpoint")
		c.Witness.SetDown(true)
		c.Hosts[c.primary].Disk.Faults = imageFaults["full disk"]
		requireFailedWrite := func(blockCount int64) {
			err := c.writeBlocks(c.primary, coldVolume, 0, blockCount)
			require(errors.Is(err, block.ErrNoSpace), "a write of %d blocks ended with %v", blockCount, err)
		}
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		requireFailedWrite(largeAreaBlocks)
		payload := make([]byte, block.Size)
		fillStamp(payload, c.lastStamp)
		require(c.RunUntil(recoveryTimeout, func() bool { return !c.getStatus(c.primary).Resync.Running }), "the resync has not ended")
		requireFailedWrite(1)
		require(c.record.Degraded, "the peer was readmitted before the read")
		requireNoError(c.readColdBlock(0))
		require(bytes.Equal(c.Hosts[c.secondary].Disk.GetCurrentBlock(coldPath, 0), payload), "the peer lacks the version that the read has returned")
		c.requireRecovery()
	})
}
