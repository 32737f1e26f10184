package vhostuser

import (
	"fmt"
	"maps"
	"slices"

	"twindisk/internal/serve/vhostuser/virtqueue"
)

const (
	maxRegionCount = 256
	// maxMemorySize keeps one front end from using up the daemon's address space.
	maxMemorySize = 2 << 40
)

func (c *connection) setMemoryTable(m *message) error {
	var header memoryTableHeader
	if err := m.decode(&header); err != nil {
		return err
	}
	c.unmapRegions(slices.Collect(maps.Keys(c.regions)))
	for range header.RegionCount {
		var description regionDescription
		if err := m.decode(&description); err != nil {
			return err
		}
		if err := c.mapRegion(m, description); err != nil {
			return err
		}
	}
	return c.callOnLoop(c.device.resumeAfterMemoryChange)
}

func (c *connection) addMemoryRegion(m *message) error {
	var payload singleRegion
	if err := m.decode(&payload); err != nil {
		return err
	}
	if err := c.mapRegion(m, payload.Region); err != nil {
		return err
	}
	return c.callOnLoop(c.device.resumeAfterMemoryChange)
}

func (c *connection) removeMemoryRegion(m *message) error {
	var payload singleRegion
	if err := m.decode(&payload); err != nil {
		return err
	}
	address, size := payload.Region.GuestAddress, payload.Region.Size
	if region, exists := c.regions[address]; !exists || uint64(len(region.data)) != size {
		return fmt.Errorf("there is no memory region of %d bytes at %#x", size, address)
	}
	c.unmapRegions([]uint64{address})
	return c.callOnLoop(c.device.resumeAfterMemoryChange)
}

// mapRegion adds a region that is backed by the next file descriptor of m.
func (c *connection) mapRegion(m *message, description regionDescription) error {
	fd, err := m.takeFD()
	if err != nil {
		return err
	}
	defer closeFD(fd)
	remainingSize := uint64(maxMemorySize)
	for _, region := range c.regions {
		remainingSize -= uint64(len(region.data))
	}
	if len(c.regions) == maxRegionCount || description.Size > remainingSize {
		return fmt.Errorf("guest memory exceeds %d regions or %d bytes", maxRegionCount, maxMemorySize)
	}
	mapped, err := mapFile(fd, description.FileOffset, description.Size)
	if err != nil {
		return err
	}
	region := virtqueue.Region{GuestAddress: description.GuestAddress, UserAddress: description.UserAddress, Data: mapped.data}
	if err := c.callOnLoop(func() error { return c.device.memory.AddRegion(region) }); err != nil {
		mapped.unmap()
		return err
	}
	c.regions[description.GuestAddress] = guestRegion{mapping: mapped, userAddress: description.UserAddress, isIncremental: m.kind == messageAddMemReg}
	return nil
}

// unmapRegions waits for the requests that may refer to the regions, and removes
// those. The device stays paused until resumeAfterMemoryChange.
func (c *connection) unmapRegions(guestAddresses []uint64) {
	if len(guestAddresses) == 0 {
		return
	}
	d := c.device
	d.loop.Call(func() {
		d.isPaused = true
		for _, q := range d.queues {
			q.cancelUnconsumed()
		}
	})
	c.waitUntil(d.isIdle)
	d.loop.Call(func() {
		d.memoryChangeDeadline = d.loop.Now() + memoryChangeTimeout
		for _, address := range guestAddresses {
			d.memory.RemoveRegion(address)
		}
	})
	for _, address := range guestAddresses {
		c.regions[address].unmap()
		delete(c.regions, address)
	}
}
