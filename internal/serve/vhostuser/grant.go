package vhostuser

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"twindisk/internal/base/block"
)

// A front end is served only once it has a Grant. One that reads the configuration space before it starts a queue may
// get a new one: QEMU does that on its first connection, and never on a reconnection. Any other must have the volume.

// Grant is a front end's token for the volume. Its methods block, except for GetDevice and IsWritable.
type Grant interface {
	// GetDevice returns Options.Device as this front end uses it.
	GetDevice() block.Device
	// IsWritable reports that the front end has not been fenced. Any goroutine may call it.
	IsWritable() bool
	// GetContext returns a context that ends with the reason for which the front end has been fenced.
	GetContext() context.Context
	// GetStamp returns the value for a new in-flight region, and CheckStamp refuses that of another Grant.
	GetStamp() block.Token
	CheckStamp(stamp block.Token) error
	// StartQueue precedes the start of a queue. After a restore it returns the capacity that the guest knows, and
	// else 0. position is -1 unless the front end has chosen it, and so may have restored it.
	StartQueue(ctx context.Context, queueIndex, position int) (savedSize int64, err error)
	// RecordQueuesStopped follows the orderly stop of the last queue. Until then, the VM must not be saved.
	RecordQueuesStopped(positions []uint16)
	// RecordGuestSize follows each read of the capacity.
	RecordGuestSize(size int64)
	// Close follows the last request. hasDetached means that the front end has closed the connection.
	Close(hasDetached bool)
}

// grantedDevice leads to the Device of a connection's Grant, once it has one.
type grantedDevice struct {
	block.Device
	volume block.Device
	grant  Grant
}

func (d *grantedDevice) isWritable() bool { return d.grant != nil && d.grant.IsWritable() }

// Size implements block.Device. Any goroutine may call it.
func (d *grantedDevice) Size() int64 { return d.volume.Size() }

// acquireGrant precedes the connection's first request.
func (c *connection) acquireGrant(isBoot bool) error {
	if c.grant != nil {
		return nil
	}
	granted, err := c.device.server.options.AcquireGrant(c.ctx, c.client, isBoot)
	if err != nil {
		return err
	}
	c.grant = granted
	fenced := c.grant.GetContext()
	context.AfterFunc(fenced, func() { c.disconnect(context.Cause(fenced)) })
	c.device.loop.Call(func() { c.backend.Device, c.backend.grant = c.grant.GetDevice(), c.grant })
	c.isGranted.Store(true)
	return nil
}

// resumeGrant serves a front end that has shown no stamp, and so must be known by its process.
func (c *connection) resumeGrant() error {
	if c.grant == nil && c.client.PID == 0 {
		return errors.New("the front end is outside the daemon's PID namespace, and has no in-flight region")
	}
	return c.acquireGrant(false)
}

// claimVolume refuses the queue of a restored VM whose volume has changed since its save.
func (c *connection) claimVolume(index uint32) error {
	var position int
	if err := c.callOnQueue(index, func(q *queue) error { position = int(q.config.BaseIndex); return nil }); err != nil {
		return err
	}
	if c.isReplaying || c.startedQueues[index] {
		position = -1
	}
	c.startedQueues[index] = true
	savedSize, err := c.grant.StartQueue(c.ctx, int(index), position)
	if savedSize != 0 {
		c.device.loop.Call(func() {
			c.device.reportedSize, c.device.savedSize = 0, savedSize
			c.device.announceCapacity()
		})
	}
	return err
}

// recordQueuesStopped follows the stop of a queue. A start that has failed midway leaves other queues with the
// requests of an earlier connection.
func (c *connection) recordQueuesStopped() error {
	d, isStopped := c.device, false
	var positions []uint16
	err := c.callOnLoop(func() error {
		return catchFault(func() error {
			isRunning := slices.ContainsFunc(d.queues, func(q *queue) bool { return q.ring != nil })
			isStopped = !isRunning && !d.inflight.hasRequests()
			for _, q := range d.queues {
				positions = append(positions, make([]uint16, max(0, q.index+1-len(positions)))...)
				positions[q.index] = q.config.BaseIndex
			}
			return nil
		})
	})
	if isStopped && c.grant != nil {
		clear(c.startedQueues)
		c.grant.RecordQueuesStopped(positions)
	}
	return err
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
