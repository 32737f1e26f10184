package simulation

import (
	"bytes"
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// In sync, the log has one file. Its damage must not be copied to the second one, and then stop a sole node.
func TestDamageToLogBeforeExclusionOutlastsCrashOfSoleNode(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		logged, disk := c.logColdBlock(0), c.Hosts[c.primary].Disk
		requireNoError(c.writeBlocks(c.primary, coldVolume, 32, 32))
		c.RunFor(time.Second)
		damagedCount := 0
		for _, index := range disk.ListDataBlocks(logPath) {
			if bytes.Equal(disk.GetCurrentBlock(logPath, index), logged) {
				disk.DamageBlock(logPath, index)
				damagedCount++
			}
		}
		require(damagedCount > 0, "the log lacks the payload")
		c.excludeSecondary()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 1, 1))
		c.RunFor(time.Second)
		c.crash(c.primary)
		c.start(c.primary)
		c.awaitSoleRole(c.primary, recoveryTimeout)
		c.requireReadable(coldVolume, 0, 32*block.Size)
	})
}
