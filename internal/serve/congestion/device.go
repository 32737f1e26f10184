// Package congestion keeps a volume with a deep queue from filling the queues that other guests share with it:
// those of the worker, the link and both disks. journal/design/congestion.md has the measurements behind its values.
//
// A volume's requests wait for a window only while it does more work than the shallow requests of all other
// volumes together, and while those are not negligible. They wait before their admission, and so hold no buffer.
package congestion

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
)

const (
	// The cost of a read or write is its length plus requestOverhead.
	requestOverhead = 12 << 10
	// A queue is deep from minDeepCost in flight: 16 small requests, or two large ones.
	minDeepCost = 256 << 10
)

func getCost(request *block.Request) int64 { return request.Length + requestOverhead }

// Clock is the part of the volume's event loop that a Device uses.
type Clock interface {
	// GetTurnTime returns a recent monotonic time.
	GetTurnTime() time.Duration
}

// Device is a block.Device with a window each for reads and writes. Only the volume's event loop may use it.
type Device struct {
	backend block.Device
	clock   Clock
	balance balance
	// Reads have a queue of their own, because they must pass writes that a node without quorum holds.
	writes, reads queue
}

type queue struct {
	// inFlightCost sums the requests that the backend knows.
	inFlightCost int64
	// The DeviceState of each waiting request is the queue.
	waiting []*block.Request
	window  window
}

// NewDevice returns backend as a member of domain.
func NewDevice(backend block.Device, clock Clock, domain *Domain) *Device {
	return &Device{backend: backend, clock: clock, balance: balance{domain: domain}}
}

// Size implements block.Device. Any goroutine may call it.
func (d *Device) Size() int64 { return d.backend.Size() }

// Admit implements block.Device.
func (d *Device) Admit(request *block.Request) bool {
	q := d.findQueue(request)
	if q == nil || len(q.waiting) == 0 && d.tryCharge(q, request) {
		return d.backend.Admit(request)
	}
	q.waiting, request.DeviceState = append(q.waiting, request), q
	return false
}

// Submit implements block.Device.
func (d *Device) Submit(request *block.Request) { d.backend.Submit(request) }

// Release implements block.Device.
func (d *Device) Release(request *block.Request) {
	switch q := d.findQueue(request); {
	case q == nil:
		d.backend.Release(request)
	case request.DeviceState == q:
		q.waiting, request.DeviceState = slices.DeleteFunc(q.waiting, func(other *block.Request) bool { return other == request }), nil
	default:
		q.inFlightCost -= getCost(request)
		if q.window.isSampling {
			q.window.recordRequest(getCost(request), request.WindowTime, d.clock.GetTurnTime())
		}
		d.backend.Release(request)
		d.admitWaiting(q)
	}
}

// findQueue returns nil for a request without a payload. A zeroing can take seconds, and must not occupy a window for that long.
func (d *Device) findQueue(request *block.Request) *queue {
	switch request.Op {
	case block.OpRead:
		return &d.reads
	case block.OpWrite:
		return &d.writes
	default:
		return nil
	}
}

// tryCharge reports whether request may proceed now. It always may if q has nothing in flight, so a Release follows each refusal.
func (d *Device) tryCharge(q *queue, request *block.Request) bool {
	d.balance.update()
	switch {
	case d.balance.isExempt():
		q.window.isSampling = false
	case d.balance.allowance < 0 && q.inFlightCost >= q.window.getLimit():
		d.balance.markDeep()
		return false
	}
	if q.inFlightCost >= minDeepCost {
		d.balance.markDeep()
	}
	d.balance.charge(getCost(request))
	q.inFlightCost, request.WindowTime = q.inFlightCost+getCost(request), d.clock.GetTurnTime()
	return true
}

func (d *Device) admitWaiting(q *queue) {
	for len(q.waiting) > 0 && d.tryCharge(q, q.waiting[0]) {
		request := q.waiting[0]
		q.waiting, request.DeviceState = slices.Delete(q.waiting, 0, 1), nil
		q.window.startSample(request.WindowTime)
		if d.backend.Admit(request) {
			request.OnAdmit()
		}
	}
}
