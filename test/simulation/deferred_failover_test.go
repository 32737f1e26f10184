package simulation

import (
	"testing"
	"time"

	"twindisk/internal/mirror/divergence"
)

func TestSurvivorThatMissedDeferredWriteIsNotReportedAsDamaged(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.readmitWithoutWrite(func() {})
		c.crash(c.primary)
		c.awaitSoleRole(c.secondary, recoveryTimeout)
		c.RunFor(2 * time.Second)
		require(c.readColdBlock(faultyBlock) != nil, "block %d was served without its last write", faultyBlock)
		c.requireLostWriteIsCopied(c.primary)
		for _, report := range c.reports {
			require(report.DamagedNode == nil || *report.DamagedNode == c.primary, "the report %+v names the healthy node", report)
		}
		c.requireCauses(divergence.ReadError, divergence.NoGoodCopy)
	})
}
