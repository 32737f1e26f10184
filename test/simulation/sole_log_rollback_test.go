package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
)

// The backup has the current checkpoint number. Only the excluded peer knows a later flush, whose position further writes would pass.
func TestExcludedPeerExposesSoleNodeBeforeItServes(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		// Otherwise no flush succeeds without the witness.
		s.configure = func(options *pair.Options) { options.HasLocalDegradedFlush = true }
		c := startScenario(s)
		c.isIdle = true
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.Witness.SetReachable(c.primary, false) // The peer catches up, and is not readmitted.
		c.start(c.secondary)
		c.RunFor(3 * time.Second)
		backup := c.Hosts[c.primary].Disk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		requireNoError(c.execute(volumeNames[0], &block.Request{Op: block.OpFlush}))
		c.RunFor(20 * time.Millisecond)
		c.crash(c.secondary)
		c.cutPower(c.primary)
		c.Hosts[c.primary].Disk.Restore(backup)
		c.Witness.Wipe()
		c.Witness.SetReachable(c.primary, true)
		c.isIdle = false
		c.start(nodeA)
		c.start(nodeB)
		require(!c.RunUntil(3*membership.WitnessLeaseDuration, func() bool { return c.getStatus(c.primary).Serving }), "node %s serves from the backup", c.primary)
		c.requireProblems(c.primary, "rolled back")
	})
}
