package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
)

func TestStopAwaitsResultOfRefusedExclusion(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		isRefused := false
		c.Witness.OnRefusal = func() { isRefused = true }
		c.stop(c.secondary)
		c.waitUntil(recoveryTimeout, "refused", func() bool { return isRefused })
		c.stopAndWait(c.primary, c.secondary)
		c.start(c.primary)
		c.start(c.secondary)
		c.waitUntil(10*time.Second, "serving", func() bool { return c.getStatus(c.primary).Serving })
	})
}

func TestSecondaryReportsWithdrawnSwitchover(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Witness.OnRefusal = func() {}
		n := c.nodes[c.secondary]
		var err error
		n.run(func(t *task.Task) error { return n.pair.ExchangeRoles(t, admin.RestartVMs, admin.Operation{}) }, func(result error) { err = result })
		require(c.RunUntil(5*time.Second, func() bool { return containsPhrase(c.getStatus(c.primary).Problems, string(membership.Handover)) }), "no handover is pending")
		c.waitUntil(15*time.Second, "answered", func() bool { return err != nil })
		requireErrorText(err, "the roles stay")
	})
}
