package volumestate

import (
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
)

const (
	maxBlockCount = 1 << 32
	// ExtentSize is the unit of State.Changed, in bytes.
	ExtentSize = 64 << 10
	// maxHeaderSize bounds the header, with the sizes and headers of all sections.
	maxHeaderSize = 4 << 10
	// maxRecordsSize holds the records of about 700 small writes.
	maxRecordsSize = 32 << 10
)

// getMaxBaseSize returns the size of the largest base of a volume with blockCount blocks, in which only
// segmentCount segments have sums or irregular sets.
func getMaxBaseSize(blockCount, segmentCount int64) int64 {
	const bitsPerExtent = 2*ExtentSize/block.Size + MaxBackupCount // Dirty and Bad have a bit for each block.
	bitmapSize := segmentCount * checksum.SegmentBlockCount * block.Size / ExtentSize * bitsPerExtent / 8
	const regularSegmentSize = 32 // One record of the summary, and one run in each of two sets.
	regularSize := divideRoundingUp(blockCount, checksum.SegmentBlockCount) * regularSegmentSize
	return maxHeaderSize + maxRecordsSize + regularSize + bitmapSize + checksum.GetMaxSummarySize(segmentCount)
}

// GetMaxSize returns the total size of the files of a volume with blockCount blocks, once all of it is allocated.
func GetMaxSize(blockCount int64) int64 {
	const areaCount, copyCount = 2, 2
	segmentCount := divideRoundingUp(blockCount, checksum.SegmentBlockCount)
	return copyCount * (segmentCount*checksum.SegmentSize + areaCount*getMaxBaseSize(blockCount, segmentCount))
}

// findSegments returns the segments of the table that hold the sums of blocks.
func findSegments(blocks rangeset.Range) rangeset.Range {
	const size = checksum.SegmentBlockCount
	return rangeset.Between(blocks.First/size, divideRoundingUp(blocks.End(), size))
}

// GetBlockCount returns the size of the volume.
func (s *State) GetBlockCount() int64 { return s.blockCount }

// Grow allocates the metadata of a volume of at least blockCount blocks. The next Store makes the size durable.
func (s *State) Grow(t *task.Task, blockCount int64) error {
	if blockCount > maxBlockCount {
		return fmt.Errorf("blockCount %d exceeds the limit of %d", blockCount, int64(maxBlockCount))
	}
	var segments rangeset.Range
	if !s.isSparse {
		segments = findSegments(rangeset.Range{Count: blockCount})
	}
	return s.allocateSegments(t, blockCount, segments)
}

// IsAllocated reports whether the metadata of blocks is allocated, as it always is unless the volume is sparse.
func (s *State) IsAllocated(blocks rangeset.Range) bool {
	segments := findSegments(blocks)
	return !s.isSparse || s.allocated.CountRange(segments) == segments.Count
}

// Allocate precedes the first write to blocks of a sparse volume. A discard does not need it.
func (s *State) Allocate(t *task.Task, blocks rangeset.Range) error {
	return s.allocateSegments(t, s.blockCount, findSegments(blocks))
}

// allocateSegments allocates the pages of segments in the table files, and their share of the state files.
func (s *State) allocateSegments(t *task.Task, blockCount int64, segments rangeset.Range) error {
	s.allocationMutex.Lock(t)
	defer s.allocationMutex.Unlock()
	var missing rangeset.Set
	missing.Add(segments)
	missing.RemoveSet(&s.allocated)
	blockCount = max(blockCount, s.blockCount)
	if err := s.reserveSpace(t, blockCount, s.allocated.Count()+missing.Count(), &missing); err != nil {
		return fmt.Errorf("allocate the metadata of %d blocks: %w", blockCount, err)
	}
	s.blockCount = blockCount
	s.allocated.AddSet(&missing)
	s.Table.SetBlockCount(blockCount)
	s.Table.LimitSummary(s.allocated.Count())
	return nil
}

func (s *State) reserveSpace(t *task.Task, blockCount, segmentCount int64, segments *rangeset.Set) error {
	for run := range segments.Runs(rangeset.Range{Count: maxBlockCount}) {
		if err := s.tableFiles.allocate(t, run.First*checksum.SegmentSize, run.Count*checksum.SegmentSize); err != nil {
			return err
		}
	}
	if blockCount != s.reservedBlockCount {
		if err := s.tableFiles.allocate(t, checksum.GetIntentOffset(blockCount), block.Size); err != nil {
			return err
		}
		s.reservedBlockCount = blockCount
	}
	return s.chain.reserve(t, getMaxBaseSize(blockCount, segmentCount))
}
