package simulation

import (
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
)

// A resync copies a write that a power loss has undone on one node, and a second power loss precedes the end of that copy.
// A checkpoint in between must not make the intact earlier version look like damage.
func TestCheckpointAwaitsRepairInFlight(t *testing.T) {
	for name, flushes := range map[string]bool{"flush": true, "periodic checkpoint": false} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, id block.NodeID) {
				c.writeColdVolume()
				disk := c.Hosts[id].Disk
				oldContent := slices.Clone(disk.GetCurrentBlock(coldPath, faultyBlock))
				requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
				c.cutPower(id)
				disk.SetBlock(coldPath, faultyBlock, oldContent)

				isRepairing := false
				disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
					if !coversFaultyBlock(path, op, store.Write) {
						return 0
					}
					isRepairing = true
					return 4 * time.Second
				}
				c.start(id)
				c.waitUntil(recoveryTimeout, "repairing", func() bool { return isRepairing })
				c.waitUntil(time.Second, "served", func() bool { return c.nodes[c.primary].attachments[coldVolume] != nil })
				if flushes {
					a := c.nodes[c.primary].attachments[coldVolume]
					a.Executor.Post(func() { c.submit(a, &block.Request{Op: block.OpFlush}, func() {}) })
					c.RunFor(200 * time.Millisecond)
				} else {
					c.RunFor(2500 * time.Millisecond)
				}
				c.cutPowerOfBoth()
				disk.SetBlock(coldPath, faultyBlock, oldContent)
				disk.GetExtraDelay = nil
				c.startBothNodes()
				c.requireRecovery()
				isOfRepair := func(report divergence.Report) bool { return report.Volume == coldVolume }
				require(!slices.ContainsFunc(c.reports, isOfRepair), "false alarm among %+v", c.reports)
			})
		})
	}
}
