package simulation

import (
	"testing"
	"time"

	"twindisk/test/simulation/world"
)

// A lower number would no longer expose the backups between the two.
func TestLatePublicationLowersNoCheckpoint(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Witness.Faults = world.WitnessFaults{LateCommitRate: 0.5}
		highest := c.Witness.GetSnapshot().Checkpoints
		c.RunUntil(time.Minute, func() bool {
			for id, current := range c.Witness.GetSnapshot().Checkpoints {
				require(current.Number >= highest[id].Number, "the witness has checkpoint %d after %d", current.Number, highest[id].Number)
				highest[id] = current
			}
			return false
		})
	})
}
