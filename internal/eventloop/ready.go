package eventloop

import (
	"slices"
	"sync/atomic"
	"time"
)

// stealDelay is how long a ready loop waits for the worker whose cache holds its state, before any other may run it.
var stealDelay = 3 * time.Microsecond

// bulkDelay is how long other loops may pass one that has just had a bulk turn.
var bulkDelay = 300 * time.Microsecond

// readyQueue holds the loops that have input, by their dueTime. The group's mutex guards it.
type readyQueue struct {
	loops []*Loop
	// pushCount lets a spinning worker notice a new loop without the mutex.
	pushCount atomic.Uint32
}

func (q *readyQueue) isEmpty() bool { return len(q.loops) == 0 }

func (q *readyQueue) push(l *Loop, now time.Duration) {
	l.readyTime, l.dueTime = now, now
	if l.isHeavy(now) {
		l.dueTime += bulkDelay
	}
	index := len(q.loops)
	for index > 0 && q.loops[index-1].dueTime > l.dueTime {
		index--
	}
	q.loops = slices.Insert(q.loops, index, l)
	q.pushCount.Add(1)
}

// take removes the oldest loop that w may run, or returns nil.
func (q *readyQueue) take(w *worker, now time.Duration) *Loop {
	for index, l := range q.loops {
		if l.worker == w || l.worker == nil || !l.worker.isAvailable || now-l.readyTime >= stealDelay {
			l.worker, q.loops = w, slices.Delete(q.loops, index, index+1)
			return l
		}
	}
	return nil
}

// getOldestTime returns the time since which the first loop of a non-empty queue has waited.
func (q *readyQueue) getOldestTime() time.Duration { return q.loops[0].readyTime }
