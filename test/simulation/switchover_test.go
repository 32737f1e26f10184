package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
)

func TestWitnessOutageDuringSwitchoverKeepsRoles(t *testing.T) {
	runScenario(t, func(c *scenario) {
		n, term := c.nodes[c.primary], c.record.Term
		var err error
		n.run(func(t *task.Task) error { return n.pair.ExchangeRoles(t, admin.RestartVMs, admin.Operation{}) }, func(result error) { err = result })
		// The handover is stored before it is sent.
		require(c.RunUntil(5*time.Second, func() bool { return containsPhrase(c.getStatus(c.primary).Problems, string(membership.Handover)) }), "no handover is pending")
		c.Witness.SetDown(true)
		c.Hosts[c.primary].Disk.SetHung(true)
		c.RunFor(200 * time.Millisecond) // The latest read becomes too old for a swap.
		c.Hosts[c.primary].Disk.SetHung(false)
		c.waitUntil(8*time.Second, "served in sync", func() bool { return c.getStatus(c.primary).State == admin.InSync })
		requireErrorText(err, "the roles stay")
		c.Witness.SetDown(false)
		c.RunFor(10 * time.Second)
		require(c.record.Term == term && c.errorCount == 0, "%d requests failed, and the record is %+v", c.errorCount, c.record)
		c.requireRecovery()
	})
}
