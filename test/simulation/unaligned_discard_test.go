package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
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

func TestUnalignedDiscardsTakeTheirBuffersFromThePool(t *testing.T) {
	const discardCount, stride = 2000, 4 * block.Size
	forEachSeed(t, 1, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		c.createVolume("trimmed", discardCount*stride)
		c.RunFor(time.Second)
		pendingCount := discardCount
		for index := range int64(discardCount) {
			c.startUnchecked("trimmed", &block.Request{Op: block.OpZero, Offset: index*stride + 512, Length: 2 * block.Size}, func() { pendingCount-- })
		}
		require(c.RunUntil(time.Second, func() bool { return c.getStatus(c.primary).PoolUsedBytes > 0 }), "the pool is unused, and %d discards are pending", pendingCount)
		require(c.RunUntil(recoveryTimeout, func() bool { return pendingCount == 0 }), "%d discards have no reply", pendingCount)
		c.requireRecovery()
	})
}
