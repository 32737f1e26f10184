package eventloop

import (
	"slices"
	"sync/atomic"
	"time"
)

// handOverDelay is how long a ready loop waits for the worker whose cache holds its state, before
// another runs it or is woken for it. It also bounds how long ready loops postpone polling.
const handOverDelay = 10 * time.Microsecond

// readyQueue holds the loops that have input, by their readyTime. The group's mutex guards it.
type readyQueue struct {
	loops []*Loop
	// pushCount lets a spinning worker notice a new loop without the mutex.
	pushCount atomic.Uint32
}

func (q *readyQueue) isEmpty() bool { return len(q.loops) == 0 }

func (q *readyQueue) push(l *Loop, now time.Duration) {
	l.readyTime = now
	index := len(q.loops)
	if mode := tPrio.Get(); mode != 0 {
		rank := func(l *Loop) int {
			switch {
			case l.id == 3 && mode != 3:
				return 0
			case l.id > 3 && l.id < 12 && mode == 2:
				return 1
			case l.id > 3 && l.id < 12 && mode == 3:
				return 3
			}
			return 2
		}
		for index > 0 && rank(q.loops[index-1]) > rank(l) && now-q.loops[index-1].readyTime < 150000 {
			index--
		}
	}
	q.loops = slices.Insert(q.loops, index, l)
	q.pushCount.Add(1)
}

// take removes the first loop that w may run, or returns nil.
func (q *readyQueue) take(w *worker, now time.Duration) *Loop {
	g := w.group
	if mode := tHome.Get(); mode != 0 {
		isFirst, isAlone := g.workers[0] == w, len(g.workers) == 1
		best := -1
		for index, l := range q.loops {
			isLane, isLink := l.id > 3 && l.id < 12, l.id == 3
			isMine := isAlone || (isLane || isLink && mode == 2) != isFirst || isLink && mode == 3
			if tSteal.On() && !isFirst && !g.workers[0].isAvailable {
				isMine = true
			}
			if isMine || now-l.readyTime >= 3*tHand.Us() {
				best = index
				break
			}
			if best < 0 && now-l.readyTime >= tHand.Us() {
				best = index
			}
		}
		if best < 0 {
			return nil
		}
		l := q.loops[best]
		l.worker, q.loops = w, slices.Delete(q.loops, best, best+1)
		return l
	}
	if tStick.On() && len(g.workers) > g.busyCount+1 {
		for index, l := range q.loops {
			if l.worker == w && l.hasCachedData {
				l.hasCachedData = false
				q.loops = slices.Delete(q.loops, index, index+1)
				return l
			}
		}
	}
	var first *worker
	if tFirst.On() {
		for _, other := range g.workers {
			if other.isAvailable {
				first = other
				break
			}
		}
	}
	for index, l := range q.loops {
		owner := l.worker
		if l.hasCachedData {
			if owner != w && now-l.readyTime < tStick.Us() {
				continue
			}
			owner = w
		} else if first != nil {
			owner = first
		}
		if owner == w || owner == nil || !owner.isAvailable || now-l.readyTime >= tHand.Us() {
			l.hasCachedData = false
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
