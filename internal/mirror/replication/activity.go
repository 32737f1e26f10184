package replication

import "sync/atomic"

// Activity tells whether a frequent event has happened in the current interval, without
// reading a clock for each event. It is safe for concurrent use, and its zero value is ready.
type Activity struct{ hasEvent atomic.Bool }

// Record notes an event. It writes to memory at most once between two calls to Age.
func (a *Activity) Record() {
	if !a.hasEvent.Load() {
		a.hasEvent.Store(true)
	}
}

// Age ends an interval.
func (a *Activity) Age() { a.hasEvent.Store(false) }

// IsCurrent reports an event in the current interval.
func (a *Activity) IsCurrent() bool { return a.hasEvent.Load() }
