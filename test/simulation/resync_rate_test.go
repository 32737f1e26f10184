package simulation

import (
	"math"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/pair"
)

func (s *simulation) setMinRate(id block.NodeID, rate int64) error {
	return s.runCommand(id, func(_ *task.Task, p *pair.Pair) error { return p.SetResyncMinRate(rate) })
}

// The volume is mostly holes, and the target's disk is so slow that the rebuild would yield to the guests.
func TestRebuildKeepsMinRateAndEstimatesItsEnd(t *testing.T) {
	const minRate = 5 << 20
	forEachSeed(t, 2, func(s *simulation) {
		c := startScenario(s)
		c.excludeSecondary()
		c.createVolume(returningName, 64<<30)
		c.fillReturningVolume()
		c.isIdle = false
		c.delayDisk(c.secondary, 20*time.Millisecond)
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "copying", func() bool { return c.getStatus(c.primary).Resync.CopiedBytes > 0 })
		requireErrorText(c.setMinRate(c.secondary, 1000), "at least 1MiB")
		requireNoError(c.setMinRate(c.secondary, minRate))

		c.RunFor(2 * time.Second)
		status, estimatedAt := c.getStatus(c.primary), c.Now()
		require(status.Resync.MinRate == minRate, "the primary has the minimum rate %d", status.Resync.MinRate)
		c.waitUntil(recoveryTimeout, "copied", func() bool { return c.getStatus(c.primary).DirtyBytes == 0 })
		seconds := (c.Now() - estimatedAt).Seconds()
		require(seconds < float64(status.DirtyBytes)/minRate+0.5, "%d bytes took %.1f s", status.DirtyBytes, seconds)
		require(math.Abs(status.Resync.ETASeconds-seconds) < 1.5, "the estimate was %+v, and it took %.1f s", status.Resync, seconds)

		c.awaitInSync()
		c.crashAndRestart(c.primary)
		c.requireRecovery()
		require(c.getStatus(c.primary).Resync.MinRate == minRate, "the restart has lost the minimum rate")
	})
}
