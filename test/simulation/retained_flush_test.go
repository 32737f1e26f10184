package simulation

import (
	"testing"

	"twindisk/internal/base/block"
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
		c.startUnfinishedResync() // Its end would release the payloads.
		requireNoError(c.executeOn(c.primary, coldVolume, &block.Request{Op: block.OpFlush}))
		require(c.getStatus(c.primary).Resync.Running, "the resync has ended before the flush")
		c.requireColdWriteInImage()
	})
}
