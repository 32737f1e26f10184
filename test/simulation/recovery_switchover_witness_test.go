package simulation

import (
	"testing"
	"time"
)

func TestSwitchoverWaitsForTheWitnessAfterOneFailedCall(t *testing.T) {
	for name, isPrimaryAffected := range map[string]bool{"primary": true, "secondary": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				affected, target := c.secondary, c.secondary
				if isPrimaryAffected {
					affected = c.primary
				}
				c.Witness.SetReachable(affected, false)
				c.waitUntil(10*time.Second, "without the witness", func() bool { return !c.getStatus(affected).WitnessReachable })
				c.RunFor(100 * time.Millisecond) // A heartbeat tells the peer.
				c.Witness.SetReachable(affected, true)
				requireNoError(c.executeSwitchover(c.primary))
				require(c.record.Primary == target, "the primary is node %s, expected node %s", c.record.Primary, target)
				c.requireRecovery()
			})
		})
	}
}
