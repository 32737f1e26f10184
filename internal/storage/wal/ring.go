package wal

import (
	"errors"
	"iter"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

const (
	// The first file has every batch, and the second only those of a mirrored log.
	firstFile, secondFile, fileCount = 0, 1, 2
	// stepSize is the unit of copying and erasing. It bounds the time for which they delay a checkpoint or a batch.
	stepSize = 1 << 20
)

// offsetRange is the offsets from start up to end. It is empty if end is not greater than start.
type offsetRange struct{ start, end Offset }

// ring maps offsets to the files. An offset's bytes are at its remainder by size, after the header.
type ring struct {
	files [fileCount]store.File
	size  int64
}

func (r *ring) getFileOffset(offset Offset) int64 {
	return ringFileOffset + int64(offset%Offset(r.size))
}

// getContiguousSize returns the number of bytes from offset to the end of the files.
func (r *ring) getContiguousSize(offset Offset) int {
	return int(r.size - int64(offset%Offset(r.size)))
}

// splitBuffer yields the file offset of each contiguous part of the buffer for offset.
func (r *ring) splitBuffer(offset Offset, buffer []byte) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		size := min(len(buffer), r.getContiguousSize(offset))
		if yield(r.getFileOffset(offset), buffer[:size]) && size < len(buffer) {
			yield(ringFileOffset, buffer[size:])
		}
	}
}

func (r *ring) runOp(t *task.Task, fileIndex int, op *store.Op) error {
	return store.RunOp(t, r.files[fileIndex], op)
}

// transfer reads, or durably writes, the buffer for offset.
func (r *ring) transfer(t *task.Task, kind store.Kind, fileIndex int, offset Offset, buffer []byte) error {
	for fileOffset, part := range r.splitBuffer(offset, buffer) {
		op := &store.Op{Kind: kind, Offset: fileOffset, Data: part, IsDurable: kind == store.Write}
		if err := r.runOp(t, fileIndex, op); err != nil {
			return err
		}
	}
	return nil
}

// copyRange durably copies offsets from the other file to the file with the index target.
func (r *ring) copyRange(t *task.Task, target int, offsets offsetRange) error {
	buffer := bufferpool.AllocateAligned(int(min(offsets.end-offsets.start, stepSize)))
	for offset := offsets.start; offset < offsets.end; offset += stepSize {
		step := buffer[:min(offsets.end-offset, stepSize)]
		if err := r.transfer(t, store.Read, 1-target, offset, step); err != nil {
			return err
		}
		if err := r.transfer(t, store.Write, target, offset, step); err != nil {
			return err
		}
	}
	return nil
}

func (r *ring) writeHeader(t *task.Task, fileIndex int, slot int64, content []byte) error {
	write := &store.Op{Kind: store.Write, Offset: slot * block.Size, Data: content, IsDurable: true}
	return r.runOp(t, fileIndex, write)
}

// forEachFile runs body for both files concurrently.
func (r *ring) forEachFile(t *task.Task, body func(t *task.Task, fileIndex int) error) error {
	return task.ForEach(t, []int{firstFile, secondFile}, fileCount, body)
}

// getFileSize returns the size of a file in whole blocks.
func (r *ring) getFileSize(t *task.Task, fileIndex int) (int64, error) {
	op := &store.Op{Kind: store.GetSize}
	err := r.runOp(t, fileIndex, op)
	return int64(roundUpToBlocks(int(op.Offset))), err
}

// writeZeros durably allocates and zeroes the bytes of a file from start up to end.
func (r *ring) writeZeros(t *task.Task, fileIndex int, start, end int64) error {
	if start >= end {
		return nil
	}
	if err := r.runOp(t, fileIndex, &store.Op{Kind: store.WriteZeros, Offset: start, Length: end - start}); err != nil {
		return err
	}
	return r.runOp(t, fileIndex, &store.Op{Kind: store.Sync})
}

// zeroRange durably zeroes offsets in a file.
func (r *ring) zeroRange(t *task.Task, fileIndex int, offsets offsetRange) error {
	for offset := offsets.start; offset < offsets.end; {
		size := min(int64(offsets.end-offset), int64(r.getContiguousSize(offset)))
		if err := r.writeZeros(t, fileIndex, r.getFileOffset(offset), r.getFileOffset(offset)+size); err != nil {
			return err
		}
		offset += Offset(size)
	}
	return nil
}

// allocateFiles extends a lost or truncated file, so that each batch is an overwrite.
func (r *ring) allocateFiles(t *task.Task) error {
	return r.forEachFile(t, func(t *task.Task, fileIndex int) error {
		fileSize, err := r.getFileSize(t, fileIndex)
		if err != nil {
			return err
		}
		return r.writeZeros(t, fileIndex, fileSize, ringFileOffset+r.size)
	})
}

// zeroFiles erases all headers first, because a partly erased ring could pass for an intact, shorter log.
func (r *ring) zeroFiles(t *task.Task) error {
	if !faultpoint.IsActive("log-reset-keeps-header") {
		zeros := bufferpool.AllocateAligned(ringFileOffset)
		err := r.forEachFile(t, func(t *task.Task, fileIndex int) error {
			return r.writeHeader(t, fileIndex, 0, zeros)
		})
		if err != nil {
			return err
		}
	}
	return r.forEachFile(t, func(t *task.Task, fileIndex int) error {
		fileSize, err := r.getFileSize(t, fileIndex)
		if err != nil {
			return err
		}
		return r.writeZeros(t, fileIndex, 0, max(fileSize, ringFileOffset+r.size))
	})
}

func (r *ring) closeFiles(t *task.Task) error {
	files := r.files
	r.files = [fileCount]store.File{}
	return t.Offload(func() (err error) {
		for _, file := range files {
			if file != nil {
				err = errors.Join(err, file.Close())
			}
		}
		return err
	})
}
