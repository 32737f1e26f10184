package simulation

import (
	"testing"
	"time"

	"twindisk/internal/control/membership"
)

// promoteExcludedNode forces the secondary after the primary has served alone and crashed. The secondary cannot reach the witness.
func (c *scenario) promoteExcludedNode() {
	c.Network.Cut()
	c.awaitSoleServer(c.primary, 5*time.Second)
	c.RunFor(6 * time.Second)
	c.Witness.SetReachable(c.secondary, false)
	c.isIdle = true
	c.RunFor(commitTime)
	c.crash(c.primary)
	c.forcePromotion(c.secondary)
}

func TestPromotionOutlastsReturningPrimary(t *testing.T) {
	for name, restorePath := range map[string]func(c *scenario){
		"link":    func(c *scenario) { c.Network.Heal() },
		"witness": func(c *scenario) { c.Witness.SetReachable(c.secondary, true) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.promoteExcludedNode()
				c.RunFor(2 * time.Second) // Reads date a renewal only to within their interval.
				c.start(c.primary)
				c.waitUntil(5*time.Second, "serving", func() bool { return c.getStatus(c.primary).Serving })
				restorePath(c)
				c.waitUntil(8*time.Second, "diverged", func() bool { return c.getStatus(c.primary).Replica == membership.Diverged })
				if name == "witness" { // The promoted node holds requests until a lease that it has replaced has expired.
					c.waitUntil(membership.WitnessLeaseDuration+2*time.Second, "serving", func() bool { return c.getStatus(c.secondary).Serving })
				}
				c.Witness.SetReachable(c.secondary, true)
				c.requireDivergedUntilDiscard(c.primary)
			})
		})
	}
}

func TestPromotionOfServingNodeIsStored(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.promoteExcludedNode()
		c.stopAndWait(c.secondary)
		c.start(c.primary)
		c.waitUntil(5*time.Second, "serving", func() bool { return c.getStatus(c.primary).Serving })
		previousTerm := c.getStatus(c.primary).Term
		c.forcePromotion(c.primary)
		c.RunFor(3 * time.Second)
		require(c.getStatus(c.primary).Term > previousTerm, "the promotion has kept term %d", previousTerm)
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.cutPower(c.primary)
		c.heal(c.secondary)
		c.start(c.primary)
		c.start(c.secondary)
		require(!c.RunUntil(25*time.Second, func() bool { return c.getStatus(c.secondary).Serving }), "the earlier promotion has prevailed")
		c.requireProblems(c.secondary, "only you can choose")
	})
}
