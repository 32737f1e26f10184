package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
)

// This file executes Discard and WriteZeros. Their cost is unknown in advance: microseconds for a
// hole, seconds for the same length of data. So they run in steps, whose size adapts to their duration.

const (
	zeroChunkSize = 8 << 20
	// scanChunkSize is the size of the reads that look for non-zero blocks.
	scanChunkSize                           = 1 << 20
	minStepSize, firstStepSize, maxStepSize = 128 << 10, 1 << 20, 64 << 20
	// Another request waits for the disk, or for the file's lock, for up to one step. So a step may take
	// only twice as long as one of minStepSize, within these bounds.
	minStepDuration, maxStepDuration = 100 * time.Microsecond, 10 * time.Millisecond
	// fallocateWriteZeroes is FALLOC_FL_WRITE_ZEROES (Linux 6.17). Unlike
	// FALLOC_FL_ZERO_RANGE, it leaves written extents.
	fallocateWriteZeroes = 0x80
)

// stepSizer adapts the size of steps to their duration.
type stepSizer struct {
	size int64
	// baseDuration is that of a step of minStepSize, or 0. It rises only slowly, so that a stall does not lengthen the steps.
	baseDuration time.Duration
}

func (s *stepSizer) recordStep(duration time.Duration) {
	if s.size == minStepSize {
		s.baseDuration = cmp.Or(s.baseDuration*9/8, duration)
	}
	s.baseDuration = min(s.baseDuration, duration)
	switch limit := min(max(2*s.baseDuration, minStepDuration), maxStepDuration); {
	case duration > limit:
		s.size = max(s.size/2, minStepSize)
	case duration < limit*7/8:
		s.size = min(s.size*2, maxStepSize)
	}
}

// zeroInSteps calls zero for consecutive parts of length bytes at op.Offset. A file runs one step at a time.
func (d *descriptor) zeroInSteps(op *Op, length int64, zero func(offset, length int64) error) error {
	if op.Kind == WriteZeros {
		d.allocateGrowth(op)
	}
	sizer := stepSizer{size: firstStepSize}
	for offset, end := op.Offset, op.Offset+length; offset < end; {
		stepLength := min(sizer.size, end-offset)
		d.zeroMutex.Lock()
		start := time.Now()
		err := zero(offset, stepLength)
		duration := time.Since(start)
		d.zeroMutex.Unlock()
		if err != nil {
			return err
		}
		if offset += stepLength; op.OnProgress != nil {
			op.OnProgress()
		}
		sizer.recordStep(duration)
		// Steps that need no I/O would keep a thread that wakes on this CPU waiting for a whole time slice.
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
	}
	return nil
}

// discard never sends a device a discard command, after which the content is unspecified and the copies could differ.
func (d *descriptor) discard(op *Op) error {
	size, err := d.getSize()
	if err != nil {
		return err
	}
	length := op.Length
	if d.medium != blockDevice {
		length = min(length, size-op.Offset) // The rest reads as zeros.
	}
	// On a block device, both modes are a write-zeroes command, and only the first may unmap.
	mode, isSupported := uint32(unix.FALLOC_FL_PUNCH_HOLE), true
	if op.KeepAllocated {
		// Without that command, the kernel would write all the zeros.
		mode, isSupported = unix.FALLOC_FL_ZERO_RANGE, d.medium != blockDevice || d.hasWriteZeroesCommand()
	} else if d.punchReserve != nil {
		defer d.punchReserve.refill(0) // Earlier punches may have freed less than they have borrowed.
	}
	return d.zeroInSteps(op, length, func(offset, length int64) error {
		if isSupported && (!op.KeepAllocated || d.canReallocate()) {
			zeroRange := func() error { return unix.Fallocate(d.fd, mode|unix.FALLOC_FL_KEEP_SIZE, offset, length) }
			err := zeroRange()
			if IsNoSpace(err) && !op.KeepAllocated && d.punchReserve != nil {
				err = d.punchReserve.retryWithSpace(0, true, zeroRange, err) // XFS needs a few free blocks to punch a hole.
			}
			if isSupported = !errors.Is(err, unix.EOPNOTSUPP) && !IsNoSpace(err); isSupported {
				return err
			}
		}
		return d.overwriteNonZero(offset, length)
	})
}

