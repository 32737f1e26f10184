package vhostuser

import (
	"cmp"

	"twindisk/internal/serve/vhostuser/virtqueue"
)

// storeStopMarker makes a save of the VM differ from one that has the same positions and another write count. It precedes stop.
func (q *queue) storeStopMarker(writeCount uint64) error {
	if !q.isMapped || !q.config.HasEventIndex { // Without that feature, the word after the ring is the guest's.
		return nil
	}
	return catchFault(func() error { q.ring.StoreStopMarker(uint16(writeCount)); return nil })
}

// loadStopMarker returns 0 for a ring that is not in guest memory, or has no avail_event field.
func (q *queue) loadStopMarker() (marker uint16) {
	if q.device.features&featureEventIndex == 0 {
		return 0
	}
	_ = catchFault(func() (err error) {
		marker, err = virtqueue.LoadStopMarker(&q.device.memory, q.config)
		return err
	})
	return marker
}

// checkQueueStart refuses the queue of a restored VM whose volume has changed since its save.
func (c *connection) checkQueueStart(index uint32) error {
	var position, marker uint16
	if err := c.callOnQueue(index, func(q *queue) error {
		position, marker = q.config.BaseIndex, q.loadStopMarker()
		return nil
	}); err != nil {
		return err
	}
	restoration, err := c.session.CheckQueueStart(int(index), position, marker)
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
	var marker uint16
	var size int64
	d := c.device
	d.loop.Call(func() {
		size = cmp.Or(d.savedSize, d.reportedSize, d.backend.Size())
		marker = d.queues[0].loadStopMarker()
		for _, q := range d.queues {
			if positions = append(positions, q.config.BaseIndex); q.ring != nil {
				positions = nil
				return
			}
		}
	})
	if positions != nil {
		c.session.RecordStop(positions, marker, size)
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
