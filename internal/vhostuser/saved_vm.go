package vhostuser

import "cmp"

// checkQueueStart refuses the queue of a restored VM whose volume has changed since its save.
func (c *connection) checkQueueStart(index uint32) error {
	var position uint16
	if err := c.callOnQueue(index, func(q *queue) error {
		position = q.config.BaseIndex
		return nil
	}); err != nil {
		return err
	}
	restoration, err := c.session.CheckQueueStart(int(index), position)
	if restoration != nil {
		c.device.loop.Call(func() {
			c.device.reportedSize, c.device.savedSize = 0, restoration.SavedSize
			c.device.announceCapacity()
		})
	}
	return err
}

// recordStop tells the registry where the queues have stopped, unless one still runs.
func (c *connection) recordStop() {
	var positions []uint16
	var size int64
	d := c.device
	d.loop.Call(func() {
		size = cmp.Or(d.savedSize, d.reportedSize, d.backend.Size())
		for _, q := range d.queues {
			if positions = append(positions, q.config.BaseIndex); q.ring != nil {
				positions = nil
				return
			}
		}
	})
	if positions != nil {
		c.session.RecordStop(positions, size)
	}
}

// reportCapacity returns the capacity for a read of the configuration space.
//
// A restored QEMU has read the current capacity before it loaded its guest, and QEMU 7.2 notifies the guest only if
// its own copy changes. So it first gets the capacity that the guest knows, and then a second announcement.
func (d *device) reportCapacity() int64 {
	d.reportedSize, d.savedSize = cmp.Or(d.savedSize, d.backend.Size()), 0
	d.announceCapacity()
	return d.reportedSize
}
