package snapshot

import (
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
)

const (
	maxChunkBlockCount = block.MaxChunkSize / block.Size
	// maxCopyingBlockCount bounds the memory of the reads in flight.
	maxCopyingBlockCount = (2 << 20) / block.Size
)

// copier is the state of copy-before-write. A block is preserved if it is claimed and not copying.
// Its content is then in the scratch file, or else it is zero.
type copier struct {
	claimed, copying  rangeset.Set
	copyingBlockCount int64
	// isWaiting is true while the volume lists its extents.
	isWaiting bool
	// mapped is the latest range whose holes were claimed.
	mapped rangeset.Range
}

// findUnclaimed returns the first run of unclaimed blocks within blocks. Its Count is 0 if there is none.
func (c *copier) findUnclaimed(blocks rangeset.Range) rangeset.Range {
	run := c.claimed.FindRun(blocks.First, blocks.Count).Intersect(blocks)
	if run.Count > 0 && run.First == blocks.First {
		if blocks = rangeset.Between(run.End(), blocks.End()); blocks.Count == 0 {
			return blocks
		}
		run = c.claimed.FindRun(blocks.First, 1).Intersect(blocks)
	}
	if run.Count > 0 {
		blocks.Count = run.First - blocks.First
	}
	return blocks
}

func (c *copier) arePreserved(blocks rangeset.Range) bool {
	return c.findUnclaimed(blocks).Count == 0 && (blocks.Count == 0 || !c.copying.Overlaps(blocks))
}

// clipBlocks removes the blocks by which the volume has grown.
func (s *Snapshot) clipBlocks(blocks rangeset.Range) rangeset.Range {
	return blocks.Intersect(rangeset.Range{Count: s.size / block.Size})
}

// isBlocking reports that request must not reach the volume yet.
func (s *Snapshot) isBlocking(request *block.Request) bool {
	return isChange(request) && (s.phase == phaseFrozen || s.phase == phaseActive && !s.copier.arePreserved(s.clipBlocks(findBlocks(request))))
}

// startCopies reads the unclaimed blocks of a change, as far as memory allows. It reports whether all
// those reads are submitted. If they are not, the gate is scheduled when a further call can progress.
func (s *Snapshot) startCopies(request *block.Request) bool {
	c, blocks := &s.copier, s.clipBlocks(findBlocks(request))
	for remaining := blocks; s.phase == phaseActive; {
		if c.isWaiting {
			return false
		}
		next := c.findUnclaimed(remaining)
		switch {
		case next.Count == 0:
			return true
		case blocks.Count > maxChunkBlockCount && c.mapped != blocks:
			s.claimHoles(blocks)
			continue
		}
		next.Count = min(next.Count, maxChunkBlockCount)
		if c.copyingBlockCount+next.Count > maxCopyingBlockCount {
			return false
		}
		if !s.scratch.canBuffer(c.copyingBlockCount + next.Count) {
			// A disk that keeps each single delay short must not throttle the guest without limit.
			if s.scratch.measureBacklog() <= s.maxScratchDelay {
				return false
			}
			s.end(fmt.Errorf("the scratch disk needed more than %v (--max-delay) to write %d MiB",
				s.maxScratchDelay, maxBufferedBlockCount*block.Size>>20))
			break
		}
		s.copyBlocks(next, s.growsForZeroings && isLargeZeroing(request))
		remaining = rangeset.Between(next.End(), blocks.End())
	}
	return s.phase != phaseFrozen
}

func (s *Snapshot) copyBlocks(blocks rangeset.Range, growsSpace bool) {
	c := &s.copier
	c.claimed.Add(blocks)
	c.copying.Add(blocks)
	c.copyingBlockCount += blocks.Count
	buffer := bufferpool.AllocateAligned(int(blocks.Count) * block.Size)
	s.callVolume(newVolumeRequest(block.OpRead, blocks, buffer), func(read *block.Request) {
		c.copying.Remove(blocks)
		c.copyingBlockCount -= blocks.Count
		if read.Err != nil {
			s.end(fmt.Errorf("the volume failed to read the old content at offset %d: %w", read.Offset, read.Err))
		} else if err := s.scratch.storeBlocks(blocks, read.Data, growsSpace); err != nil {
			s.end(err)
		}
	})
}

// claimHoles preserves the holes within blocks without reading them, so that a large discard copies only data.
func (s *Snapshot) claimHoles(blocks rangeset.Range) {
	c := &s.copier
	c.isWaiting = true
	s.callVolume(newVolumeRequest(block.OpExtents, blocks, nil), func(request *block.Request) {
		c.isWaiting, c.mapped = false, blocks
		if request.Err == nil { // Otherwise every block is read.
			var holes rangeset.Set
			holes.Add(blocks)
			holes.RemoveSet(collectBlocks(request.Extents))
			c.claimed.AddSet(&holes)
		}
	})
}

func collectBlocks(extents []block.Extent) *rangeset.Set {
	blocks := &rangeset.Set{}
	for _, extent := range extents {
		blocks.Add(findBlocks(&block.Request{Offset: extent.Offset, Length: extent.Length}))
	}
	return blocks
}
