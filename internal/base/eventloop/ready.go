package eventloop

import (
	"slices"
	"sync/atomic"
	"time"
)

// handOverDelay is how long a ready loop waits for the worker whose cache holds its state, before
// another runs it or is woken for it. It also bounds how long ready loops postpone polling.
const handOverDelay = 10 * time.Microsecond

// Each input of a loop has a slack: the time for which input with less slack may pass it.
// A write has several turns on each node, and without that would wait for the same queue before each.
const (
	// continuationSlack is for the next step of a request: a post, a frame from the peer or a disk's completion.
	continuationSlack time.Duration = 0
	// requestSlack is for guests' new requests, for timers, and for a loop that has just had a turn.
	requestSlack = 100 * time.Microsecond
	// A turn whose input has more than backgroundSlack fills idle time, so it never keeps a further worker awake.
	backgroundSlack = 2 * requestSlack
	maxSlack        = time.Second
)

// readyQueue holds the loops that have input, in the order of their due times. The group's mutex guards it.
type readyQueue struct {
	loops []*Loop
	// pushCount lets a spinning worker notice a new loop without the mutex.
	pushCount atomic.Uint32
}

func (q *readyQueue) isEmpty() bool { return len(q.loops) == 0 }

func (q *readyQueue) push(l *Loop, now, slack time.Duration) {
	l.readyTime, l.dueTime, l.isQueued = now, now+slack, true
	q.loops = append(q.loops, l)
	q.moveForward(len(q.loops) - 1)
	q.pushCount.Add(1)
}

// advance makes the queued loop l due by dueTime.
func (q *readyQueue) advance(l *Loop, dueTime time.Duration) {
	if dueTime < l.dueTime {
		l.dueTime = dueTime
		q.moveForward(slices.Index(q.loops, l))
	}
}

func (q *readyQueue) moveForward(index int) {
	for ; index > 0 && q.loops[index-1].dueTime > q.loops[index].dueTime; index-- {
		q.loops[index-1], q.loops[index] = q.loops[index], q.loops[index-1]
	}
}

// isPollDue reports whether a worker must poll before it takes a loop. pollTime is that of the latest poll.
func (q *readyQueue) isPollDue(pollTime, now time.Duration) bool {
	return !q.isEmpty() && (now-pollTime > handOverDelay || now > pollTime && q.loops[0].dueTime > now+requestSlack)
}

// take removes the first loop that w may run, or returns nil.
func (q *readyQueue) take(w *worker, now time.Duration) *Loop {
	for index, l := range q.loops {
		if l.worker == w || l.worker == nil || now-l.readyTime >= handOverDelay || l.worker.state != polling {
			l.worker, l.isQueued, q.loops = w, false, slices.Delete(q.loops, index, index+1)
			return l
		}
	}
	return nil
}

// getDelay returns the time for which the first loop has waited, or 0 unless a guest waits for it.
func (q *readyQueue) getDelay(now time.Duration) time.Duration {
	if q.isEmpty() || q.loops[0].slack > backgroundSlack {
		return 0
	}
	return now - q.loops[0].readyTime
}
