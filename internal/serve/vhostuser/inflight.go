package vhostuser

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/serve/vhostuser/virtqueue"
)

// An in-flight region starts with a header, which holds inflightMagic and the
// stamp of its Grant, and continues with one virtqueue.InflightLog per queue. The magic's
// last byte is the format version.
//
// One more log per queue follows, for virtqueue.MaxSize entries. It serves a queue that is larger
// than the front end announced: QEMU 10.0.13 announces its queue-size, but offers the guest 1,024
// entries.
const (
	inflightMagic      = "twindisk-inflight\x00\x00\x00\x00\x00\x00\x01"
	inflightHeaderSize = 64
)

// inflightRegion is the shared memory that the front end keeps while the daemon restarts.
type inflightRegion struct {
	mapping
	description inflightDescription
	stamp       block.Token
}

// computeInflightSize validates the queue geometry, and returns the size of its region.
func computeInflightSize(description inflightDescription) (uint64, error) {
	queueCount, queueSize := int(description.QueueCount), int(description.QueueSize)
	if queueCount == 0 || queueCount > maxQueueCount || queueSize == 0 || queueSize > virtqueue.MaxSize {
		return 0, fmt.Errorf("%d queues of %d entries: expected 1 to %d queues of 1 to %d entries",
			queueCount, queueSize, maxQueueCount, virtqueue.MaxSize)
	}
	return uint64(computeLargeLogOffset(description, queueCount)), nil
}

func computeLargeLogOffset(description inflightDescription, queueIndex int) int {
	return inflightHeaderSize + int(description.QueueCount)*virtqueue.InflightLogSize(int(description.QueueSize)) +
		queueIndex*virtqueue.InflightLogSize(virtqueue.MaxSize)
}

// createInflightFile returns a memfd of size bytes that holds stamp.
func createInflightFile(size uint64, stamp block.Token) (int, error) {
	fd, err := unix.MemfdCreate("twindisk-inflight", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return noFD, fmt.Errorf("create in-flight region: %w", err)
	}
	_, writeErr := unix.Pwrite(fd, append([]byte(inflightMagic), stamp[:]...), 0)
	truncateErr := unix.Ftruncate(fd, int64(size))
	_, sealErr := unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	if err := errors.Join(writeErr, truncateErr, sealErr); err != nil {
		closeFD(fd)
		return noFD, fmt.Errorf("initialize in-flight region: %w", err)
	}
	return fd, nil
}

// mapInflightRegion maps the region in fd, and reads its stamp.
func mapInflightRegion(fd int, description inflightDescription) (*inflightRegion, error) {
	size, err := computeInflightSize(description)
	if err != nil {
		return nil, err
	}
	mapped, err := mapFile(fd, description.FileOffset, size)
	if err != nil {
		return nil, err
	}
	region := &inflightRegion{mapping: mapped, description: description}
	if err := catchFault(func() error {
		rest, hasMagic := bytes.CutPrefix(mapped.data, []byte(inflightMagic))
		if !hasMagic {
			return errors.New("the in-flight region is from another back end, or has an unknown format")
		}
		copy(region.stamp[:], rest)
		return nil
	}); err != nil {
		mapped.unmap()
		return nil, err
	}
	return region, nil
}

// getLog returns the log of a queue of queueSize entries, or nil if r is nil.
func (r *inflightRegion) getLog(queueIndex, queueSize int) (virtqueue.InflightLog, error) {
	if r == nil {
		return nil, nil
	}
	if queueIndex >= int(r.description.QueueCount) {
		return nil, fmt.Errorf("queue %d is outside an in-flight region for %d queues", queueIndex, r.description.QueueCount)
	}
	if queueSize > int(r.description.QueueSize) {
		return r.data[computeLargeLogOffset(r.description, queueIndex):][:virtqueue.InflightLogSize(virtqueue.MaxSize)], nil
	}
	size := virtqueue.InflightLogSize(int(r.description.QueueSize))
	return r.data[inflightHeaderSize+queueIndex*size:][:size], nil
}

// hasRequests reports that a log has a chain in flight. r may be nil.
func (r *inflightRegion) hasRequests() bool {
	for index := 0; r != nil && index < int(r.description.QueueCount); index++ {
		for _, size := range []int{int(r.description.QueueSize), virtqueue.MaxSize} {
			if log, _ := r.getLog(index, size); log.HasInflight() { // The index is valid.
				return true
			}
		}
	}
	return false
}
