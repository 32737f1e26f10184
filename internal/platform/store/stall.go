package store

import (
	"sync/atomic"
	"time"
)

// StallMeter tells a StallMonitor on another goroutine how long the oldest operation has been in flight,
// without reading a clock per operation. Operations belong to one of two phases: the current one, which
// new operations join, and the previous one. The monitor exchanges them once the previous one is empty.
type StallMeter struct {
	// IsForReads is constant, and excepts the operations from Stall.OldestChangeAge.
	IsForReads bool

	phase  atomic.Uint32
	counts [2]atomic.Int32
	// hasProgress means that a long operation of that phase has finished a step.
	hasProgress [2]atomic.Bool

	// These belong to the monitor. previousCount operations have been pending since pendingSince.
	previousCount int32
	pendingSince  time.Duration
}

// Begin records the start of an operation, and returns the token for End.
func (m *StallMeter) Begin() uint32 {
	phase := m.phase.Load()
	m.counts[phase].Add(1)
	return phase
}

// End records the completion of an operation.
func (m *StallMeter) End(token uint32) { m.counts[token].Add(-1) }

// RecordProgress makes the age of a long operation start again. Any goroutine may call it.
func (m *StallMeter) RecordProgress(token uint32) { m.hasProgress[token].Store(true) }

// stallSample describes the previous phase of one meter.
type stallSample struct {
	// pendingAge is the age of its operations, and completedAge that of any that have completed since the last sample.
	pendingAge, completedAge time.Duration
	isPending                bool
}

func (m *StallMeter) sample(now time.Duration) (sample stallSample) {
	previous := 1 - m.phase.Load()
	count := m.counts[previous].Load()
	if count < m.previousCount {
		sample.completedAge = now - m.pendingSince
	}
	if m.hasProgress[previous].Swap(false) || count == 0 {
		m.pendingSince = now
	}
	if sample.isPending = count > 0; !sample.isPending {
		m.phase.Store(previous)
		count = m.counts[1-previous].Load()
	}
	m.previousCount, sample.pendingAge = count, now-m.pendingSince
	return sample
}

// Stall describes the operations of a disk or a link.
type Stall struct {
	// Duration is how long the oldest operations have made no progress.
	Duration time.Duration
	// OldestAge is a lower bound on the age of the oldest operation, or of its latest step.
	OldestAge time.Duration
	// OldestChangeAge is OldestAge without the reads.
	OldestChangeAge time.Duration
	// IsBusy means that some operation has been in flight since the previous measurement.
	IsBusy bool
}

// StallMonitor tells a hung disk from a slow one with a long queue, in which old operations keep
// completing. Operations that pass the oldest, such as reads of a frozen file system or writes to
// another device, are no progress. Its zero value is ready, and one goroutine uses it.
type StallMonitor struct{ progressAt time.Duration }

// Measure is called periodically, with all meters of the disk or link.
func (m *StallMonitor) Measure(now time.Duration, meters []*StallMeter) (stall Stall) {
	var completedAge time.Duration
	for _, meter := range meters {
		sample := meter.sample(now)
		stall.OldestAge, completedAge = max(stall.OldestAge, sample.pendingAge), max(completedAge, sample.completedAge)
		stall.IsBusy = stall.IsBusy || sample.isPending
		if !meter.IsForReads {
			stall.OldestChangeAge = max(stall.OldestChangeAge, sample.pendingAge)
		}
	}
	// The factor allows for a queue that is not quite fair.
	if 2*completedAge >= stall.OldestAge {
		m.progressAt = now
	}
	stall.Duration = min(stall.OldestAge, now-m.progressAt)
	return stall
}
