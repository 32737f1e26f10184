package volumestate

import (
	"cmp"
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
)

// This file allocates the four files. The state files grow in shares. A share has room for the sets of one segment
// and for checksum.RunsPerShare runs, and a thick volume has one for each segment.
//
// A sparse volume allocates only before a write-back of its table, which no guest waits for. Until then the sums of a
// segment are runs, and its sets cannot be more irregular than those.

const (
	maxBlockCount = 1 << 32
	// maxHeaderSize bounds the header, with the sizes and headers of all sections.
	maxHeaderSize = 4 << 10
	// maxRecordsSize holds the records of about 700 small writes.
	maxRecordsSize = 32 << 10
	// minSpareShares is the least that a sparse volume allocates ahead of its need.
	minSpareShares = 4
)

// space is what is allocated for a state.
type space struct {
	blockCount, shareCount int64
	isSparse               bool
	// segments holds the segments of the table whose pages are allocated.
	segments rangeset.Set
	mutex    task.Mutex
}

func countSegments(blockCount int64) int64 {
	return divideRoundingUp(blockCount, checksum.SegmentBlockCount)
}

// getMaxBaseSize returns the size of the largest base of a volume with blockCount blocks and shareCount shares.
func getMaxBaseSize(blockCount, shareCount int64) int64 {
	const bitsPerExtent = 2*block.ExtentSize/block.Size + MaxBitmapCount // Dirty and Bad have a bit for each block.
	bitmapSize := shareCount * checksum.SegmentBlockCount * block.Size / block.ExtentSize * bitsPerExtent / 8
	const regularSegmentSize = 32 // One record of the summary, and one run in each of two sets.
	regularSize := countSegments(blockCount) * regularSegmentSize
	return maxHeaderSize + maxRecordsSize + regularSize + bitmapSize + checksum.GetMaxSummarySize(shareCount)
}

// GetMaxSize returns the total size of the files of a volume with blockCount blocks, once all of it is allocated.
func GetMaxSize(blockCount int64) int64 {
	const areaCount, copyCount = 2, 2
	segmentCount := countSegments(blockCount)
	return copyCount * (segmentCount*checksum.SegmentSize + areaCount*getMaxBaseSize(blockCount, segmentCount))
}

// GetBlockCount returns the size of the volume.
func (s *State) GetBlockCount() int64 { return s.space.blockCount }

// Grow allocates the metadata of a volume of at least blockCount blocks. The next Store makes the size durable.
func (s *State) Grow(t *task.Task, blockCount int64) error {
	if blockCount > maxBlockCount {
		return fmt.Errorf("blockCount %d exceeds the limit of %d", blockCount, int64(maxBlockCount))
	}
	s.space.mutex.Lock(t)
	defer s.space.mutex.Unlock()
	blockCount = max(blockCount, s.space.blockCount)
	segments := s.Table.CollectStoredSegments()
	shareCount := cmp.Or(s.space.shareCount, s.countNeededShares(segments.Count())+minSpareShares)
	if !s.space.isSparse {
		segments.Add(rangeset.Range{Count: countSegments(blockCount)})
		shareCount = segments.Count()
	}
	intentOffset := checksum.GetIntentOffset(blockCount)
	err := s.allocatePages(t, segments)
	if err == nil {
		err = s.tableFiles.allocate(t, intentOffset, block.Size)
	}
	if err == nil {
		err = s.allocateShares(t, blockCount, shareCount)
	}
	if err != nil {
		return fmt.Errorf("allocate the metadata of %d blocks: %w", blockCount, err)
	}
	s.space.blockCount = blockCount
	s.Table.SetBlockCount(blockCount)
	return nil
}

// findAllocatedSegments spares Grow one operation for each run of a sparse table's stored segments, if both files occupy enough space for them.
func (s *State) findAllocatedSegments(t *task.Task, options Options) {
	segments := s.Table.CollectStoredSegments()
	if !s.space.isSparse || segments.IsEmpty() {
		return
	}
	isAllocated := true
	_ = t.Offload(func() error {
		for _, path := range ListPaths(options.Path)[2:] {
			info, err := options.FileSystem.Stat(path)
			isAllocated = isAllocated && err == nil && info.AllocatedBytes >= segments.Count()*checksum.SegmentSize
		}
		return nil
	})
	if isAllocated {
		s.space.segments.AddSet(segments)
	}
}

// prepareWriteBack allocates the pages of a segment, and more shares if the table has outgrown them.
func (s *State) prepareWriteBack(t *task.Task, segmentIndex int64) error {
	s.space.mutex.Lock(t)
	defer s.space.mutex.Unlock()
	var err error
	if neededCount := s.countNeededShares(s.space.segments.Count() + 1); neededCount > s.space.shareCount {
		err = s.allocateShares(t, s.space.blockCount, neededCount+max(neededCount/4, minSpareShares))
	}
	// A write-back frees memory, so only a segment without a share depends on that growth.
	if err != nil && !s.space.segments.Contains(segmentIndex) && s.space.segments.Count() >= s.space.shareCount {
		return err
	}
	var segments rangeset.Set
	segments.Add(rangeset.Range{First: segmentIndex, Count: 1})
	return s.allocatePages(t, &segments)
}

// countNeededShares returns the shares for the table's runs, and for segmentCount segments with pages.
func (s *State) countNeededShares(segmentCount int64) int64 {
	return segmentCount + s.Table.GetRunCapacity()/checksum.RunsPerShare
}

// allocatePages allocates the pages of those segments that lack them, and changes segments.
func (s *State) allocatePages(t *task.Task, segments *rangeset.Set) error {
	segments.RemoveSet(&s.space.segments)
	for run := range segments.Runs(rangeset.Range{Count: maxBlockCount}) {
		op := store.Op{Kind: store.Allocate, Offset: run.First * checksum.SegmentSize, Length: run.Count * checksum.SegmentSize}
		if err := s.tableFiles.run(t, op); err != nil {
			return err
		}
		s.space.segments.Add(run)
	}
	return nil
}

func (s *State) allocateShares(t *task.Task, blockCount, shareCount int64) error {
	shareCount = min(shareCount, countSegments(blockCount))
	if err := s.chain.reserve(t, getMaxBaseSize(blockCount, shareCount)); err != nil {
		return err
	}
	s.space.shareCount = shareCount
	s.Table.LimitSummary(shareCount)
	return nil
}
