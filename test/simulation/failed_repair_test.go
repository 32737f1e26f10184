package simulation

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/admin"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
	"twindisk/internal/pair"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

// The repair fails after the comparison of its marked block, and before the checkpoint that would unmark the block.
func TestFailedRepairInMarkedRegionIsComparedAgain(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode membership.Node) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		c.RunFor(5 * time.Second) // No log lists the write any more.
		c.cutPowerOfBoth()
		c.start(nodeA)
		c.start(nodeB)
		c.awaitInSync()
		requireNoError(c.readColdBlock(0))

		disk := c.Hosts[faultyNode].Disk
		disk.DamageBlock(coldPath, 0)
		disk.OnApply = func(path string, op *store.Op) {
			if path == coldPath && op.Kind == store.Write {
				op.Err, disk.OnApply = unix.ENOSPC, nil
			}
		}
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			_, err := p.RunVerify(t, admin.Scope{Volume: coldVolume}, admin.Operation{})
			return err
		}))
		c.waitUntil(recoveryTimeout, "checked", c.isChecked)
		c.requireRecovery(divergence.ChecksumMismatch, divergence.Unverified)
	})
}
