package store

import (
	"sync/atomic"
	"time"
)

// StallMeter tells another goroutine how long the oldest operation has been in
// flight, without reading a clock per operation.
type StallMeter struct {
	phase  atomic.Uint32
	counts [2]atomic.Int32
	// flippedAt belongs to the caller of Measure.
	flippedAt time.Duration
}

// Begin records the start of an operation, and returns the token for End.
func (m *StallMeter) Begin() uint32 {
	phase := m.phase.Load()
	m.counts[phase].Add(1)
	return phase
}

// End records the completion of an operation.
func (m *StallMeter) End(token uint32) { m.counts[token].Add(-1) }

// Measure returns a lower bound on the age of the oldest operation. One goroutine
// calls it periodically.
func (m *StallMeter) Measure(now time.Duration) time.Duration {
	if previous := 1 - m.phase.Load(); m.counts[previous].Load() == 0 {
		m.phase.Store(previous)
		m.flippedAt = now
	}
	return now - m.flippedAt
}
