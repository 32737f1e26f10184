package simulation

import (
	"testing"
	"time"

	"twindisk/internal/control/membership"
)

// The witness exposes the former sole node. Its peer's backup lacks every write of the degraded period, and must not pass for current.
func TestBackupFromBeforeExclusionIsExposedRightAfterReadmission(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.takeSnapshot(c.primary)
		c.crash(c.secondary)
		c.takeSnapshot(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.RunFor(5 * time.Second)
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return !c.record.Degraded }), "node %s is not readmitted", c.secondary)
		for _, id := range bothNodes {
			c.cutPower(id)
			c.Hosts[id].Disk.Restore(*c.snapshots[id])
		}
		c.start(nodeA)
		c.start(nodeB)
		isServing := func() bool { return c.getStatus(nodeA).Serving || c.getStatus(nodeB).Serving }
		require(!c.RunUntil(3*membership.WitnessLeaseDuration, isServing), "the pair serves from the backups")
		c.requireProblems(c.secondary, "rolled back")
	})
}
