package simulation

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

// One node's disk cannot list the extents of the first volume.
func TestVerifyContinuesAfterFailingVolume(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.createVolume("cold", 1<<20)
		requireNoError(c.writeBlocks(c.primary, "cold", 7, 2))
		disk := c.Hosts[block.NodeID(c.Random.IntN(2))].Disk
		previousOnApply := disk.OnApply
		disk.OnApply = func(path string, op *store.Op) {
			if op.Kind == store.ListExtents && path == getImagePath("vm00") {
				op.Err = unix.EIO
			} else if previousOnApply != nil {
				previousOnApply(path, op)
			}
		}
		isRepaired := func(reports []divergence.Report, index int64) bool {
			return slices.ContainsFunc(reports, func(report divergence.Report) bool {
				return report.Volume == "cold" && report.FirstBlock == index && report.Repaired
			})
		}
		period := time.Duration(c.getStatus(c.primary).Verify.PeriodSeconds * float64(time.Second))
		c.RunFor(period)
		disk.DamageBlock(getImagePath("cold"), 7)
		c.RunFor(period)
		require(isRepaired(c.reports, 7), "continuous verify did not reach the second volume within a period: %+v", c.reports)
		for _, node := range []block.NodeID{c.primary, c.secondary} {
			status := c.getStatus(node)
			require(len(status.Verify.Unverifiable) == 1 && status.Verify.Unverifiable[0].Volume == "vm00" && len(status.Warnings) > 0,
				"the status of node %s does not list the unverifiable volume: %+v", node, status)
		}

		disk.DamageBlock(getImagePath("cold"), 8)
		reports := c.runVerify().Divergences
		require(slices.ContainsFunc(reports, func(report divergence.Report) bool { return report.Cause == divergence.Unverifiable }), "`verify run` reports only %+v", reports)
		require(isRepaired(c.reports, 8), "`verify run` did not reach the second volume: %+v", reports)

		disk.OnApply = previousOnApply
		c.waitUntil(time.Minute, "verifiable", func() bool { return c.getStatus(c.secondary).UnrepairedDivergences == 0 })
	})
}
