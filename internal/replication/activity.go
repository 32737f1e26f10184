package replication

import "sync/atomic"

// activityLifetime is the number of calls to Age after which an event is no longer recent.
const activityLifetime = 2

// Activity tells whether a frequent event has happened recently, without reading a
// clock for each event. It is safe for concurrent use, and its zero value is ready.
type Activity struct{ remainingAges atomic.Int32 }

// Record notes an event. It writes to memory at most once between two calls to Age.
func (a *Activity) Record() {
	if a.remainingAges.Load() != activityLifetime {
		a.remainingAges.Store(activityLifetime)
	}
}

// Age ends an interval.
func (a *Activity) Age() {
	if remaining := a.remainingAges.Load(); remaining > 0 {
		a.remainingAges.CompareAndSwap(remaining, remaining-1)
	}
}

// IsCurrent reports an event in the current interval.
func (a *Activity) IsCurrent() bool { return a.remainingAges.Load() == activityLifetime }

// IsRecent reports an event in the current or the previous interval.
func (a *Activity) IsRecent() bool { return a.remainingAges.Load() > 0 }
