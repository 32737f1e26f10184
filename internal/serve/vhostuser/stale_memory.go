package vhostuser

import (
	"errors"
	"slices"

	"github.com/prometheus/procfs"
)

// With CONFIGURE_MEM_SLOTS, QEMU sends no change of memory while the device is stopped, and at its start only the regions
// whose addresses or size differ. A module that has replaced another meanwhile repeats those, so its file never arrives.
//
// An unplug needs a running guest, which stops the device only by a reset. QEMU then requests a new in-flight region
// before it starts a queue. If that request fails, it reconnects, also in version 7.2, and sends its whole table.

var errStaleMemory = errors.New("the guest has reset the device and may have replaced memory, so the front end must reconnect and send its memory table again")

// guestRegion is a mapped region of guest memory.
type guestRegion struct {
	mapping
	userAddress uint64
	// isIncremental means that the region has arrived by ADD_MEM_REG.
	isIncremental bool
}

// getOfferedProtocolFeatures omits CONFIGURE_MEM_SLOTS for a front end without a process ID, which is not recognized if it reconnects after a reset.
func (c *connection) getOfferedProtocolFeatures() uint64 {
	if c.client.PID == 0 {
		return offeredProtocolFeatures &^ protocolMemorySlots
	}
	return offeredProtocolFeatures
}

// checkMemoryAfterReset fails if the device has run on this connection, and the front end may have replaced the file of a region since.
func (c *connection) checkMemoryAfterReset() error {
	var hasRun, isIncremental bool
	c.device.loop.Call(func() { hasRun = c.device.inflight != nil })
	files := map[fileID]bool{}
	for _, region := range c.regions {
		files[region.file], isIncremental = true, isIncremental || region.isIncremental
	}
	// A sole file holds the boot memory, which cannot be unplugged.
	if !hasRun || !isIncremental || c.protocolFeatures&protocolMemorySlots == 0 || len(files) == 1 || c.isMemoryMappedByPeer() {
		return nil
	}
	return errStaleMemory
}

// isMemoryMappedByPeer reports that /proc shows each region's file at its address in the front end. It does not for another user's process.
func (c *connection) isMemoryMappedByPeer() bool {
	process, err := procfs.NewProc(c.client.PID)
	if err != nil {
		return false
	}
	areas, _ := process.ProcMaps() // After an error there are none.
	for _, region := range c.regions {
		if !slices.ContainsFunc(areas, func(area *procfs.ProcMap) bool {
			return uint64(area.StartAddr) <= region.userAddress && region.userAddress < uint64(area.EndAddr) &&
				region.file == fileID{device: area.Dev, inode: area.Inode}
		}) {
			return false
		}
	}
	return true
}
