// Package virtqueue is the device side of a split virtqueue in shared memory.
//
// The guest may change that memory at any time, so each value is read once and
// validated afterwards. An access faults if the backing file has been truncated:
// callers recover from that. The host must be little-endian.
package virtqueue

import (
	"errors"
	"fmt"
	"slices"
	"sort"
)

// ErrUnmapped reports an address that lies in no region.
var ErrUnmapped = errors.New("address is outside guest memory")

// Region is a contiguous part of guest memory.
type Region struct {
	// GuestAddress is the guest-physical address, which descriptors use.
	GuestAddress uint64
	// UserAddress is the front end's virtual address, which ring addresses use.
	UserAddress uint64
	Data        []byte
}

func (r *Region) endAddress() uint64 { return r.GuestAddress + uint64(len(r.Data)) }

// Memory is a guest's address space. The zero value has no regions.
type Memory struct {
	regions []Region // Sorted by GuestAddress, and disjoint.
	// DirtyLog is nil while logging is off.
	DirtyLog DirtyLog
}

// AddRegion inserts a region, unless it is empty, wraps around or overlaps another.
func (m *Memory) AddRegion(region Region) error {
	if region.endAddress() <= region.GuestAddress {
		return fmt.Errorf("memory region of %d bytes at %#x is empty or wraps around", len(region.Data), region.GuestAddress)
	}
	index := m.searchRegion(region.GuestAddress)
	if index < len(m.regions) && m.regions[index].GuestAddress < region.endAddress() {
		return fmt.Errorf("memory region at %#x overlaps the region at %#x", region.GuestAddress, m.regions[index].GuestAddress)
	}
	m.regions = slices.Insert(m.regions, index, region)
	return nil
}

// RemoveRegion deletes the region that starts at guestAddress. No Chain may still
// refer to it, and every Queue needs a Remap afterwards.
func (m *Memory) RemoveRegion(guestAddress uint64) {
	m.regions = slices.DeleteFunc(m.regions, func(region Region) bool { return region.GuestAddress == guestAddress })
}

// searchRegion returns the index of the first region that ends after address.
func (m *Memory) searchRegion(address uint64) int {
	return sort.Search(len(m.regions), func(index int) bool { return m.regions[index].endAddress() > address })
}

// translateGuest returns the longest contiguous prefix of a guest-physical range.
func (m *Memory) translateGuest(address, length uint64) ([]byte, error) {
	index := m.searchRegion(address)
	if index == len(m.regions) || m.regions[index].GuestAddress > address {
		return nil, fmt.Errorf("guest address %#x: %w", address, ErrUnmapped)
	}
	data := m.regions[index].Data[address-m.regions[index].GuestAddress:]
	return data[:min(length, uint64(len(data)))], nil
}

// translateUser returns a front-end virtual range, which must lie in one region.
func (m *Memory) translateUser(address, length uint64) ([]byte, error) {
	for _, region := range m.regions {
		offset, size := address-region.UserAddress, uint64(len(region.Data))
		if address >= region.UserAddress && offset < size && length <= size-offset {
			return region.Data[offset : offset+length], nil
		}
	}
	return nil, fmt.Errorf("ring of %d bytes at %#x: %w", length, address, ErrUnmapped)
}

// readGuest fills destination from a guest-physical range that may span regions.
func (m *Memory) readGuest(destination []byte, address uint64) error {
	for len(destination) > 0 {
		source, err := m.translateGuest(address, uint64(len(destination)))
		if err != nil {
			return err
		}
		destination = destination[copy(destination, source):]
		address += uint64(len(source))
	}
	return nil
}
