package simulation

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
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

func TestScatteredBlocksOfAResyncShareTheirLogCommits(t *testing.T) {
	const copyCount, commitDelay = 16, 20 * time.Millisecond
	forEachSeed(t, 4, func(s *simulation) {
		c := startScenario(s)
		c.writeWithoutSecondary()
		for index := int64(1); index < copyCount; index++ {
			requireNoError(c.writeBlocks(c.primary, coldVolume, 2*index, 1))
		}
		var times []time.Duration
		disk := c.Hosts[c.secondary].Disk
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			if op.Kind == store.Write && !strings.HasSuffix(path, ".img") {
				return commitDelay
			}
			return 0
		}
		disk.OnApply = func(path string, op *store.Op) {
			if path == coldPath && op.Kind == store.Write {
				times = append(times, c.Now())
			}
		}
		c.start(c.secondary)
		c.awaitInSync()
		require(len(times) == copyCount, "expected %d copies, got %d", copyCount, len(times))
		duration := times[copyCount-1] - times[0]
		require(duration < copyCount/4*commitDelay, "the copies took %v", duration)
		c.requireIdentical(coldVolume, 0, coldBlockCount)
	})
}

// Each attempt ends before the periodic checkpoint, and long before the resync would.
func TestShortResyncAttemptsMakeProgress(t *testing.T) {
	const blockCount, stride, attemptCount, attemptDuration = 12000, 20, 6, 150 * time.Millisecond
	forEachSeed(t, 2, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		c.createVolume("bulk", blockCount*stride*block.Size)
		c.Network.Cut()
		c.awaitSoleServer(c.primary, 2*time.Second)
		for index := range int64(blockCount) {
			requireNoError(c.writeBlocks(c.primary, "bulk", index*stride, 1))
		}
		c.Hosts[c.secondary].Disk.Faults.ExtraDelay = world.Delay{Min: 15 * time.Millisecond, Max: 15 * time.Millisecond}
		var initialCounts []int64
		for range attemptCount {
			c.Network.Heal()
			require(c.RunUntil(recoveryTimeout, func() bool { return c.getStatus(c.primary).Resync.Running }), "no resync has started")
			initialCounts = append(initialCounts, c.getStatus(c.primary).Resync.TotalBytes/block.Size)
			c.RunFor(attemptDuration)
			c.Network.Cut()
			c.RunFor(3 * time.Second)
		}
		for index := 2; index < attemptCount; index++ {
			require(initialCounts[index] < initialCounts[index-1], "the attempts have started with %v blocks", initialCounts)
		}
		c.requireRecovery()
		for index := range int64(blockCount) {
			c.requireIdentical("bulk", index*stride, 1)
		}
	})
}

// A search of the whole volume for holes may take longer than each attempt.
func TestRepeatedResyncAttemptStartsWithAShortSearchForData(t *testing.T) {
	const sizeBytes = 4 << 30
	forEachSeed(t, 2, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		c.excludeSecondary()
		c.createVolume("bulk", sizeBytes)
		requireNoError(c.writeBlocks(c.primary, "bulk", 0, 1))
		var searchedBytes int64
		c.Hosts[c.primary].Disk.Observer = func(path string, op *store.Op) {
			if path == getImagePath("bulk") && op.Kind == store.ListExtents && searchedBytes == 0 {
				searchedBytes = op.Length
			}
		}
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return searchedBytes > 0 }), "no resync has searched for holes")
		c.Network.Cut()
		c.RunFor(3 * time.Second)
		searchedBytes = 0
		c.Network.Heal()
		c.awaitInSync()
		require(searchedBytes > 0 && searchedBytes <= sizeBytes/64, "the second attempt began with a search of %d bytes", searchedBytes)
		c.requireIdentical("bulk", 0, 1)
	})
}

// A resync's copy precedes its entry in the log, so the target's checksum may be that of the previous content.
func TestCopyThatPowerLossInterruptsNeedsOneCommandAfterPromotion(t *testing.T) {
	runScenario(t, func(c *scenario) {
		expected := c.promoteAfterInterruptedCopy()
		read := &block.Request{Op: block.OpRead, Length: block.Size}
		require(c.executeOn(c.secondary, coldVolume, read) != nil, "a block was served that no checksum proves")
		c.requireFirstBlock(expected)
	})
}

// promoteAfterInterruptedCopy promotes the secondary after a power loss in its resync, and returns the copied content of block 0.
func (c *scenario) promoteAfterInterruptedCopy() []byte {
	c.writeWithoutSecondary()
	disk, expected := c.Hosts[c.secondary].Disk, bytes.Clone(c.Hosts[c.primary].Disk.GetCurrentBlock(coldPath, 0))
	isCopied := false
	disk.OnApply = func(path string, op *store.Op) { isCopied = isCopied || path == coldPath && op.Kind == store.Write }
	c.start(c.secondary)
	require(c.RunUntil(recoveryTimeout, func() bool { return isCopied }), "the resync has not copied the block")
	c.cutPowerOfBoth()
	disk.SetBlock(coldPath, 0, expected)
	c.start(c.secondary)
	c.RunFor(time.Second)
	c.forcePromotion(c.secondary)
	return expected
}
