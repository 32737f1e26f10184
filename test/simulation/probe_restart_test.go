package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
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

// requireRestartWithoutFailover also covers the probe that follows the start.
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
		require(*readCount > 0, "no probe has followed the start")
	})
}

func TestStopServesGuestsDuringSlowReadOfProbe(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		c, readCount := startWithSlowNewestWrite(s)
		require(c.RunUntil(2*time.Minute, func() bool { return *readCount > 0 }), "no probe has read the block")
		c.stop(c.primary)
		c.RunFor(5 * time.Second)
		startedAt := c.Now()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		require(c.Now()-startedAt < 500*time.Millisecond, "a guest's write took %v", c.Now()-startedAt)
		c.requireRestartWithoutFailover()
	})
}

func TestSlowReadOfProbeEndsBeforeClientsAreSuspended(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		c, readCount := startWithSlowNewestWrite(s)
		require(c.RunUntil(2*time.Minute, func() bool { return *readCount > 0 }), "no probe has read the block")
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.StopProbe(t) }))
		c.stop(c.primary)
		require(c.RunUntil(time.Second, func() bool { return !c.isRunning(c.primary) }), "the clients were suspended for over 1 s")
		c.requireRestartWithoutFailover()
	})
}
