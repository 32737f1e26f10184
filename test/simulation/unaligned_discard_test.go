package simulation

import (
	"testing"
	"time"

	"twindisk/internal/block"
)

func TestUnalignedDiscardNeedsNoSpace(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.createVolume("sparse", 16*block.Size)
		requireNoError(c.writeBlocks(c.primary, "sparse", 4, 4))
		c.RunFor(time.Second)
		for _, host := range c.Hosts {
			host.Disk.Faults.IsFull, host.Disk.Faults.PathSuffix = true, ".img"
		}
		// The edges are holes in the first two requests, and hold data in the last.
		for _, extent := range []block.Extent{{Offset: 512, Length: 512}, {Offset: 512, Length: 5 * block.Size}, {Offset: 6*block.Size + 512, Length: 9 * block.Size}} {
			requireNoError(c.executeOn(c.primary, "sparse", &block.Request{Op: block.OpZero, Offset: extent.Offset, Length: extent.Length}))
		}
		c.requireReadable("sparse", 0, 16*block.Size)
		c.requireIdentical("sparse", 0, 16)
		c.requireRecovery()
	})
}
