package simulation

import (
	"testing"
	"time"

	"twindisk/test/simulation/world"
)

// A sole node loses power after unflushed writes, and returns as a file-by-file copy. Its image is unreadable until the
// forced promotion has ended. The writes must then be readable, and reach the peer.
func TestWritesOfSoleNodeOutlastPromotionOnUnreadableImage(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeAloneBeforeFaults(world.DiskFaults{})
		c.isIdle = true
		c.cutPower(c.primary)
		disk := c.Hosts[c.primary].Disk
		disk.Faults = world.DiskFaults{PathSuffix: coldPath, ReadErrorRate: 1}
		c.restoreAsCopy(c.primary, disk.TakeSnapshot())
		c.requireRefusal(c.primary, "copied")
		c.forcePromotion(c.primary)
		c.RunFor(time.Second)
		disk.Faults = world.DiskFaults{}
		c.requireColdWriteReadable()
		c.requireColdWriteInImage()

		c.start(c.secondary)
		c.awaitComparison(c.secondary)
		c.discardLocalWrites(c.secondary)
		c.awaitInSync()
		c.awaitResolvedReports()
		c.requireIdentical(coldVolume, 0, loggedBlockCount)
	})
}
