package vhostuser

import (
	"cmp"
	"slices"

	"twindisk/internal/attachment"
)

// getState describes a stopped queue.
func (q *queue) getState() attachment.QueueState {
	state := attachment.QueueState{Position: q.config.BaseIndex}
	_ = catchFault(func() error { // The queue's start reports the fault.
		state.Checksum = q.config.ComputeChecksum(&q.device.memory)
		return nil
	})
	return state
}

// checkQueueStart refuses the queue of a restored VM whose volume has changed since its save.
func (c *connection) checkQueueStart(index uint32) error {
	var state attachment.QueueState
	var isRunning bool
	if err := c.callOnQueue(index, func(q *queue) error {
		state, isRunning = q.getState(), q.ring != nil
		return nil
	}); err != nil || isRunning {
		return err
	}
	restoration, err := c.session.CheckQueueStart(int(index), state)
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
	var checksums []uint32
	var size int64
	d := c.device
	d.loop.Call(func() {
		size = cmp.Or(d.savedSize, d.reportedSize, d.backend.Size())
		if slices.ContainsFunc(d.queues, func(q *queue) bool { return q.ring != nil }) {
			return
		}
		for _, q := range d.queues {
			checksums = append(checksums, q.getState().Checksum)
		}
	})
	if checksums != nil {
		c.session.RecordStop(checksums, size)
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
