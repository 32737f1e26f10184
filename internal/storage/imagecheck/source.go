package imagecheck

import (
	"errors"
	"sync/atomic"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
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
	// MapImage lists the allocated blocks, and MapData also those that the metadata says may hold data.
	MapImage, MapData datamap.Mapper
	// Examine reads up to checksum.MaxLookupCount blocks into buffer, and describes each.
	Examine func(t *task.Task, blocks rangeset.Range, buffer []byte) []recovery.Copy
	// HasPayload reports that Examine takes one of blocks from the group log, which says nothing about the image.
	HasPayload func(blocks rangeset.Range) bool
	// HasRebooted means that the log may lack the last writes.
	HasRebooted bool
}

func (s *Source) examineBlocks(t *task.Task, blocks rangeset.Range) []recovery.Copy {
	return s.Examine(t, blocks, bufferpool.AllocateAligned(int(blocks.Count)*block.Size))
}

// examineAll passes the blocks that mapData lists to visit, and stores its position in doneBytes. It ends at the first error.
func (s *Source) examineAll(t *task.Task, mapData datamap.Mapper, doneBytes *atomic.Int64, visit func(rangeset.Range, []recovery.Copy) error) error {
	var chunks task.Group
	var freeBuffers [][]byte
	examineChunk := func(t *task.Task, chunk rangeset.Range) error {
		if len(freeBuffers) == 0 {
			freeBuffers = append(freeBuffers, bufferpool.AllocateAligned(checksum.MaxLookupCount*block.Size))
		}
		buffer := freeBuffers[len(freeBuffers)-1]
		freeBuffers = freeBuffers[:len(freeBuffers)-1]
		copies := s.Examine(t, chunk, buffer)
		freeBuffers = append(freeBuffers, buffer)
		return visit(chunk, copies)
	}
	err := datamap.Walk(t, s.Blocks, mapData, func(part rangeset.Range, data *rangeset.Set) error {
		for run := data.FindRun(part.First, 1); run.Count > 0; {
			chunk := rangeset.Range{First: run.First, Count: checksum.MaxLookupCount}.Intersect(part)
			if !chunks.Go(t, readParallelism, func(t *task.Task) error { return examineChunk(t, chunk) }) {
				return chunks.Wait(t)
			}
			doneBytes.Store(chunk.First * block.Size)
			run = data.FindRun(chunk.End(), 1)
		}
		return nil
	})
	return errors.Join(err, chunks.Wait(t))
}

// isKnownContent reports that the block at index matches its checksum, or that of a logged write. recorded is State.CollectRecords().
func (s *Source) isKnownContent(recorded *rangeset.Set, index int64, found recovery.Copy) bool {
	return found.Knows(found.Actual) || recorded.Contains(index) && s.State.HasRecord(index, &found)
}

// examineNewestWrites returns the image's readable copies of the first blocks of the newest writes.
func (s *Source) examineNewestWrites(t *task.Task) []recovery.Copy {
	return s.examineIndexes(t, s.State.ListNewestWrites(s.Blocks))
}

// examineIndexes returns the image's readable copies of the blocks at indexes that have no payload.
func (s *Source) examineIndexes(t *task.Task, indexes []int64) (copies []recovery.Copy) {
	_ = task.ForEach(t, indexes, readParallelism, func(t *task.Task, index int64) error {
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
