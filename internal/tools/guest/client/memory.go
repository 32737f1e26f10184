package client

import (
	"fmt"
	"math/bits"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const pageSize = 4096

// sharedRegion is a mapped memfd.
type sharedRegion struct {
	fd    int
	bytes []byte
}

func newSharedRegion(size int) (*sharedRegion, error) {
	fd, err := unix.MemfdCreate("twindisk-guest", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("create guest memory: %w", err)
	}
	region := &sharedRegion{fd: fd}
	if err = unix.Ftruncate(fd, int64(size)); err == nil {
		region.bytes, err = unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		closeFD(&region.fd)
		return nil, fmt.Errorf("map %d bytes of guest memory: %w", size, err)
	}
	return region, nil
}

func (r *sharedRegion) unmap() {
	if r != nil && r.fd >= 0 {
		_ = unix.Munmap(r.bytes)
		closeFD(&r.fd)
	}
}

// findOffset returns the position of buffer in the region, and whether it lies there.
func (r *sharedRegion) findOffset(buffer []byte) (uint64, bool) {
	offset := getAddress(buffer) - getAddress(r.bytes)
	return offset, offset < uint64(len(r.bytes))
}

func getAddress(buffer []byte) uint64 {
	return uint64(uintptr(unsafe.Pointer(unsafe.SliceData(buffer))))
}

// guestMemory allocates buffers from a sharedRegion, in power-of-two size classes.
type guestMemory struct {
	region    *sharedRegion
	mutex     sync.Mutex
	usedBytes int
	freeLists [bits.UintSize][][]byte
}

func newGuestMemory(size int) (*guestMemory, error) {
	region, err := newSharedRegion(size)
	return &guestMemory{region: region}, err
}

func getSizeClass(length int) int { return bits.Len(uint(max(length, pageSize) - 1)) }

func (m *guestMemory) Alloc(length int) ([]byte, error) {
	class := getSizeClass(length)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if list := m.freeLists[class]; len(list) > 0 {
		m.freeLists[class] = list[:len(list)-1]
		return list[len(list)-1][:length], nil
	}
	start, end := m.usedBytes, m.usedBytes+1<<class
	if end > len(m.region.bytes) {
		return nil, fmt.Errorf("%w: no room for %d bytes in %d bytes of guest memory", ErrInvalid, length, len(m.region.bytes))
	}
	m.usedBytes = end
	return m.region.bytes[start : start+length : end], nil
}

func (m *guestMemory) Free(buffer []byte) {
	class := getSizeClass(cap(buffer))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.freeLists[class] = append(m.freeLists[class], buffer)
}
