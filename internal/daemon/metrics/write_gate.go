package metrics

import (
	"sync/atomic"

	"twindisk/internal/base/block"
)

// writeGate delays the write that reaches a given write count, and all requests after it, in their order.
type writeGate struct {
	// pendingCount counts the calls of prepare that have not returned.
	pendingCount      int
	watchedWriteCount *atomic.Uint64
	prepare           func()
	requests          []*block.Request
}

// SetWriteGate makes the write that raises the counter of SetWriteCount to watchedWriteCount wait for prepare,
// which runs in a goroutine of its own. It must precede the first request.
func (m *Meter) SetWriteGate(watchedWriteCount *atomic.Uint64, prepare func()) {
	m.gate = writeGate{watchedWriteCount: watchedWriteCount, prepare: prepare}
}

func (m *Meter) checkWriteCount(writeCount uint64) {
	if m.gate.watchedWriteCount != nil && writeCount == m.gate.watchedWriteCount.Load() {
		m.gate.pendingCount++
		go func() {
			m.gate.prepare()
			m.loop.Post(m.submitDelayedRequests)
		}()
	}
}

// submitDelayedRequests lowers pendingCount last, so that a request that a completion submits stays behind the delayed ones.
func (m *Meter) submitDelayedRequests() {
	gate := &m.gate
	for gate.pendingCount == 1 && len(gate.requests) > 0 {
		request := gate.requests[0]
		gate.requests = gate.requests[1:]
		m.device.Submit(request)
	}
	if gate.pendingCount--; gate.pendingCount == 0 {
		gate.requests = nil
	}
}
