package simulation

import (
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

// The peer supplies the blocks, and crashes before the repair has found the sector, which a write then heals.
func TestSlowBadSectorIsReportedAfterLossOfPeer(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
		c := startScenario(s)
		c.writeColdVolume()
		c.addSlowBadSector(c.primary, false)
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpRead, Offset: (faultyBlock - 3) * block.Size, Length: 4 * block.Size}))
		c.crash(c.primary.Peer())
		c.awaitSoleServer(c.primary, 10*time.Second)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		c.RunFor(15 * time.Second)
		c.start(c.primary.Peer())
		c.awaitInSync()
		c.awaitRepairs()
		reports := c.nodes[c.primary].pair.ListDivergences()
		require(slices.ContainsFunc(reports, func(report divergence.Report) bool {
			return report.Cause == divergence.ReadError && report.FirstBlock+report.BlockCount == faultyBlock+1 && *report.DamagedNode == c.primary
		}), "got the reports %+v, expected a read error of block %d", reports, faultyBlock)
	})
}
