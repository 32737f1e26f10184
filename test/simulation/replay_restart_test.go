package simulation

import (
	"bytes"
	"testing"
	"time"

	"twindisk/internal/mirror/divergence"
)

// The first process stores the defect that the lost state files cause, and ends before the witness confirms the group log.
func TestTornWriteBackIsReplayedAfterRestartWithoutWitness(t *testing.T) {
	for name, isConfirmed := range map[string]bool{"the witness returns": true, "promotion at an empty witness": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				content := c.degradeAndWriteUnflushed()
				c.cutPower(c.primary)
				c.tearFirstBlock(content)
				c.removeStateFiles()
				c.Witness.SetDown(true)
				for range 2 {
					c.start(c.primary)
					c.RunFor(time.Second)
					c.cutPower(c.primary)
				}
				if !isConfirmed {
					c.Witness.Wipe()
				}
				c.Witness.SetDown(false)
				c.start(c.primary)
				c.RunFor(time.Second)
				c.forcePromotion(c.primary)
				if isConfirmed {
					c.requireFirstBlock(content)
					c.requireReport(divergence.Unverified)
					return
				}
				require(c.readColdBlock(0) != nil, "the read of the torn block has succeeded")
				require(c.Hosts[c.primary].Disk.ContainsBytes(quarantineDirectory, content), "the quarantine lacks the payload")
			})
		})
	}
}

// The second process finds the rollback that the first could not.
func TestRollbackIsFoundAfterRestartWithLostStateFiles(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.degradeAndWriteUnflushed()
		disk := c.Hosts[c.primary].Disk
		backup := disk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		c.RunFor(5 * time.Second)
		later := bytes.Clone(disk.GetDurableBlock(coldPath, 0))
		c.cutPower(c.primary)
		c.restoreMetadataFiles(c.primary, backup)
		c.removeStateFiles()
		c.Witness.SetDown(true)
		c.start(c.primary)
		c.RunFor(time.Second)
		c.cutPower(c.primary)
		c.Witness.SetDown(false)
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		c.requireFirstBlock(later)
	})
}
