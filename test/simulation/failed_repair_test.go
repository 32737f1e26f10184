package simulation

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

// The repair fails after the comparison of its marked block, and before the checkpoint that would unmark the block.
func TestFailedRepairInMarkedRegionIsComparedAgain(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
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
