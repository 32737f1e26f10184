package store

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// overwriteDetector finds the writes to an XFS file that need no RWF_NOWAIT. XFS refuses that flag
// whenever it must update the file's timestamps, which is once per clock tick. Without the flag,
// an overwrite waits only for the journal to accept that update, as it does on ext4 with the flag.
type overwriteDetector struct {
	fd int
	// changeCount counts the operations on threads that may hold the inode's locks across disk I/O.
	changeCount atomic.Int32
}

// newOverwriteDetector returns nil unless fd is a regular file on XFS. It blocks.
func newOverwriteDetector(fd int, medium medium) *overwriteDetector {
	if !isFileOf(fd, medium, unix.XFS_SUPER_MAGIC) {
		return nil
	}
	d := &overwriteDetector{fd: fd}
	d.isWritten(0, 1) // The first lookup reads the whole extent list, which then stays in memory.
	return d
}

// countThreadOperation adds delta when op starts or ends on a thread.
func (d *overwriteDetector) countThreadOperation(op *Op, delta int32) {
	if d != nil && op.Kind != Read && op.Kind != ListExtents && op.Kind != GetSize {
		d.changeCount.Add(delta)
	}
}

// isOverwrite reports whether op is a write that neither allocates nor waits for an operation that does.
func (d *overwriteDetector) isOverwrite(op *Op) bool {
	return d != nil && op.Kind == Write && d.changeCount.Load() == 0 && d.isWritten(op.Offset, op.GetDataLength())
}

// isWritten reports whether a few initialized and unshared extents cover the range.
func (d *overwriteDetector) isWritten(offset, length int64) bool {
	var result fiemap[[4]fiemapExtent]
	if !result.load(d.fd, offset, length) {
		return false
	}
	end := offset
	for _, extent := range result.extents[:result.mappedCount] {
		if extent.offset > end || extent.flags&^fiemapLast != 0 {
			return false
		}
		end = extent.offset + extent.length
	}
	return end >= offset+length
}
