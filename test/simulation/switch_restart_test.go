package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// The takeover timeout is 3 s.
func TestTakeoverTimeoutCountsFromTheEndOfTheSecondarysOutage(t *testing.T) {
	restartSwitch := func(c *scenario) {
		for _, id := range []block.NodeID{nodeA, nodeB} {
			c.isolate(id)
		}
		c.RunFor(8 * time.Second)
		c.Witness.SetReachable(c.secondary, true)
	}
	t.Run("the primary returns", func(t *testing.T) {
		runScenario(t, func(c *scenario) {
			promotionTerm := c.record.PromotionTerm
			restartSwitch(c)
			c.RunFor(2 * time.Second)
			c.requireRecovery()
			require(c.record.PromotionTerm == promotionTerm, "the secondary has taken over: %+v", c.record)
		})
	})
	t.Run("the primary stays away", func(t *testing.T) {
		runScenario(t, func(c *scenario) {
			restartSwitch(c)
			c.awaitSoleServer(c.secondary, 6*time.Second)
			c.requireRecovery()
		})
	})
}
