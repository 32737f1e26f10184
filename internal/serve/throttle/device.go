// Package throttle limits the request rate and the bandwidth of one volume.
//
// A request waits before its admission. It therefore holds no buffer, the front end takes no more
// requests from its queue, and neither the disk's timeout nor the I/O hold timeout sees it.
//
// A large zeroing is charged in steps, in turn with the other waiting requests, and is admitted after
// its last step. So it is the one that waits, and no request leaves a debt of more than one step.
package throttle

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/control/admin"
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
	// waiting is in the order of the next steps. The DeviceState of each request is the limiter.
	waiting []waiter
	// timerDeadline is that of the earliest pending timer, or 0.
	timerDeadline time.Duration
}

// waiter is a request of which unchargedBytes have yet to be charged.
type waiter struct {
	request        *block.Request
	unchargedBytes int64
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
	d.advanceTime()
	next := waiter{request, countTransferredBytes(request)}
	for len(l.waiting) == 0 && l.getDelay() == 0 || faultpoint.IsActive("ignore-volume-limits") {
		if l.chargeStep(&next) {
			return true
		}
	}
	l.waiting, request.DeviceState = append(l.waiting, next), l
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
	l.waiting = slices.DeleteFunc(l.waiting, func(other waiter) bool { return other.request == request })
	request.DeviceState = nil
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
		next := l.waiting[0]
		l.waiting = slices.Delete(l.waiting, 0, 1)
		if !l.chargeStep(&next) {
			l.waiting = append(l.waiting, next)
			continue
		}
		next.request.DeviceState = nil
		if d.backend.Admit(next.request) {
			next.request.OnAdmit()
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

// chargeStep charges at most block.MaxChunkSize bytes of w, and reports whether that was the last step.
func (l *limiter) chargeStep(w *waiter) bool {
	stepBytes := min(w.unchargedBytes, block.MaxChunkSize)
	l.bytes.charge(stepBytes)
	w.unchargedBytes -= stepBytes
	if w.unchargedBytes > 0 {
		return false
	}
	l.requests.charge(1)
	return true
}

// countTransferredBytes returns the bytes of request that the disk has to transfer.
func countTransferredBytes(request *block.Request) int64 {
	if request.Op == block.OpRead || request.Op == block.OpWrite || request.Op == block.OpZero && request.KeepAllocated {
		return request.Length
	}
	return 0
}
