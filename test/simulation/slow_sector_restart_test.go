package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
)

// startWithSlowNewestWrite returns an idle pair whose primary takes 7 s to read the block of its newest write, and the count of those reads.
func startWithSlowNewestWrite(s *simulation) (c *scenario, readCount *int) {
	const slowIndex = 5
	s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
	c, readCount = startScenario(s), new(int)
	c.writeColdVolume()
	requireNoError(c.writeBlocks(c.primary, coldVolume, slowIndex, 1))
	c.RunFor(settleDuration)
	c.Hosts[c.primary].Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		if op.Kind != store.Read || path != getImagePath(coldVolume) || op.Offset != slowIndex*block.Size || len(op.Data) != block.Size {
			return 0
		}
		*readCount++
		return 7 * time.Second
	}
	return c, readCount
}

func (c *scenario) requireRestartWithoutFailover() {
	id := c.primary
	c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(id) })
	c.start(id)
	c.awaitInSync()
	require(c.primary == id, "node %s has taken over", c.primary)
	require(!c.RunUntil(15*time.Second, func() bool { return c.getStatus(id).State != admin.InSync }), "the pair has left the in-sync state")
}

func TestCleanStopDoesNotReadSlowSector(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		c, readCount := startWithSlowNewestWrite(s)
		c.stop(c.primary)
		require(c.RunUntil(time.Second, func() bool { return !c.isRunning(c.primary) }), "the stop has taken over 1 s")
		c.requireRestartWithoutFailover()
		require(*readCount == 0, "the restart has read the slow sector")
	})
}
