package scan

import (
	"sync"
	"time"
)

// journal/resync.md has the measurements behind these values.
const (
	// While guests are active, a node's unpaced scans together start one chunk per
	// chunk cost, which is yieldChunkTime plus the chunk's size at yieldRate bytes per second.
	yieldChunkTime = 150 * time.Microsecond
	yieldRate      = 200e6
	// When the chunks in flight cost more than backlogLimit, they are queueing for a disk, the
	// link or a CPU, as guest requests are. The scans then slow down in proportion, but by at
	// most maxSlowdown, so that guests cannot keep a resync from finishing.
	backlogLimit = 2 * time.Millisecond
	maxSlowdown  = 8
	// timerSlack is how much of a late wake-up a scan may make up for.
	timerSlack = time.Millisecond

	// The running scans share totalDepth chunks in flight, and each takes from minDepth to maxDepth.
	// At maxDepth, continuous verify keeps its pace on a disk that guests saturate.
	totalDepth, minDepth, maxDepth = 192, 2, 48
	// urgentDepth is not shared.
	urgentDepth = 16
)

// Throttle is shared by the scans of one node, whatever their number. Its zero value is ready.
type Throttle struct {
	mutex     sync.Mutex
	nextDueAt time.Duration
	// backlog is the cost of the chunks in flight.
	backlog   time.Duration
	scanCount int
}

// reserve returns the time at which a chunk of size bytes may start beside active guests.
func (t *Throttle) reserve(size int64, now time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slowdown := min(max(float64(t.backlog)/float64(backlogLimit), 1), maxSlowdown)
	dueAt := max(t.nextDueAt, now-timerSlack)
	t.nextDueAt = dueAt + time.Duration(slowdown*float64(computeCost(size)))
	return dueAt
}

// addBacklog counts the start of a chunk, or its end if cost is negative.
func (t *Throttle) addBacklog(cost time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.backlog += cost
}

// addScans counts the start of a scan, or its end if count is negative.
func (t *Throttle) addScans(count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.scanCount += count
}

// getDepth returns the number of chunks that a running scan may have in flight.
func (t *Throttle) getDepth() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return min(max(totalDepth/t.scanCount, minDepth), maxDepth)
}

func computeCost(size int64) time.Duration { return yieldChunkTime + toDuration(size, yieldRate) }

// toDuration returns how long size bytes take at rate bytes per second.
func toDuration(size int64, rate float64) time.Duration {
	return time.Duration(float64(size) / rate * float64(time.Second))
}
