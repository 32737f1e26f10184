package vhostuser

import (
	"fmt"

	"twindisk/internal/serve/vhostuser/virtqueue"
)

const (
	// maxDirtyLogSize covers guest addresses up to 32 TiB.
	maxDirtyLogSize = 1 << 30
	// vringFlagLog in SET_VRING_ADDR asks for stores to the used ring to be logged.
	vringFlagLog = 1
)

// setLogBase replaces the dirty log. The front end may free the previous one after the reply.
func (c *connection) setLogBase(m *message) error {
	var description logDescription
	if err := m.decode(&description); err != nil {
		return err
	}
	fd, err := m.takeFD()
	if err != nil {
		return err
	}
	defer closeFD(fd)
	if description.Size > maxDirtyLogSize || (description.Size|description.FileOffset)%4 != 0 {
		return fmt.Errorf("dirty log of %d bytes at offset %d is misaligned or exceeds %d bytes", description.Size, description.FileOffset, maxDirtyLogSize)
	}
	mapped, err := mapFile(fd, description.FileOffset, description.Size)
	if err != nil {
		return err
	}
	d, previousMapping := c.device, c.dirtyLogMapping
	c.dirtyLogMapping = mapped
	defer previousMapping.unmap()
	log, previous := virtqueue.NewDirtyLog(mapped.data), virtqueue.DirtyLog(nil)
	d.loop.Call(func() {
		previous, d.dirtyLog = d.dirtyLog, log
		d.updateLogging()
	})
	// When QEMU restarts a device during a migration, it starts the queues before it sends the new
	// log, and no longer reads the previous one.
	if err := catchFault(func() error { log.Merge(previous); return nil }); err != nil {
		return err
	}
	m.setReply(uint64(0))
	return nil
}

// updateLogging follows a change of the features or of the dirty log.
func (d *device) updateLogging() {
	d.memory.DirtyLog, d.lacksDirtyLog = nil, false
	if d.features&featureLogAll == 0 {
		d.processQueues()
		return
	}
	d.memory.DirtyLog, d.lacksDirtyLog = d.dirtyLog, d.dirtyLog == nil
	for _, q := range d.queues {
		if q.isMapped && !d.isAborted { // A queue that started without the log has already changed its used ring.
			q.abortOnError(catchFault(func() error { q.ring.LogUsedRing(); return nil }))
		}
	}
	d.processQueues()
}
