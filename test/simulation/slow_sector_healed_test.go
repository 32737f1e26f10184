package simulation

import (
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

// The write heals the sector before the repair that the read has started reaches it.
func TestSlowBadSectorUnderReadOfTwoBlocksIsReported(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
		c := startScenario(s)
		c.writeColdVolume()
		c.addSlowBadSector(c.primary, false)
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpRead, Offset: (faultyBlock - 1) * block.Size, Length: 2 * block.Size}))
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock-1, 2))
		c.awaitInSync()
		c.RunFor(settleDuration)
		c.awaitRepairs()
		reports := c.nodes[c.primary].pair.ListDivergences()
		require(slices.ContainsFunc(reports, func(report divergence.Report) bool {
			return report.Cause == divergence.ReadError && report.FirstBlock+report.BlockCount == faultyBlock+1 && *report.DamagedNode == c.primary
		}), "got the reports %+v, expected a read error of block %d", reports, faultyBlock)
	})
}
