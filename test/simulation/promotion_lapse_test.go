package simulation

import (
	"testing"
	"time"
)

// promoteWithoutWitness leaves the primary serving under a promotion that the witness does not hold.
func (c *scenario) promoteWithoutWitness() {
	c.excludeSecondary()
	c.stopWitness()
	c.RunFor(10 * time.Second)
	c.forcePromotion(c.primary)
	c.RunFor(2 * time.Second)
}

func TestUnwrittenPromotionOutlastsSlowRestart(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.promoteWithoutWitness()
		c.slowDownDisk(c.primary)
		c.isIdle = c.DrawBool(0.5)
		c.RunFor(time.Second)
		stoppedAt := c.Now()
		c.stopCleanly(c.primary)
		require(c.Now()-stoppedAt > 4*time.Second, "the stop took only %v", c.Now()-stoppedAt)
		c.start(c.primary)
		c.RunFor(30 * time.Second)
		require(!c.getStatus(c.primary).Serving, "the node serves before a confirmed record has ruled out a takeover")
		c.Witness.SetDown(false)
		c.waitUntil(time.Minute, "served", func() bool { return c.getStatus(c.primary).Serving })
	})
}

func TestUnwrittenPromotionLapsesAfterCleanStop(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.promoteWithoutWitness()
		c.stopCleanly(c.primary)
		c.RunFor(5 * time.Second)
		for range 2 {
			c.start(c.primary)
			c.RunFor(20 * time.Second)
			require(!c.getStatus(c.primary).Serving, "the promotion has outlasted an outage")
			c.requireProblems(c.primary, "the peer may have been promoted since")
			c.stopCleanly(c.primary)
		}
	})
}
