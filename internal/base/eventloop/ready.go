package eventloop

import (
	"slices"
	"sync/atomic"
	"time"
)

// handOverDelay is how long a ready loop waits for the worker whose cache holds its state, before
// another runs it or is woken for it. It also bounds how long ready loops postpone polling.
const handOverDelay = 10 * time.Microsecond

// maxBatchDelay bounds the time after a PostBatched in which other loops may pass its loop.
const maxBatchDelay = 30 * time.Microsecond

// readyQueue holds the loops that have input. The group's mutex guards it.
type readyQueue struct {
	loops []*Loop
	// pushCount lets a spinning worker notice a new loop without the mutex.
	pushCount atomic.Uint32
}

func (q *readyQueue) isEmpty() bool { return len(q.loops) == 0 }

// push queues l. With passesBulk, a loop whose latest turn was small goes ahead of
// those whose latest was a bulk turn, unless they have waited for maxQueueDelay.
func (q *readyQueue) push(l *Loop, now time.Duration, passesBulk bool) {
	l.readyTime = now
	index := len(q.loops)
	for passesBulk && !l.isBulk() && index > 0 && q.loops[index-1].isBulk() && now-q.loops[index-1].readyTime < maxQueueDelay {
		index--
	}
	q.loops = slices.Insert(q.loops, index, l)
	q.pushCount.Add(1)
}

// isBatching reports whether there is a loop at index, and loops with new events may pass it.
func (q *readyQueue) isBatching(index int, now time.Duration) bool {
	return index >= 0 && q.loops[index].isBatching && now-q.loops[index].readyTime < maxBatchDelay
}

// passBatchingLoop follows the push of a loop that has received an event.
func (q *readyQueue) passBatchingLoop(now time.Duration) {
	if last := len(q.loops) - 1; q.isBatching(last-1, now) {
		q.loops[last-1], q.loops[last] = q.loops[last], q.loops[last-1]
	}
}

// isPollDue reports whether a worker must poll before it takes a loop. pollTime is that of the latest poll.
func (q *readyQueue) isPollDue(pollTime, now time.Duration) bool {
	return !q.isEmpty() && now-pollTime > handOverDelay || len(q.loops) == 1 && q.isBatching(0, now) && now > pollTime
}

// take removes the first loop that w may run, or returns nil.
func (q *readyQueue) take(w *worker, now time.Duration) *Loop {
	for index, l := range q.loops {
		if l.worker == w || l.worker == nil || now-l.readyTime >= handOverDelay || !l.worker.isAvailableSoon() {
			l.worker, q.loops = w, slices.Delete(q.loops, index, index+1)
			return l
		}
	}
	return nil
}

// getDelay returns the time for which the first loop has waited, or 0 if there is none.
func (q *readyQueue) getDelay(now time.Duration) time.Duration {
	if q.isEmpty() {
		return 0
	}
	return now - q.loops[0].readyTime
}
