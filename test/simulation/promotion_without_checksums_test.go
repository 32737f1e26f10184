package simulation

import (
	"testing"
	"time"

	"twindisk/internal/mirror/divergence"
)

// All log files of a sole node lose the record of a write, which held the block's only checksum. Damage to that block then equals a write.
func TestPromotionServesNoBlockWhoseChecksumIsLost(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.excludeSecondary()
		disk := c.Hosts[c.primary].Disk
		backup := disk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, loggedBlockCount))
		c.RunFor(2 * settleTime)
		c.cutPower(c.primary)
		disk.RestoreFile(backup, logPath)
		disk.RestoreFile(backup, getTwinPath(logPath))
		written := disk.GetDurableBlock(coldPath, 0)
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		c.RunFor(time.Second)
		require(c.readColdBlock(0) != nil, "a block without a checksum was served")
		c.requireReport(divergence.NoGoodCopy)
		c.requireFirstBlock(written)
	})
}
