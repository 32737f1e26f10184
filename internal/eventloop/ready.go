package eventloop

import (
	"slices"
	"sync/atomic"
	"time"
)

// stealDelay is how long a ready loop waits for the worker whose cache holds its state, before any other may run it.
const stealDelay = 3 * time.Microsecond

// readyQueue holds the loops that have input, oldest first. The group's mutex guards it.
type readyQueue struct {
	loops []*Loop
	// pushCount lets a spinning worker notice a new loop without the mutex.
	pushCount atomic.Uint32
}

func (q *readyQueue) isEmpty() bool { return len(q.loops) == 0 }

func (q *readyQueue) push(l *Loop, now time.Duration) {
	l.readyTime, q.loops = now, append(q.loops, l)
	q.pushCount.Add(1)
}

// take removes the oldest loop that w may run, or returns nil.
func (q *readyQueue) take(w *worker, now time.Duration) *Loop {
	for index, l := range q.loops {
		if l.worker == w || l.worker == nil || l.worker.state != active || now-l.readyTime >= stealDelay {
			l.worker, q.loops = w, slices.Delete(q.loops, index, index+1)
			return l
		}
	}
	return nil
}

// getStealTime returns the time from which any worker may run the oldest loop.
func (q *readyQueue) getStealTime() time.Duration {
	if q.isEmpty() {
		return never
	}
	return q.loops[0].readyTime + stealDelay
}
