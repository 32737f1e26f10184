package vhostuser

import (
	"cmp"
	"context"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/prefetch"
)

// Grant is a front end's token for the volume. Its methods block.
type Grant interface {
	// GetDevice returns Options.Device as this front end uses it.
	GetDevice() block.Device
	// Claim precedes each start of a queue. After a restore it returns the capacity that the guest knows, and else 0.
	// isRestored means that the front end starts its first queue at another index than a boot would.
	Claim(ctx context.Context, isRestored bool) (savedSize int64, err error)
	// RecordQueuesStopped follows the orderly stop of the last queue. Until then, the VM must not be saved.
	RecordQueuesStopped()
	// RecordGuestSize follows each read of the capacity.
	RecordGuestSize(size int64)
	// Close follows the last request. hasDetached means that the front end has closed the connection.
	Close(hasDetached bool)
}

// grantedDevice leads to the Device of a connection's Grant, once it has one.
type grantedDevice struct {
	block.Device
	volume block.Device
}

// Size implements block.Device. Any goroutine may call it.
func (d *grantedDevice) Size() int64 { return d.volume.Size() }

// AddWorkingSet implements prefetch.Owner.
func (d *grantedDevice) AddWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, d)
	prefetch.AddOwner(s, d.Device)
}

// acquireGrant precedes the connection's first request.
func (c *connection) acquireGrant() (err error) {
	acquire := c.device.server.options.AcquireGrant
	if c.grant != nil || acquire == nil {
		return nil
	}
	if c.grant, err = acquire(c.ctx, c.client); err == nil {
		c.device.loop.Call(func() { c.backend.Device = c.grant.GetDevice() })
	}
	return err
}

// claimVolume refuses the queue of a restored VM whose volume has changed since its save.
func (c *connection) claimVolume(index uint32) error {
	if c.grant == nil {
		return nil
	}
	var baseIndex uint16
	if err := c.callOnQueue(index, func(q *queue) error { baseIndex = q.config.BaseIndex; return nil }); err != nil {
		return err
	}
	savedSize, err := c.grant.Claim(c.ctx, baseIndex != 0 && c.session.IsStarting())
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
	err := c.callOnLoop(func() error {
		return catchFault(func() error {
			isRunning := slices.ContainsFunc(d.queues, func(q *queue) bool { return q.ring != nil })
			isStopped = !isRunning && !d.inflight.hasRequests()
			return nil
		})
	})
	if isStopped && c.grant != nil {
		c.grant.RecordQueuesStopped()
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
