package simulation

import (
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
)

// A block is written and discarded during the probe's read, which returns the written content. Its checksum is the same before and after.
func TestProbeIgnoresBlockThatIsRewrittenDuringItsRead(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
		c := startScenario(s)
		c.writeColdVolume()
		discardBlock := func() {
			requireNoError(c.executeOn(c.primary, coldVolume, &block.Request{Op: block.OpZero, Length: block.Size}))
		}
		discardBlock()
		c.RunFor(settleDuration)
		disk, path, isReading := c.Hosts[c.primary].Disk, getImagePath(coldVolume), false
		disk.GetExtraDelay = func(readPath string, op *store.Op) time.Duration {
			if isReading || op.Kind != store.Read || readPath != path || op.Offset != 0 {
				return 0
			}
			isReading = true
			return 200 * time.Millisecond
		}
		require(c.RunUntil(2*time.Minute, func() bool { return isReading }), "no probe has read the block")
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		written := slices.Clone(disk.GetCurrentBlock(path, 0))
		discardBlock()
		// The simulated disk takes a read's data at its end.
		disk.SetBlock(path, 0, written)
		require(!c.RunUntil(300*time.Millisecond, func() bool { return c.getStatus(c.primary).IsChecking() }), "the image is unchecked, although nothing is damaged")
		disk.SetBlock(path, 0, zeroContent)
		c.requireRecovery()
	})
}
