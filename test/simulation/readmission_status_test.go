package simulation

import (
	"testing"
	"time"

	"twindisk/internal/control/admin"
)

func TestSecondaryThatReportsInSyncTakesOverAfterCrash(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.excludeSecondary()
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return c.getStatus(c.secondary).State == admin.InSync }), "the secondary was not readmitted")
		c.crash(c.primary)
		c.crashAndRestart(c.secondary)
		c.awaitSoleServer(c.secondary, 15*time.Second)
	})
}
