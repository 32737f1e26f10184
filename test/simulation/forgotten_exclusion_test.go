package simulation

import (
	"testing"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/membership"
)

// No checkpoint lies between the backup and the exclusion, so only a flush that the excluded node has seen exposes the backup.
func TestSyncedPositionExposesForgottenExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, excluded membership.Node) {
		survivor := excluded.Peer()
		c.isIdle = true
		c.RunFor(3 * time.Second)
		backup := c.Hosts[survivor].Disk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		requireNoError(c.execute(volumeNames[0], &block.Request{Op: block.OpFlush}))
		c.RunFor(20 * time.Millisecond)
		c.crash(excluded)
		c.awaitSoleServer(survivor, 5*time.Second)
		requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, areaBlocks))

		c.Hosts[survivor].PowerOff()
		current := c.Hosts[survivor].Disk.TakeSnapshot()
		c.Hosts[survivor].Disk.Restore(backup)
		c.Witness.Wipe()
		c.start(nodeA)
		c.start(nodeB)
		c.requireRefusal(survivor, "must learn from the witness whether it has served alone")
		require(c.Witness.GetSnapshot().Record.Term == 0, "the pair has confirmed the record from before the exclusion")

		c.Hosts[survivor].PowerOff()
		c.Hosts[survivor].Disk.Restore(current)
		c.requireRecovery()
	})
}
