package writelog

import (
	"cmp"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/metadata"
)

// This file reads the generations in one file of a Group.

// groupCopy is one generation, as far as one file holds it. The zero value is older than any other.
type groupCopy struct {
	header       batchHeader
	segmentIndex int
	// content holds the valid batches.
	content []byte
}

func (c groupCopy) isMissing() bool { return len(c.content) == 0 }

func compareGroupCopies(a, b groupCopy) int {
	return cmp.Or(cmp.Compare(a.header.generation, b.header.generation), cmp.Compare(len(a.content), len(b.content)))
}

func (c groupCopy) applyTo(target *groupContent) {
	target.segmentIndex = c.segmentIndex
	for batches := c.content; len(batches) > 0; {
		_, length := decodeBatchHeader(batches)
		target.applyRecords(batches[batchHeaderSize:length])
		batches = batches[roundUpToBlocks(length):]
	}
}

// fileReader reads the segments of one file from their starts.
type fileReader struct {
	file     store.File
	contents [segmentCount][]byte
	// readErrors concerns only the blocks that were needed.
	readErrors metadata.ReadErrors
}

// readNewestCopy returns the newest generation whose owner isAccepted selects.
func (r *fileReader) readNewestCopy(t *task.Task, isAccepted func(owner uint64) bool) (newest groupCopy) {
	var candidates []groupCopy
	for index := range segmentCount {
		if r.readUpTo(t, index, block.Size) {
			header, _ := decodeBatchHeader(r.contents[index])
			candidates = append(candidates, groupCopy{header: header, segmentIndex: index})
		}
	}
	slices.SortStableFunc(candidates, compareGroupCopies)
	for _, candidate := range slices.Backward(candidates) {
		if newest.isMissing() && isAccepted(candidate.header.owner) {
			newest = r.readCopy(t, candidate.segmentIndex)
		}
	}
	return newest
}

// readUpTo reports whether the first size bytes of a segment are read. It reads ahead by as much as it has.
func (r *fileReader) readUpTo(t *task.Task, segmentIndex int, size int64) bool {
	content := &r.contents[segmentIndex]
	read := func(end int64) error {
		offset := int64(len(*content))
		*content = growSegmentBuffer(t, *content, end)
		op := store.Op{Kind: store.Read, Offset: getSegmentOffset(segmentIndex) + offset, Data: (*content)[offset:end]}
		if metadata.RunOp(t, r.file, &op) == nil {
			*content = (*content)[:end]
		}
		return op.Err
	}
	oldSize := int64(len(*content))
	if oldSize < size && size <= segmentSize && read(min(max(size, 2*oldSize), segmentSize)) != nil {
		_ = r.readErrors.Retry(func() error { return read(size) }) // It remembers the error.
	}
	return int64(len(*content)) >= size
}

// growSegmentBuffer returns content in an aligned buffer with a capacity of at least size. A large
// buffer has room for the whole segment, because each copy would fault in new pages during the start.
func growSegmentBuffer(t *task.Task, content []byte, size int64) []byte {
	const maxExactSize = 512 << 10
	if size <= int64(cap(content)) {
		return content
	}
	if size <= maxExactSize {
		return append(bufferpool.AllocateAligned(int(size))[:0], content...)
	}
	_ = t.Offload(func() error { // The runtime may zero the whole buffer, which is too long for a turn.
		content = append(bufferpool.AllocateAligned(segmentSize)[:0], content...)
		return nil
	})
	return content
}

// readCopy follows a segment to its first invalid batch.
func (r *fileReader) readCopy(t *task.Task, segmentIndex int) (found groupCopy) {
	for start := int64(0); r.readUpTo(t, segmentIndex, start+block.Size); {
		header, length := decodeBatchHeader(r.contents[segmentIndex][start:])
		isNext := int64(header.offset) == start && (start == 0 || header.owner == found.header.owner && header.generation == found.header.generation)
		end := start + roundUpToBlocks(length)
		if !isNext || length < batchHeaderSize || !r.readUpTo(t, segmentIndex, end) || !isBatchIntact(r.contents[segmentIndex][start:][:length]) {
			break
		}
		found, start = groupCopy{header, segmentIndex, r.contents[segmentIndex][:end]}, end
	}
	return found
}
