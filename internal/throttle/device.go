// Package throttle limits the request rate and the bandwidth of one volume.
//
// A request waits before its admission. It therefore holds no buffer, the front end takes no more
// requests from its queue, and neither the disk's timeout nor the I/O hold timeout sees it.
package throttle

import (
	"slices"
	"time"

	"twindisk/internal/admin"
	"twindisk/internal/block"
	"twindisk/internal/faultpoint"
)

// minDelay bounds the number of timers. A high rate passes several requests for each.
const minDelay = time.Millisecond

// Clock is the part of the volume's event loop that a Device uses.
type Clock interface {
	// GetTurnTime returns a recent monotonic time.
	GetTurnTime() time.Duration
	// After runs callback on the loop once delay has elapsed.
	After(delay time.Duration, callback func())
}

// Device is a block.Device with admin.Limits. Only the volume's event loop may use it.
type Device struct {
	backend block.Device
	// limiter is nil without limits.
	limiter *limiter
	clock   Clock
	// throttledTime covers the time until limiter.updatedAt.
	throttledTime time.Duration
}

type limiter struct {
	limits          admin.Limits
	requests, bytes bucket
	updatedAt       time.Duration
	// waiting is in order of arrival. The DeviceState of each element is the limiter.
	waiting []*block.Request
	// timerDeadline is that of the earliest pending timer, or 0.
	timerDeadline time.Duration
}

// NewDevice returns backend, without limits.
func NewDevice(backend block.Device, clock Clock) *Device {
	return &Device{backend: backend, clock: clock}
}

// SetLimits applies limits at once, also to the waiting requests. A new limit starts with no burst saved up.
func (d *Device) SetLimits(limits admin.Limits) {
	if limits == d.GetLimits() {
		return
	}
	if d.limiter == nil {
		d.limiter = &limiter{}
	}
	l := d.limiter
	d.advanceTime()
	l.limits = limits
	l.requests.setRate(limits.IOPS, limits.BurstSeconds)
	l.bytes.setRate(limits.Bandwidth, limits.BurstSeconds)
	if d.admitWaiting(); limits.IsUnlimited() {
		d.limiter = nil
	}
}

// GetLimits returns the latest argument of SetLimits.
func (d *Device) GetLimits() admin.Limits {
	if d.limiter == nil {
		return admin.Limits{}
	}
	return d.limiter.limits
}

// GetThrottledTime returns the total time during which at least one request has waited.
func (d *Device) GetThrottledTime() time.Duration {
	if d.limiter != nil {
		d.advanceTime()
	}
	return d.throttledTime
}

// Size implements block.Device. Any goroutine may call it.
func (d *Device) Size() int64 { return d.backend.Size() }

// Admit implements block.Device.
func (d *Device) Admit(request *block.Request) bool {
	return (d.limiter == nil || d.chargeOrQueue(request)) && d.backend.Admit(request)
}

// Submit implements block.Device.
func (d *Device) Submit(request *block.Request) { d.backend.Submit(request) }

// Release implements block.Device.
func (d *Device) Release(request *block.Request) {
	if d.limiter == nil || !d.cancelWaiting(request) {
		d.backend.Release(request)
	}
}

// chargeOrQueue reports whether request may proceed now.
func (d *Device) chargeOrQueue(request *block.Request) bool {
	l := d.limiter
	if d.advanceTime(); len(l.waiting) == 0 && l.getDelay() == 0 || faultpoint.IsActive("ignore-volume-limits") {
		l.charge(request)
		return true
	}
	l.waiting, request.DeviceState = append(l.waiting, request), l
	d.startTimer()
	return false
}

// cancelWaiting reports whether request was waiting.
func (d *Device) cancelWaiting(request *block.Request) bool {
	l := d.limiter
	if request.DeviceState != l {
		return false
	}
	d.advanceTime()
	l.waiting, request.DeviceState = slices.DeleteFunc(l.waiting, func(other *block.Request) bool { return other == request }), nil
	return true
}

func (d *Device) advanceTime() {
	l, now := d.limiter, d.clock.GetTurnTime()
	elapsed := now - l.updatedAt
	l.updatedAt = now
	l.requests.refill(elapsed)
	l.bytes.refill(elapsed)
	if len(l.waiting) > 0 {
		d.throttledTime += elapsed
	}
}

func (d *Device) admitWaiting() {
	l := d.limiter
	for len(l.waiting) > 0 && l.getDelay() == 0 {
		request := l.waiting[0]
		l.waiting, request.DeviceState = slices.Delete(l.waiting, 0, 1), nil
		if l.charge(request); d.backend.Admit(request) {
			request.OnAdmit()
		}
	}
	if len(l.waiting) > 0 {
		d.startTimer()
	}
}

func (d *Device) startTimer() {
	l := d.limiter
	delay := max(l.getDelay(), minDelay)
	deadline := l.updatedAt + delay
	if l.timerDeadline != 0 && l.timerDeadline <= deadline {
		return
	}
	l.timerDeadline = deadline
	d.clock.After(delay, func() {
		if d.limiter == l && l.timerDeadline == deadline {
			l.timerDeadline = 0
			d.advanceTime()
			d.admitWaiting()
		}
	})
}

func (l *limiter) getDelay() time.Duration { return max(l.requests.getDelay(), l.bytes.getDelay()) }

// charge counts the bytes of a request only if the disk has to transfer them.
func (l *limiter) charge(request *block.Request) {
	l.requests.charge(1)
	if request.Op == block.OpRead || request.Op == block.OpWrite || request.Op == block.OpZero && request.KeepAllocated {
		l.bytes.charge(request.Length)
	}
}
