package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

// A rollback during the check may be seen only in a part that has yet to be read. The check begins with the newest writes, here at the end.
func TestMismatchAheadOfImageCheckRestartsIt(t *testing.T) {
	const spreadBytes, lastIndex = spreadCount * spreadBlocks * block.Size, spreadCount*spreadBlocks - 1
	runScenario(t, func(c *scenario) {
		c.createSpreadVolume()
		c.crash(c.primary)
		c.delayDisk(c.primary, 40*time.Millisecond)
		c.start(c.primary)
		c.waitUntil(recoveryTimeout, "partly checked", func() bool {
			return c.getUncheckedBytes(c.primary) > 0 && c.getUncheckedBytes(c.primary) < spreadBytes-2<<30
		})
		for _, index := range []int64{1, lastIndex} {
			requireNoError(c.writeBlocks(c.primary, spreadVolume, index, 1))
		}
		requireNoError(c.executeOn(c.primary, spreadVolume, &block.Request{Op: block.OpFlush}))
		for _, index := range []int64{1, lastIndex} {
			c.Hosts[c.primary].Disk.SetBlock(getImagePath(spreadVolume), index, zeroContent)
		}
		c.requireReadable(spreadVolume, block.Size, block.Size)
		c.RunFor(100 * time.Millisecond)
		require(c.getUncheckedBytes(c.primary) > spreadBytes-1<<30, "only %d bytes are unchecked after the mismatch", c.getUncheckedBytes(c.primary))
		c.awaitCheckedImages(c.primary)
		c.requireIdentical(spreadVolume, lastIndex, 1)
		c.requireRecovery(divergence.ChecksumMismatch)
	})
}
