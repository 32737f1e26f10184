package simulation

import (
	"testing"
	"time"
)

// The primary publishes its last checkpoint after it has closed the connection, which takes two round trips of 3.5 s.
func TestRestartBesideSlowWitnessCausesNoFailover(t *testing.T) {
	runScenario(t, func(c *scenario) {
		promotionTerm := c.record.PromotionTerm
		c.Witness.ExtraDelay = 7 * time.Second
		c.stop(c.primary)
		c.RunFor(time.Second)
		require(c.isRunning(c.primary), "the stop did not wait for the witness")
		c.Witness.ExtraDelay = 0
		c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(c.primary) })
		c.start(c.primary)
		c.requireRecovery()
		require(c.record.PromotionTerm == promotionTerm, "the restart caused a failover: the record is %+v", c.record)
	})
}
