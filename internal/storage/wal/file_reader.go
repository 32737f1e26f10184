package wal

import (
	"errors"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// A fileReader reads windowSize bytes at once, in concurrent operations of readSize bytes.
const windowSize, readSize = 8 << 20, 512 << 10

var errNoHeader = errors.New("the file has no valid header")

// fileReader reads the ring of one file through a window. An unreadable block reads as zeros.
type fileReader struct {
	ring      *ring
	fileIndex int
	// hasHeader is false for a file that was lost or replaced.
	hasHeader bool

	window []byte
	loaded offsetRange
	// readErrors holds the errors of the unreadable blocks.
	readErrors map[Offset]error
}

func newFileReader(r *ring, fileIndex int, hasHeader bool) *fileReader {
	return &fileReader{
		ring: r, fileIndex: fileIndex, hasHeader: hasHeader,
		window: bufferpool.AllocateAligned(int(min(r.size, windowSize))), readErrors: map[Offset]error{},
	}
}

// read returns size bytes at offset, which are valid until the next call.
func (r *fileReader) read(t *task.Task, offset Offset, size int) []byte {
	if offset < r.loaded.start || offset+Offset(size) > r.loaded.end {
		r.loaded = offsetRange{offset, offset + Offset(len(r.window))}
		var reads task.Group
		for start := 0; start < len(r.window); start += readSize {
			reads.Go(t, windowSize/readSize, func(t *task.Task) error {
				r.loadPart(t, offset+Offset(start), r.window[start:min(start+readSize, len(r.window))])
				return nil
			})
		}
		_ = reads.Wait(t) // readErrors has the errors.
	}
	return r.window[offset-r.loaded.start:][:size]
}

func (r *fileReader) loadPart(t *task.Task, offset Offset, part []byte) {
	if r.ring.transfer(t, store.Read, r.fileIndex, offset, part) == nil {
		return
	}
	for content := range slices.Chunk(part, block.Size) {
		if err := r.ring.transfer(t, store.Read, r.fileIndex, offset, content); err != nil {
			clear(content)
			r.readErrors[offset] = err
		}
		offset += block.Size
	}
}

// readBatchHeader returns false unless the block at offset is plausible as the start of a batch of the log with h.
func (r *fileReader) readBatchHeader(t *task.Task, offset Offset, h header) (batchHeader, bool) {
	b := decodeBatchHeader(r.read(t, offset, block.Size))
	return b, b.offset == offset && b.durable <= offset &&
		b.entriesEnd >= batchHeaderSize && b.payloadSize%block.Size == 0 &&
		b.getSize() <= getMaxBatchSize(h.size) && offset+Offset(b.getSize()) <= h.start+Offset(h.size)
}

// readBatch returns nil unless the log with h has written a batch for offset. It does not verify the payloads.
func (r *fileReader) readBatch(t *task.Task, offset Offset, h header) (batchHeader, []byte) {
	b, isPlausible := r.readBatchHeader(t, offset, h)
	if !isPlausible {
		return b, nil
	}
	content := r.read(t, offset, b.getSize())
	if computeBatchChecksum(content[:b.entriesEnd], h.secret) != b.checksum {
		return b, nil
	}
	return b, content
}

// checkReadable returns an error if the file may have had a valid batch at offset that it cannot deliver.
func (r *fileReader) checkReadable(t *task.Task, offset Offset, h header) error {
	if !r.hasHeader {
		return errNoHeader
	}
	end := offset + block.Size
	if b, isPlausible := r.readBatchHeader(t, offset, h); isPlausible {
		end = offset + Offset(b.getSize())
	}
	for ; offset < end; offset += block.Size {
		if err := r.readErrors[offset]; err != nil {
			return err
		}
	}
	return nil
}
