package simulation

import (
	"testing"
	"time"

	"twindisk/internal/control/membership"
	"twindisk/internal/mirror/divergence"
)

// The primary has never served alone, and its log has the checksum of the write that only the secondary's image holds.
func TestRolledBackSecondarySuppliesWriteThatPrimaryLost(t *testing.T) {
	for name, readsDuringResync := range map[string]bool{"resync": false, "read during the resync": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.createColdVolume()
				backup := c.Hosts[c.secondary].Disk.TakeSnapshot()
				requireNoError(c.writeBlocks(c.primary, coldVolume, 1, 1))
				c.RunFor(3 * time.Second) // A checkpoint exposes the backup.
				requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
				c.RunFor(commitTime)
				c.crash(c.secondary)
				c.Hosts[c.primary].PowerOff()
				c.Hosts[c.primary].Disk.SetBlock(coldPath, 0, nil)
				c.restoreMetadataFiles(c.secondary, backup)
				c.start(nodeA)
				c.start(nodeB)
				if readsDuringResync {
					isExported := func() bool { return c.nodes[c.primary].attachments[coldVolume] != nil }
					require(c.RunUntil(3*membership.WitnessLeaseDuration, isExported), "node %s does not serve", c.primary)
					_ = c.readColdBlock(0) // A rolled-back node is no source until its resync has ended.
				}
				c.awaitInSync()
				requireNoError(c.readColdBlock(0))
				c.requireRecovery(divergence.ChecksumMismatch, divergence.NoGoodCopy)
			})
		})
	}
}
