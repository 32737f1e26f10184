package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/mirror/divergence"
)

// All log files of a sole node lose the record of a write, which held the block's only checksum. Damage to that block then equals a write.
func TestPromotionReportsBlocksWhoseChecksumsAreLost(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.excludeSecondary()
		disk := c.Hosts[c.primary].Disk
		backup := disk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, loggedBlockCount))
		c.RunFor(2 * settleTime)
		c.cutPower(c.primary)
		for _, path := range c.listMetadataPaths(c.primary) {
			if isLog(path) || strings.HasPrefix(path, groupLogPath) {
				disk.RestoreFile(backup, path)
			}
		}
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		c.RunFor(time.Second)
		require(slices.ContainsFunc(c.nodes[c.primary].pair.ListDivergences(), func(report divergence.Report) bool {
			return report.Volume == coldVolume && report.FirstBlock == 0 && report.Cause == divergence.Unverified && !report.Repaired
		}), "no report names the blocks that are served without a checksum")
	})
}
