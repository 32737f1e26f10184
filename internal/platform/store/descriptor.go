package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const readStepSize, maxReadStepDuration = 128 << 10, 2 * time.Millisecond

// medium is the kind of storage behind a descriptor.
type medium uint8

const (
	diskFile medium = iota
	memoryFile
	blockDevice
)

// descriptor performs operations with blocking system calls. Its methods are
// idempotent, and may run concurrently.
type descriptor struct {
	fd     int
	medium medium
	zeros  []byte
	// overwrites is nil except on XFS.
	overwrites *overwriteDetector
	// sizeMutex keeps one Extend from truncating what another has added.
	sizeMutex sync.Mutex
	zeroMutex sync.Mutex
	// onScanError is nil until SetScanErrorHandler.
	onScanError func(offset int64, err error)
	// shortage is the latest one of any file of the Disk, or nil.
	shortage *atomic.Pointer[shortage]
	// punchReserve is nil except on the XFS that holds the reserve.
	punchReserve *reserve
}

// isFileOf reports that fd is a regular file on a file system of the given type.
func isFileOf(fd int, medium medium, fileSystemType int64) bool {
	var fileSystem unix.Statfs_t
	return medium == diskFile && unix.Fstatfs(fd, &fileSystem) == nil && fileSystem.Type == fileSystemType
}

// perform executes op. It leaves the sync of a durable write to the caller.
func (d *descriptor) perform(op *Op) error {
	for {
		err := d.dispatch(op)
		if d.medium == blockDevice && (op.Kind == Write && err != nil || op.Kind == Discard || op.Kind == WriteZeros) {
			err = cmp.Or(d.checkCapacity(op), err)
		}
		if IsNoSpace(err) && d.isStillFull() {
			return errStillFull
		} else if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (d *descriptor) dispatch(op *Op) error {
	switch op.Kind {
	case Read:
		if op.Process != nil {
			return d.readInSteps(op.Data, op.Offset)
		}
		return d.read(op.Data, op.Offset)
	case Write:
		if len(op.Gathered) > 0 {
			return d.writeGathered(op)
		}
		return d.write(op.Data, op.Offset)
	case Sync:
		return unix.Fdatasync(d.fd)
	case Discard:
		return d.discard(op)
	case WriteZeros:
		return d.zeroInSteps(op, op.Length, d.writeZeros)
	case ListExtents:
		return d.listExtents(op)
	case Extend:
		return d.extend(op)
	case Allocate:
		return unix.Fallocate(d.fd, unix.FALLOC_FL_KEEP_SIZE, op.Offset, op.Length)
	case GetSize:
		size, err := d.getSize()
		op.Offset = size
		return err
	}
	return unix.EINVAL
}

// getSize fails for a block device of 0 bytes, which is how Linux presents a dead drive.
func (d *descriptor) getSize() (int64, error) {
	size, err := unix.Seek(d.fd, 0, io.SeekEnd)
	if err == nil && size == 0 && d.medium == blockDevice {
		err = newCapacityError(size)
	}
	return size, err
}

func newCapacityError(size int64) error {
	return fmt.Errorf("%w: the block device has no bytes beyond offset %d", unix.EIO, size)
}

// checkCapacity fails if a block device ends before the range of op. Beyond the end, Linux fails a write
// with ENOSPC, and skips a zeroing without an error.
func (d *descriptor) checkCapacity(op *Op) error {
	size, err := d.getSize()
	if err == nil && size < op.Offset+max(op.Length, op.GetDataLength()) {
		err = newCapacityError(size)
	}
	return err
}

// readInSteps lets the guests' requests pass between the parts of a scan's read. After a slow step it reads
// all the rest, since each request costs much on a disk that is bound by seeks or by an IOPS limit.
func (d *descriptor) readInSteps(data []byte, offset int64) error {
	for isFast := true; isFast && len(data) > readStepSize; {
		start := time.Now()
		if err := d.read(data[:readStepSize], offset); err != nil {
			return err
		}
		data, offset, isFast = data[readStepSize:], offset+readStepSize, time.Since(start) < maxReadStepDuration
	}
	return d.read(data, offset)
}

func (d *descriptor) read(data []byte, offset int64) error {
	for len(data) > 0 {
		count, err := unix.Pread(d.fd, data, offset)
		if err != nil {
			return err
		}
		data, offset = data[count:], offset+int64(count)
		if d.medium == blockDevice && count == 0 {
			return newCapacityError(offset)
		} else if count == 0 {
			break
		}
		if len(data) > 0 && d.medium != blockDevice {
			// A short read is the end of the file, or precedes an error that the next read reports.
			size, err := d.getSize()
			if err != nil {
				return err
			}
			if offset >= size {
				break
			}
		}
	}
	clear(data)
	return nil
}

// write writes all of data.
func (d *descriptor) write(data []byte, offset int64) error {
	for len(data) > 0 {
		count, err := unix.Pwrite(d.fd, data, offset)
		if err != nil {
			return err
		}
		if count == 0 {
			return io.ErrShortWrite
		}
		data, offset = data[count:], offset+int64(count)
	}
	return nil
}

// writeGathered writes all of op.Data and op.Gathered.
func (d *descriptor) writeGathered(op *Op) error {
	var array [64]unix.Iovec // unix.Pwritev allocates for more than eight.
	vectors := appendVectors(appendVectors(array[:0], op.Data), op.Gathered...)
	result, _, errno := unix.Syscall6(unix.SYS_PWRITEV, uintptr(d.fd),
		uintptr(unsafe.Pointer(&vectors[0])), uintptr(len(vectors)), uintptr(op.Offset), 0, 0)
	if errno != 0 {
		return errno
	}
	// After a short write, the remaining buffers follow one by one.
	writtenCount, offset := int(result), op.Offset
	for _, vector := range vectors {
		buffer := unsafe.Slice(vector.Base, vector.Len)
		skippedCount := min(writtenCount, len(buffer))
		if err := d.write(buffer[skippedCount:], offset+int64(skippedCount)); err != nil {
			return err
		}
		writtenCount, offset = writtenCount-skippedCount, offset+int64(len(buffer))
	}
	return nil
}

func (d *descriptor) extend(op *Op) error {
	d.sizeMutex.Lock()
	defer d.sizeMutex.Unlock()
	size, err := d.getSize()
	op.Offset = size
	if err != nil || size >= op.Length {
		return err
	}
	if d.medium == blockDevice {
		return fmt.Errorf("the block device has %d bytes, fewer than the required %d", size, op.Length)
	}
	return unix.Ftruncate(d.fd, op.Length)
}
