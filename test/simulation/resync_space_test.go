package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// recordDiscards returns the set of the blocks that the secondary discards in the image of volume from now on. onDiscard follows each discard.
func (c *scenario) recordDiscards(volume string, onDiscard func(discarded *rangeset.Set)) *rangeset.Set {
	discarded := &rangeset.Set{}
	c.Hosts[c.secondary].Disk.OnApply = func(path string, op *store.Op) {
		if path == getImagePath(volume) && op.Kind == store.Discard && op.Err == nil {
			discarded.Add(block.FindBlocks(op.Offset, op.Length))
			onDiscard(discarded)
		}
	}
	return discarded
}

// The secondary's disk stays full until it has executed every discard, and each of those follows a write that needs space.
func TestResyncOfFullPeerDiscardsFirst(t *testing.T) {
	const blockCount, runCount = 8192, 8
	for name, runLength := range map[string]int64{"long runs": 300, "single blocks": 1} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 2, func(s *simulation) {
				c := startScenario(s)
				c.isIdle = true
				c.createVolume("trimmed", blockCount*block.Size)
				forEachRun := func(visit func(first int64) error, offset int64) {
					for index := range runCount * runLength {
						requireNoError(visit((index/runLength*2+offset)*runLength + index%runLength))
					}
				}
				writeBlock := func(first int64) error { return c.writeBlocks(c.primary, "trimmed", first, 1) }
				forEachRun(writeBlock, 1)
				c.crash(c.secondary)
				c.awaitSoleServer(c.primary, 2*time.Second)
				forEachRun(writeBlock, 0)
				forEachRun(func(first int64) error {
					return c.execute("trimmed", &block.Request{Op: block.OpZero, Offset: first * block.Size, Length: block.Size})
				}, 1)
				disk := c.Hosts[c.secondary].Disk
				disk.Faults = world.DiskFaults{IsFull: true, PathSuffix: getImagePath("trimmed")}
				c.recordDiscards("trimmed", func(discarded *rangeset.Set) { disk.Faults.IsFull = discarded.Count() < runCount*runLength })
				c.start(c.secondary)
				c.awaitInSync()
				c.requireIdentical("trimmed", 0, blockCount)
			})
		})
	}
}

func TestResyncDiscardsWrittenZeros(t *testing.T) {
	const blockCount = 1024
	for name, missed := range map[string]rangeset.Range{"long run": {First: 5, Count: 600}, "single block": {First: 5, Count: 1}} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 2, func(s *simulation) {
				c := startScenario(s)
				c.createVolume("zeros", blockCount*block.Size)
				c.awaitInSync()
				for _, host := range c.Hosts {
					for index := range int64(blockCount) {
						host.Disk.SetBlock(getImagePath("zeros"), index, make([]byte, block.Size))
					}
				}
				c.crash(c.secondary)
				c.awaitSoleServer(c.primary, 2*time.Second)
				requireNoError(c.execute("zeros", &block.Request{Op: block.OpZero, Offset: missed.First * block.Size, Length: missed.Count * block.Size}))
				discarded := c.recordDiscards("zeros", func(*rangeset.Set) {})
				c.start(c.secondary)
				c.awaitInSync()
				require(discarded.Count() == missed.Count && discarded.CountRange(missed) == missed.Count,
					"expected a discard of %v, got %d blocks from %v", missed, discarded.Count(), discarded.FindRun(0, blockCount))
				c.requireIdentical("zeros", 0, blockCount)
			})
		})
	}
}
