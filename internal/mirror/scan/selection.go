package scan

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/wire"
)

// This file walks a set of selected blocks, which changes meanwhile.

const (
	// Selected blocks are searched for holes if they form a run of longRunBlocks, or as many lie within densitySpan.
	longRunBlocks, densitySpan = 256, 1024
	// maxGapBlocks bounds the unselected blocks that a chunk reads between two selected ones, to save a request.
	maxGapBlocks = 8
	// Up to batchSize scattered chunks start together, and so share their packets and system calls.
	batchSize = 8
)

func (s *scanner) scanSelected(t *task.Task, getSelected func() *rangeset.Set) (err error) {
	for remaining := s.Blocks; err == nil && getSelected().Overlaps(remaining); {
		var end int64
		if dense := findDenseRange(getSelected(), remaining); dense.Count > 0 {
			end, err = dense.End(), s.scanData(t, dense)
		} else {
			var batch []rangeset.Range
			var sizeBytes int64
			batch, end = gatherBatch(getSelected(), remaining)
			for _, chunk := range batch {
				sizeBytes += chunk.Count * block.Size
			}
			err = s.startWork(t, sizeBytes, s.nextDueAt, func(t *task.Task) error { return s.reconcileBatch(t, batch) })
		}
		remaining = rangeset.Between(end, remaining.End())
	}
	return err
}

// scanUnsyncedHoles joins no two runs in a chunk, since the blocks between them may need space on the peer.
func (s *scanner) scanUnsyncedHoles(t *task.Task) error {
	for remaining := s.Blocks; s.volume.GetUnsynced().Overlaps(remaining); {
		if s.IsCancelled() {
			return ErrCancelled
		}
		bounds := rangeset.Range{First: s.volume.GetUnsynced().FindRun(remaining.First, 1).First, Count: mapBlocks}.Intersect(remaining)
		grant := s.acquireGrant(t, 0, s.nextDueAt)
		holes, end, err := s.volume.FindUnsyncedHoles(t, bounds)
		s.Pacer.Release(grant)
		if err != nil {
			return err
		}
		for run := range holes.Runs(bounds) {
			if run.Count > wire.MaxBlockCount {
				err = s.scanData(t, run)
			} else {
				err = s.startChunk(t, run)
			}
			if err != nil {
				return err
			}
		}
		remaining = rangeset.Between(end, remaining.End())
	}
	return nil
}

// findDenseRange returns the range from the first selected block within bounds in which chunks would read nearly all blocks. It may be empty.
func findDenseRange(selected *rangeset.Set, bounds rangeset.Range) rangeset.Range {
	dense := selected.FindRun(bounds.First, mapBlocks)
	if dense.Count >= longRunBlocks {
		return dense.Intersect(bounds)
	}
	dense.Count = 0
	for dense.Count < mapBlocks && selected.CountRange(rangeset.Range{First: dense.End(), Count: densitySpan}) >= longRunBlocks {
		dense.Count += densitySpan
	}
	return dense.Intersect(bounds)
}

// gatherBatch returns up to batchSize chunks that fit one buffer together, and the index up to which they hold every selected block of bounds.
func gatherBatch(selected *rangeset.Set, bounds rangeset.Range) (batch []rangeset.Range, end int64) {
	end = bounds.First
	for freeBlocks := int64(wire.MaxBlockCount); len(batch) < batchSize; {
		next := selected.FindRun(end, 1).Intersect(bounds)
		if next.Count == 0 {
			return batch, bounds.End()
		}
		chunk := gatherChunk(selected, next.First, wire.MaxBlockCount).Intersect(bounds)
		if chunk.Count > freeBlocks {
			break
		}
		batch, freeBlocks, end = append(batch, chunk), freeBlocks-chunk.Count, chunk.End()
	}
	return batch, end
}

// gatherChunk returns the range from first, which is selected, to the last selected block that one read of up to maxCount blocks is worth including.
func gatherChunk(selected *rangeset.Set, first, maxCount int64) rangeset.Range {
	bounds, end := rangeset.Range{First: first, Count: maxCount}, first
	for run := range selected.Runs(bounds) {
		if run.First > end+maxGapBlocks {
			break
		}
		end = run.End()
	}
	return rangeset.Between(first, end)
}
