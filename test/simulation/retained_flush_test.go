package simulation

import (
	"testing"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/store"
	"twindisk/test/simulation/world"
)

// A rebooted sole node retains the payloads of a truncated image, and serves it beside its excluded peer.
func TestFlushWritesRetainedPayloadsAfterReboot(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.logColdWrite(imageFaults["failed writes"])
		c.cutPower(c.primary)
		disk := c.Hosts[c.primary].Disk
		disk.Faults = world.DiskFaults{}
		disk.TruncateFile(coldPath, (coldBlockCount-1)*block.Size)
		// The resync cannot end, which would release the payloads.
		c.Hosts[c.secondary].Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			if path == coldPath && op.Kind == store.Read && c.getStatus(c.primary).Resync.Running {
				return 4 * time.Second
			}
			return 0
		}
		c.start(c.primary)
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "served", func() bool { return c.nodes[c.primary].attachments[coldVolume] != nil })
		requireNoError(c.executeOn(c.primary, coldVolume, &block.Request{Op: block.OpFlush}))
		require(c.getStatus(c.primary).Resync.Running, "the resync has ended before the flush")
		c.requireColdWriteInImage()
	})
}
