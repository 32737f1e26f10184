package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
)

// A holder whose renewals are 7 s apart keeps its lease, as it does with a slow witness.
func TestPromotionIsRefusedBesideSlowRenewals(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Network.Cut()
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.RunFor(3 * time.Second)
		c.Witness.SetReachable(c.primary, false)
		c.After(6*time.Second, func() { c.Witness.SetReachable(c.primary, true) })
		c.RunFor(time.Second)
		err := c.runCommand(c.secondary, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) })
		requireErrorText(err, "node "+c.primary.String()+" serves alone")
		c.requireRecovery()
	})
}

func TestPromotedNodeYieldsToLeaseHolder(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Witness.SetReachable(c.secondary, false)
		c.Network.Cut()
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.RunFor(17 * time.Second)
		c.isExempt[c.secondary] = true // Neither disk is expected to hold the other side's writes.
		c.forcePromotion(c.secondary)
		c.Witness.SetReachable(c.secondary, true)
		c.waitUntil(6*time.Second, "diverged", func() bool { return c.getStatus(c.secondary).Replica == membership.Diverged })
		require(c.getStatus(c.primary).Serving && c.record.Primary == c.primary, "node %s has lost its role", c.primary)
		// The adoption of the peer's record would undo it.
		requireErrorText(c.runCommand(c.secondary, func(t *task.Task, p *pair.Pair) error { return p.DiscardLocalWrites(t) }), "repeat the command")
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.requireDivergedUntilDiscard(c.secondary)
	})
}

func TestLaterPromotionOutlastsReturnOfWrongNode(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Network.Cut()
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.RunFor(6 * time.Second)
		c.isIdle = true
		c.RunFor(commitTime)
		c.crash(c.primary)
		c.stopWitness()
		c.Network.Heal()
		c.forcePromotion(c.secondary)
		c.stopAndWait(c.secondary)
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		if c.DrawBool(0.5) {
			c.Witness.SetDown(false)
			c.RunFor(3 * time.Second)
		}
		c.start(c.secondary)
		require(!c.RunUntil(15*time.Second, func() bool { return c.getStatus(c.secondary).Serving || !c.getStatus(c.primary).Serving }), "the earlier promotion has prevailed")
		c.requireDivergedUntilDiscard(c.secondary)
	})
}
