package eventloop

import (
	"container/heap"
	"math"
	"time"
)

// never is the deadline of a group without timers.
const never = time.Duration(math.MaxInt64)

// timer is one call of After. Workers fire timers between turns, because each timer of
// the Go runtime wakes a thread or two, which then compete with the workers for a CPU.
type timer struct {
	deadline time.Duration
	loop     *Loop
	callback func()
}

// timerHeap implements heap.Interface, with the earliest deadline first. The group's mutex guards it.
type timerHeap []*timer

func (h *timerHeap) Len() int           { return len(*h) }
func (h *timerHeap) Less(a, b int) bool { return (*h)[a].deadline < (*h)[b].deadline }
func (h *timerHeap) Swap(a, b int)      { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *timerHeap) Push(added any)     { *h = append(*h, added.(*timer)) }

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return removed
}

func (h *timerHeap) getDeadline() time.Duration {
	if len(*h) == 0 {
		return never
	}
	return (*h)[0].deadline
}

// fire posts the callbacks that are due at now.
func (h *timerHeap) fire(now time.Duration) {
	for h.getDeadline() <= now {
		due := heap.Pop(h).(*timer)
		due.loop.postLocked(due.callback)
	}
}

// After implements Executor.
func (l *Loop) After(delay time.Duration, callback func()) {
	g, now := l.group, readMonotonic()
	added := &timer{now + min(delay, never-now), l, callback}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	heap.Push(&g.timers, added)
	if g.isPollerAsleep && g.timers[0] == added {
		g.poller.setParkDeadline(added.deadline)
	}
}
