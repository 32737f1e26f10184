package simulation

import (
	"errors"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// After the holder's readmission, only the secondary's state shows that it lacks an acknowledged write.
func TestFlushFailsOnReadmittedHolderOfUnreadableWrite(t *testing.T) {
	runForEachRole(t, func(c *scenario, loser block.NodeID) {
		holder, disk := loser.Peer(), c.Hosts[loser].Disk
		c.writeColdVolume()
		oldContent := disk.GetCurrentBlock(coldPath, faultyBlock)
		c.Witness.SetDown(true)
		c.RunFor(300 * time.Millisecond)
		failReadsOfFaultyBlock(c.Hosts[holder].Disk)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		disk.Faults = world.DiskFaults{PathSuffix: coldPath, SyncErrorRate: 1}
		c.waitUntil(recoveryTimeout, "a failed sync", func() bool { return disk.GetSyncFailureTime(coldPath) > 0 })
		disk.Faults = world.DiskFaults{}
		disk.SetBlock(coldPath, faultyBlock, oldContent)
		c.RunFor(5 * time.Second)
		c.Witness.SetDown(false)
		c.awaitInSync()
		c.stopAndWait(holder)
		c.awaitSoleRole(loser, recoveryTimeout)
		c.start(holder)
		c.awaitInSync()
		requireNoError(c.executeSwitchover(loser))
		c.awaitInSync()
		err := c.executeOn(holder, coldVolume, &block.Request{Op: block.OpFlush})
		require(errors.Is(err, block.ErrIO), "a flush ended with %v, although node %s lacks an acknowledged write", err, loser)
		c.Hosts[holder].Disk.OnApply = nil
		requireNoError(c.executeOn(holder, coldVolume, &block.Request{Op: block.OpFlush}))
		c.requireIdentical(coldVolume, faultyBlock, 1)
	})
}
