package imagecheck

import (
	"twindisk/internal/block"
	"twindisk/internal/bufferpool"
	"twindisk/internal/datamap"
	"twindisk/internal/logstate"
	"twindisk/internal/rangeset"
	"twindisk/internal/recovery"
	"twindisk/internal/task"
)

// readParallelism bounds the concurrent reads of one image at a start.
const readParallelism = 32

// Source gives a comparison its access to an image and its metadata.
type Source struct {
	// Blocks is the whole volume.
	Blocks rangeset.Range
	State  *logstate.State
	// MapImage lists the allocated blocks, and MapData also those that the metadata says may hold data.
	MapImage, MapData datamap.Mapper
	// Examine reads up to checksum.MaxLookupCount blocks into buffer, and describes each.
	Examine func(t *task.Task, blocks rangeset.Range, buffer []byte) []recovery.Copy
	// HasPayload reports that Examine takes one of blocks from the group log, which says nothing about the image.
	HasPayload func(blocks rangeset.Range) bool
}

func (s *Source) examineBlocks(t *task.Task, blocks rangeset.Range) []recovery.Copy {
	return s.Examine(t, blocks, bufferpool.AllocateAligned(int(blocks.Count)*block.Size))
}

// examineNewestWrites returns the image's readable copies of the first blocks of the newest writes.
func (s *Source) examineNewestWrites(t *task.Task) (copies []recovery.Copy) {
	_ = task.ForEach(t, s.State.ListNewestWrites(s.Blocks), readParallelism, func(t *task.Task, index int64) error {
		blocks := rangeset.Range{First: index, Count: 1}
		if s.HasPayload(blocks) {
			return nil
		}
		found := s.examineBlocks(t, blocks)[0]
		if !found.IsUnreadable {
			copies = append(copies, found)
		}
		return nil
	})
	return copies
}
