package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/pair"
)

func TestRejoinIsRefusedUntilNodeKnowsOfPromotion(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.promoteExcludedNode()
		c.Witness.SetReachable(c.primary, false)
		c.start(c.primary)
		c.RunFor(time.Second)
		requireErrorText(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.DiscardLocalWrites(t) }), "repeat the command")
		c.Witness.SetReachable(c.secondary, true)
		c.requireDivergedUntilDiscard(c.primary)
	})
}
