package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
)

// A guest's write waits for the copies that the peer's disk has queued. A scan has up to 64 chunks in flight, and the node 16 further copies.
func TestScatteredResyncBoundsItsWritesInFlight(t *testing.T) {
	const copyCount, writeDelay, maxWriteCount = 1024, 200 * time.Millisecond, 64 + 16
	forEachSeed(t, 2, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		c.createVolume("scattered", 2*copyCount*block.Size)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		for index := range int64(copyCount) {
			requireNoError(c.writeBlocks(c.primary, "scattered", 2*index, 1))
		}
		c.RunFor(2 * time.Second)
		var writeCount, peakCount int
		isCopy := func(path string, op *store.Op) bool {
			return path == getImagePath("scattered") && op.Kind == store.Write
		}
		disk := c.Hosts[c.secondary].Disk
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			if !isCopy(path, op) {
				return 0
			}
			writeCount++
			peakCount = max(peakCount, writeCount)
			return writeDelay
		}
		disk.OnApply = func(path string, op *store.Op) {
			if isCopy(path, op) {
				writeCount--
			}
		}
		c.start(c.secondary)
		c.awaitInSync()
		require(peakCount > 0 && peakCount <= maxWriteCount, "expected up to %d writes in flight, got %d", maxWriteCount, peakCount)
		c.requireIdentical("scattered", 0, 2*copyCount)
	})
}
