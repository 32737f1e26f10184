package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

// Only a volume's log still shows that its node has served alone. The peer has the record of an earlier write to the same block.
func TestVolumeLogExposesStaleSuperblockOfSoleNode(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		c.createColdVolume()
		c.RunFor(3 * time.Second)
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		c.crash(survivor.Peer())
		backup := c.Hosts[survivor].Disk.TakeSnapshot()
		c.awaitSoleRole(survivor, 5*time.Second)
		requireNoError(c.writeBlocks(survivor, coldVolume, 0, 1))

		c.Hosts[survivor].PowerOff()
		for _, path := range listSuperblockPaths() {
			c.Hosts[survivor].Disk.RestoreFile(backup, path)
		}
		c.Witness.Wipe()
		c.start(nodeA)
		c.start(nodeB)
		if c.RunUntil(3*membership.WitnessLeaseDuration, c.isInSync) {
			requireNoError(c.readColdBlock(0))
		}
		c.requireProblems(survivor.Peer(), "node "+survivor.String()+" has new or restored metadata", "promote --force")

		// The guests accept no loss.
		requireNoError(c.runCommand(survivor, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }))
		c.waitUntil(5*time.Second, "diverged", func() bool { return c.getStatus(survivor.Peer()).Replica == membership.Diverged })
		c.discardLocalWrites(survivor.Peer())
		c.requireRecovery(divergence.ForcedPromotion)
		requireNoError(c.readColdBlock(0))
	})
}