// canReallocate reports that FALLOC_FL_ZERO_RANGE will leave one step allocated. XFS first releases the
// range and then allocates it again, which leaves a hole if the file system is full by then.
func (d *descriptor) canReallocate() bool {
	var fileSystem unix.Statfs_t
	return d.medium == blockDevice || unix.Fstatfs(d.fd, &fileSystem) == nil && int64(fileSystem.Bavail)*fileSystem.Bsize >= 4*maxStepSize
}

// hasWriteZeroesCommand requires a block device. A partition has the queue of its parent.
func (d *descriptor) hasWriteZeroesCommand() bool {
	var status unix.Stat_t
	if unix.Fstat(d.fd, &status) != nil {
		return false
	}
	for _, directory := range []string{"queue", "../queue"} {
		limit, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/%s/write_zeroes_max_bytes", unix.Major(status.Rdev), unix.Minor(status.Rdev), directory))
		if err == nil {
			return strings.TrimSpace(string(limit)) != "0"
		}
	}
	return false
}

// SetScanErrorHandler precedes the first operation on target. If that is a file of a Disk, handler runs on any goroutine
// for each failed read with which a Discard looks for non-zero blocks. The Discard then overwrites all of them, and may succeed.
func SetScanErrorHandler(target File, handler func(offset int64, err error)) {
	if f, isDiskFile := target.(*file); isDiskFile {
		f.descriptor.onScanError = handler
	}
}

// overwriteNonZero writes zeros only over the blocks that hold something else. Those
// are allocated already, so a thin device needs no space for it.
func (d *descriptor) overwriteNonZero(offset, length int64) error {
	buffer, err := unix.Mmap(-1, 0, int(min(length, scanChunkSize)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("map a read buffer: %w", err)
	}
	defer func() { _ = unix.Munmap(buffer) }() // It fails only for an invalid mapping.
	for end := offset + length; offset < end; offset += int64(len(buffer)) {
		content := buffer[:min(int64(len(buffer)), end-offset)]
		// A write may repair an unreadable sector.
		readErr := d.read(content, offset)
		isUnknown := readErr != nil
		if isUnknown && d.onScanError != nil {
			d.onScanError(offset, readErr)
		}
		isDirty := func(index int) bool {
			return isUnknown || !bytes.Equal(content[index:min(index+block.Size, len(content))], d.zeros[:block.Size])
		}
		for first := 0; first < len(content); first += block.Size {
			runEnd := first
			for runEnd < len(content) && isDirty(runEnd) {
				runEnd = min(runEnd+block.Size, len(content))
			}
			if err := d.write(d.zeros[:runEnd-first], offset+int64(first)); err != nil {
				return err
			}
			first = runEnd
		}
	}
	return nil
}

// allocateGrowth allocates the part of a WriteZeros beyond the end of the file in one call. The steps would leave an extent
// for every 8 MiB on ext4. A write that spans two needs the inode's exclusive lock there, which sends its neighbors to threads too.
func (d *descriptor) allocateGrowth(op *Op) {
	size, err := d.getSize()
	if start, end := max(size, op.Offset), op.Offset+op.Length; err == nil && d.medium == diskFile && start < end {
		_ = unix.Fallocate(d.fd, unix.FALLOC_FL_KEEP_SIZE, start, end-start) // The steps report an error that matters.
	}
}

func (d *descriptor) writeZeros(offset, length int64) error {
	mode := uint32(fallocateWriteZeroes)
	if d.medium == blockDevice {
		mode = unix.FALLOC_FL_ZERO_RANGE // The same as BLKZEROOUT.
	}
	err := unix.Fallocate(d.fd, mode, offset, length)
	if !errors.Is(err, unix.EOPNOTSUPP) {
		return err
	}
	for end := offset + length; offset < end; offset += zeroChunkSize {
		if err := d.write(d.zeros[:min(zeroChunkSize, end-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}
