package store

import (
	"errors"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
)

// This file implements ListExtents with a bounded amount of work.

const (
	// These are FS_IOC_FIEMAP, FIEMAP_EXTENT_LAST and FIEMAP_EXTENT_UNWRITTEN.
	fiemapRequest, fiemapLast, fiemapUnwritten = 0xc020660b, 1, 0x800
	// fiemapBatchSize bounds the file system's extents in one listed range.
	fiemapBatchSize = 512
)

// fiemapExtent is struct fiemap_extent of linux/fiemap.h.
type fiemapExtent struct {
	offset, _, length int64
	_                 [2]uint64
	flags             uint32
	_                 [3]uint32
}

// fiemap is struct fiemap of linux/fiemap.h, with an array of fiemapExtent.
type fiemap[Array any] struct {
	offset, length              int64
	_, mappedCount, capacity, _ uint32
	extents                     Array
}

// load lists the first extents of a range. It returns false if the file system cannot.
func (m *fiemap[Array]) load(fd int, offset, length int64) bool {
	m.offset, m.length, m.mappedCount, m.capacity = offset, length, 0, uint32(unsafe.Sizeof(m.extents)/unsafe.Sizeof(fiemapExtent{}))
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), fiemapRequest, uintptr(unsafe.Pointer(m)))
	return errno == 0
}

// extentCursor finds the ends of a file's ranges of data, in ascending order, up to end.
type extentCursor struct {
	fd      int
	end     int64
	batch   fiemap[[fiemapBatchSize]fiemapExtent]
	pending []fiemapExtent
}

// extentCursors spares each listing 28 KB of garbage.
var extentCursors = sync.Pool{New: func() any { return new(extentCursor) }}

// findDataEnd returns an offset up to which the data at start goes on. SEEK_HOLE has no bound, and visits every extent up to the
// next hole, which takes seconds in a large, fragmented file. So it runs only where FIEMAP lists no written extent, as on tmpfs.
func (c *extentCursor) findDataEnd(start int64) (int64, error) {
	for len(c.pending) > 0 && c.pending[0].offset+c.pending[0].length <= start {
		c.pending = c.pending[1:]
	}
	if len(c.pending) == 0 {
		if !c.batch.load(c.fd, start, c.end-start) {
			return unix.Seek(c.fd, start, unix.SEEK_HOLE) // It also reports an I/O error.
		}
		c.pending = c.batch.extents[:c.batch.mappedCount]
	}
	dataEnd := start
	for ; len(c.pending) > 0 && c.pending[0].offset <= dataEnd && c.pending[0].flags&fiemapUnwritten == 0; c.pending = c.pending[1:] {
		dataEnd = c.pending[0].offset + c.pending[0].length
	}
	if dataEnd <= start {
		return unix.Seek(c.fd, start, unix.SEEK_HOLE)
	}
	return dataEnd, nil
}

// listExtents lets only SEEK_DATA declare a hole. Unlike FIEMAP, it skips an unwritten extent only if the
// page cache holds nothing for it. A direct write converts its extent before it completes.
func (d *descriptor) listExtents(op *Op) error {
	op.Extents = op.Extents[:0]
	if d.medium == blockDevice {
		op.Extents = append(op.Extents, block.Extent{Offset: op.Offset, Length: op.Length})
		return nil
	}
	size, err := d.getSize()
	if err != nil {
		return err
	}
	end := op.Offset + op.Length
	cursor := extentCursors.Get().(*extentCursor)
	defer extentCursors.Put(cursor)
	cursor.fd, cursor.end, cursor.pending = d.fd, end, nil
	for offset := op.Offset; offset < end && len(op.Extents) < MaxExtents; {
		start, err := unix.Seek(d.fd, offset, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) || start >= end {
			break
		}
		if err != nil {
			return err
		}
		dataEnd, err := cursor.findDataEnd(start)
		if err != nil {
			return err
		}
		// FIEMAP also lists the extents beyond size. A concurrent Discard can make dataEnd equal to start.
		offset = min(end, (max(min(dataEnd, size), start+1)+block.Size-1)&^(block.Size-1))
		start &^= block.Size - 1
		op.Extents = append(op.Extents, block.Extent{Offset: start, Length: offset - start})
	}
	return nil
}
