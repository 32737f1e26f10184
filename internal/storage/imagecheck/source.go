package imagecheck

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/datamap"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/recovery"
)

// readParallelism bounds the concurrent reads of one image at a start.
const readParallelism = 32

// Source gives a comparison its access to an image and its metadata.
type Source struct {
	// Blocks is the whole volume.
	Blocks rangeset.Range
	State  *logstate.State
	// MapImage lists the allocated blocks.
	MapImage datamap.Mapper
	// Examine reads up to checksum.MaxLookupCount blocks into buffer, and describes each.
	Examine func(t *task.Task, blocks rangeset.Range, buffer []byte) []recovery.Copy
	// HasPayload reports that Examine takes one of blocks from the group log, which says nothing about the image.
	HasPayload func(blocks rangeset.Range) bool
}

func (s *Source) examineBlocks(t *task.Task, blocks rangeset.Range) []recovery.Copy {
	return s.Examine(t, blocks, bufferpool.AllocateAligned(int(blocks.Count)*block.Size))
}

// CountNewestMismatches returns the number of the newest writes whose first block is readable, and matches no checksum.
func CountNewestMismatches(t *task.Task, s *Source) (mismatchCount int) {
	_ = task.ForEach(t, s.State.ListNewestWrites(s.Blocks), readParallelism, func(t *task.Task, index int64) error {
		blocks := rangeset.Range{First: index, Count: 1}
		if s.HasPayload(blocks) {
			return nil
		}
		if found := s.examineBlocks(t, blocks)[0]; !found.IsUnreadable && !found.Knows(found.Actual) {
			mismatchCount++
		}
		return nil
	})
	return mismatchCount
}
