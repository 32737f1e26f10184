package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

func TestSlowBadSectorUnderPartialWriteIsReported(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
		c := startScenario(s)
		c.writeColdVolume()
		c.addSlowBadSector(c.primary, false)
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpWrite, Offset: faultyBlock * block.Size, Length: block.SectorSize}))
		c.awaitInSync()
		c.awaitRepairs()
		reports := c.nodes[c.primary].pair.ListDivergences()
		require(len(reports) == 1 && reports[0].Cause == divergence.ReadError && reports[0].FirstBlock == faultyBlock && *reports[0].DamagedNode == c.primary,
			"got the reports %+v, expected a read error of block %d", reports, faultyBlock)
	})
}
