package scan

import (
	"sync"
	"time"
)

// Until guestQuietPeriod after a guest's request, a node's unpaced scans yield: together
// they start one chunk per yieldChunkTime, plus its size at yieldRate bytes per second.
// A rate, unlike a lower depth, does not make a resync slower on a longer link.
const (
	guestQuietPeriod = 100 * time.Millisecond
	yieldChunkTime   = 100 * time.Microsecond
	yieldRate        = 300e6
	// timerSlack is how much of a late wake-up a scan may make up for.
	timerSlack = time.Millisecond
)

// Throttle is shared by the scans of one node, whatever their number. Its zero value is ready.
type Throttle struct {
	mutex                 sync.Mutex
	yieldUntil, nextDueAt time.Duration
}

// reserve returns the time at which a chunk of size bytes may start.
func (t *Throttle) reserve(size int64, hasSeenGuest bool, now time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if hasSeenGuest {
		t.yieldUntil = now + guestQuietPeriod
	}
	if now >= t.yieldUntil {
		return now
	}
	dueAt := max(t.nextDueAt, now-timerSlack)
	t.nextDueAt = dueAt + yieldChunkTime + toDuration(size, yieldRate)
	return dueAt
}

// toDuration returns how long size bytes take at rate bytes per second.
func toDuration(size int64, rate float64) time.Duration {
	return time.Duration(float64(size) / rate * float64(time.Second))
}
