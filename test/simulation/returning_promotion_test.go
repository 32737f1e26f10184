package simulation

import (
	"bytes"
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// An emptied witness lets the later promotion have the lower term. The earlier one's disk must not stop the pair.
func TestDiskOfEarlierPromotionNeverServesAfterReadmissionOfItsSuccessor(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const repetitionCount = 4
		c.mayRepeatTerms = true
		c.promoteExcludedNode()
		for range repetitionCount {
			c.cutPower(c.secondary)
			c.Witness.Wipe()
			c.promoteSecondary()
		}
		requireNoError(c.writeBlocks(c.secondary, volumeNames[0], 0, 1))
		c.stopAndWait(c.secondary)
		c.cutPower(c.secondary)
		c.takeSnapshot(c.secondary)
		earlierTerm := c.record.Term

		c.Witness.Wipe()
		c.Network.Heal()
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		c.Hosts[c.secondary].Disk.Wipe()
		c.start(c.secondary)
		c.awaitInSync()
		require(c.getStatus(c.primary).Term < earlierTerm, "the later promotion has the higher term")
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		disk, path := c.Hosts[c.primary].Disk, getImagePath(volumeNames[0])
		expected := bytes.Clone(disk.GetCurrentBlock(path, 0))

		c.cutPower(c.secondary)
		c.RunFor(3 * time.Second)
		c.Hosts[c.secondary].Disk.Restore(*c.snapshots[c.secondary])
		c.start(c.secondary)
		isServing := func() bool { return c.getStatus(c.secondary).Serving }
		require(!c.RunUntil(30*time.Second, isServing), "the disk of the earlier promotion serves")
		require(bytes.Equal(disk.GetCurrentBlock(path, 0), expected), "the later write is lost without a command")
		require(c.getStatus(c.primary).Serving, "the disk of the earlier promotion has stopped the primary")

		c.discardLocalWrites(c.secondary)
		c.awaitInSync()
		require(bytes.Equal(disk.GetCurrentBlock(path, 0), expected), "the rejoin has replaced the later write")
		c.requireIdentical(volumeNames[0], 0, 1)
		c.requireReadable(volumeNames[0], 0, block.Size)
	})
}
