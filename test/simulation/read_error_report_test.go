package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

func TestDamageBesideUnreadableCopyIsReported(t *testing.T) {
	runForEachRole(t, func(c *scenario, damagedNode block.NodeID) {
		c.writeColdVolume()
		c.Hosts[damagedNode].Disk.DamageBlock(coldPath, faultyBlock)
		failReadsOfFaultyBlock(c.Hosts[damagedNode.Peer()].Disk)
		reports := c.runVerify().Divergences
		require(hasUnrepairedReport(reports, damagedNode, divergence.ChecksumMismatch) && hasUnrepairedReport(reports, damagedNode.Peer(), divergence.ReadError),
			"`verify run` reports %+v", reports)
		c.Hosts[damagedNode.Peer()].Disk.OnApply = nil
		c.awaitRepairs()
	})
}

// The stored reports merge, so their number stays the same.
func TestEachBadSectorRaisesCounters(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.writeColdVolume()
		for _, index := range []int64{faultyBlock, faultyBlock + 1, faultyBlock} {
			before := c.getStatus(faultyNode).Counters
			c.Hosts[faultyNode].Disk.MarkUnreadable(coldPath, index)
			c.runVerify()
			c.RunFor(time.Second)
			after := c.getStatus(faultyNode).Counters
			require(after.DiskErrors > before.DiskErrors && after.DivergenceReports > before.DivergenceReports, "block %d has changed the counters from %+v to %+v", index, before, after)
		}
		before := c.getStatus(faultyNode).Counters
		c.runVerify()
		require(c.getStatus(faultyNode).Counters == before, "a scan of good copies has changed the counters")
	})
}
