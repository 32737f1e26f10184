package writelog

import (
	"cmp"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/metadata"
)

// This file gives each generation of a Group its segment of the files, and allocates the segments.

const (
	segmentCount, segmentSize = 5, 16 << 20
	// maxPayloadSegmentCount leaves two segments between which the generations can alternate, however long a volume keeps its payloads.
	maxPayloadSegmentCount = segmentCount - 2
	// Beyond the first batch, a segment has room for minBatchRoom bytes, and
	// one more for each volumeBytesPerBatchByte of the volumes, up to maxBatchRoom.
	minBatchRoom, maxBatchRoom, volumeBytesPerBatchByte = 64 << 10, 6 << 20, 32 << 10
	// That further room takes at most 1/fileSystemDivisor of a small file system, which its volumes may far exceed.
	fileSystemDivisor = 16
)

// segment is the part of each file that holds one generation.
type segment struct {
	generation uint64
	// writtenEnd follows the last batch that was submitted, and durableEnd the last one that is complete.
	writtenEnd, durableEnd int64
	// payloadCount counts the payloads that keep the segment from being reused.
	payloadCount int
}

// segmentRing is the part of a Group that manages the space of its files.
type segmentRing struct {
	segments [segmentCount]segment
	// current is the index of the segment that takes the next batch, and durable that of the newest complete batch.
	current, durable int
	// capacity is the size to which each segment must be allocated.
	capacity int64
	// hasGeneration means that every file has a generation of this process, so only its payloads need another segment.
	hasGeneration bool
	// allocatedCount counts the pairs of a file and a segment that have been allocated to capacity.
	allocatedCount int
	isAllocating   bool
	// hasReadError marks the files whose unreadable sectors the allocation must overwrite.
	hasReadError [len(GroupSuffixes)]bool
}

func getSegmentOffset(index int) int64 { return int64(index) * segmentSize }

// getBatchRoom returns the bytes that a segment has beyond its first batch.
func (v VolumeList) getBatchRoom() int64 {
	extraBytes := v.TotalBytes / volumeBytesPerBatchByte
	if v.FileSystemBytes > 0 {
		extraBytes = min(extraBytes, v.FileSystemBytes/fileSystemDivisor/int64(segmentCount*len(GroupSuffixes)))
	}
	return min(minBatchRoom+extraBytes, maxBatchRoom)
}

func (g *Group) setCapacity(volumeCount int, batchRoom int64) {
	pageLimit := min(max(totalGroupPageCount/max(volumeCount, 1), minGroupPageCount), maxGroupPageCount)
	g.pageLimit.Store(int64(pageLimit))
	stateSize := volumeCount * (recordHeaderSize + pageLimit*maxRecordPageSize)
	capacity := min(roundUpToBlocks(stateSize+int(batchRoom)), segmentSize)
	if capacity > g.capacity {
		g.capacity, g.allocatedCount = capacity, 0
		g.payloadRoom.Store((maxPayloadSegmentCount - 1) * capacity)
	}
}

// hasRoom reports whether the current generation can take a batch of size bytes.
func (r *segmentRing) hasRoom(size int) bool {
	return r.segments[r.current].writtenEnd+roundUpToBlocks(size) <= r.capacity
}

// enterFreeSegment selects the segment of a new generation.
func (r *segmentRing) enterFreeSegment(generation uint64) {
	r.current = 0
	for r.current == r.durable || r.segments[r.current].payloadCount > 0 {
		r.current++
	}
	r.segments[r.current] = segment{generation: generation}
}

// listPayloadGenerations returns the generations with payloads, oldest first.
func (r *segmentRing) listPayloadGenerations() (extents []generationExtent) {
	for index, s := range r.segments {
		if s.payloadCount > 0 {
			extents = append(extents, generationExtent{s.generation, index, s.durableEnd})
		}
	}
	slices.SortFunc(extents, func(a, b generationExtent) int { return cmp.Compare(a.generation, b.generation) })
	return extents
}

// mayHoldPayloads reports whether the current generation may take a payload.
func (r *segmentRing) mayHoldPayloads() bool {
	return r.segments[r.current].payloadCount > 0 || len(r.listPayloadGenerations()) < maxPayloadSegmentCount
}

// startAllocation allocates one segment of one file, if any needs it. Batches wait meanwhile.
func (g *Group) startAllocation() {
	if !g.hasGeneration || g.allocatedCount == segmentCount*len(g.files) {
		return
	}
	segmentIndex, fileIndex := g.allocatedCount/len(g.files), g.allocatedCount%len(g.files)
	g.isAllocating = true
	g.allocatedCount++
	g.Go(func(t *task.Task) {
		_ = g.allocate(t, segmentIndex, fileIndex) // A batch that lacks space fails by itself.
		g.hasReadError[fileIndex] = g.hasReadError[fileIndex] && segmentIndex < segmentCount-1
		g.isAllocating = false
		g.startNext()
	})
}

// allocate zeroes the unused part of a segment from its first hole on. After a read error it
// zeroes all of that part, which makes the disk replace unreadable sectors.
func (g *Group) allocate(t *task.Task, segmentIndex, fileIndex int) error {
	file, segmentOffset := g.files[fileIndex], getSegmentOffset(segmentIndex)
	start, end := segmentOffset+g.segments[segmentIndex].writtenEnd, segmentOffset+g.capacity
	if start < end && !g.hasReadError[fileIndex] {
		list := store.Op{Kind: store.ListExtents, Offset: start, Length: end - start}
		if metadata.RunOp(t, file, &list) == nil && len(list.Extents) > 0 && list.Extents[0].Offset == start {
			start += list.Extents[0].Length
		}
	}
	if start >= end {
		t.Yield()
		return nil
	}
	if err := metadata.RunOp(t, file, &store.Op{Kind: store.WriteZeros, Offset: start, Length: end - start}); err != nil {
		return err
	}
	return metadata.RunOp(t, file, &store.Op{Kind: store.Sync})
}
