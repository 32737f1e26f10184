package simulation

import (
	"testing"

	"twindisk/internal/block"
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
		c.Hosts[c.secondary].Disk.HoldWrites(coldPath)
		c.start(c.primary)
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "served", func() bool { return c.nodes[c.primary].attachments[coldVolume] != nil })
		requireNoError(c.executeOn(c.primary, coldVolume, &block.Request{Op: block.OpFlush}))
		c.requireColdWriteInImage()
	})
}
