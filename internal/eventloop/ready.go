package eventloop

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// handOverDelay is how long a ready loop waits for the worker whose cache holds its state, before
	// another runs it or is woken for it. It also bounds how long ready loops postpone polling.
	handOverDelay = 10 * time.Microsecond
	// A loop is heavy while it is heavyBytes ahead of heavyRate, in bytes per microsecond. Other loops may pass it for heavyDelay.
	heavyBytes, heavyRate, heavyDelay = 512 << 10, 300, 300 * time.Microsecond
)

// workMeter is a leaky bucket for the bytes that one loop announces.
type workMeter struct {
	// turnBytes belongs to the running or latest turn, and earlierBytes is what was left at its start.
	turnBytes, earlierBytes int
}

// getLevel takes the time since the start of the latest turn.
func (m workMeter) getLevel(elapsed time.Duration) int {
	drainedBytes := int(min(max(elapsed, 0), time.Second).Microseconds()) * heavyRate
	return min(max(m.earlierBytes+m.turnBytes-drainedBytes, 0), 4*heavyBytes)
}

// isHeavy describes a loop between its turns.
func (l *Loop) isHeavy(now time.Duration) bool { return l.work.getLevel(now-l.turnTime) >= heavyBytes }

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
		l.dueTime += heavyDelay
	}
	index := len(q.loops)
	for index > 0 && q.loops[index-1].dueTime > l.dueTime {
		index--
	}
	q.loops = slices.Insert(q.loops, index, l)
	q.pushCount.Add(1)
}

// take removes the first loop that w may run, or returns nil.
func (q *readyQueue) take(w *worker, now time.Duration) *Loop {
	for index, l := range q.loops {
		if l.worker == w || l.worker == nil || !l.worker.isAvailable || now-l.readyTime >= handOverDelay {
			l.worker, q.loops = w, slices.Delete(q.loops, index, index+1)
			return l
		}
	}
	return nil
}

// getFirstReadyTime returns the time since which the first loop of a non-empty queue has waited.
func (q *readyQueue) getFirstReadyTime() time.Duration { return q.loops[0].readyTime }
