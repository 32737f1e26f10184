package eventloop

import (
	"container/heap"
	"time"
)

// Loop is an Executor that also reports file descriptor readiness. It has no
// goroutine: a worker of its group runs one turn at a time, which consists of
// the ready watchers, the posted callbacks and then the deferred callbacks.
// A callback that blocks delays its own loop, and others by at most stallTimeout.
type Loop struct {
	group *Group

	// Guarded by the group's mutex.
	// worker has run the latest turn.
	worker      *worker
	readyTime   time.Duration
	pending     turnInput
	isScheduled bool // The loop is queued or running.
	isClosed    bool
	// countedPeriodStart identifies the latest period of the policy in which the loop ran.
	countedPeriodStart time.Duration

	// Owned by the running turn.
	current  turnInput
	deferred []func()
	turnTime time.Duration
}

// turnInput is the work that arrives from outside a loop.
type turnInput struct {
	watchers  []*Watcher
	callbacks []func()
}

// NewLoop starts a loop.
func (g *Group) NewLoop() *Loop { return &Loop{group: g} }

// NewSibling starts a loop in the same group. Once its watchers are closed, it needs no Close.
func (l *Loop) NewSibling() *Loop { return &Loop{group: l.group} }

// Close stops the loop after the callbacks already posted. Later posts are dropped.
func (l *Loop) Close() {
	l.group.mutex.Lock()
	defer l.group.mutex.Unlock()
	l.isClosed = true
	for fd, watcher := range l.group.watchers {
		if watcher != nil && watcher.loop == l {
			l.group.watchers[fd] = nil
		}
	}
}

// Post implements Executor.
func (l *Loop) Post(callback func()) {
	g := l.group
	g.mutex.Lock()
	l.postLocked(callback, g.pollTime)
	wakeUp := g.planWakeUp()
	g.mutex.Unlock()
	wakeUp.deliver()
}

func (l *Loop) postLocked(callback func(), now time.Duration) {
	if !l.isClosed {
		l.pending.callbacks = append(l.pending.callbacks, callback)
		l.scheduleLocked(now)
	}
}

func (l *Loop) scheduleLocked(now time.Duration) {
	if !l.isScheduled {
		l.isScheduled = true
		l.group.ready.push(l, now)
	}
}

// PostIdle implements Executor. Only the loop's callbacks may call it.
func (l *Loop) PostIdle(callback func()) {
	g, deadline := l.group, l.turnTime+maxIdleWait
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.timers.idle.Push(timer{deadline, l, callback}); g.hasSleeper && !g.isClosed {
		g.timers.setAlarm(deadline, readMonotonic()) // This turn's worker may be about to become idle.
	}
}

// HasSpareWorkers reports that the group runs several workers, so that a sibling can work in parallel.
func (l *Loop) HasSpareWorkers() bool { return l.group.hasSpareWorkers.Load() }

// Call runs callback on the loop, which must be open, and waits for it. The
// loop's own callbacks must not use it.
func (l *Loop) Call(callback func()) {
	done := make(chan struct{})
	l.Post(func() { callback(); close(done) })
	<-done
}

// Defer implements Executor. A callback that a deferred callback defers runs in the same turn.
func (l *Loop) Defer(callback func()) { l.deferred = append(l.deferred, callback) }

// After implements Executor.
func (l *Loop) After(delay time.Duration, callback func()) {
	g, now := l.group, readMonotonic()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	heap.Push(&g.timers.pending, &timer{now + min(delay, never-now), l, callback})
	if g.hasSleeper && !g.isClosed {
		g.timers.setAlarm(never, now)
	}
}

// Offload implements Executor. Any goroutine may call it. Concurrency is not limited.
func (l *Loop) Offload(work, done func()) { l.group.offloader.start(job{l, work, done}) }

// Now implements Executor.
func (l *Loop) Now() time.Duration { return systemClock.read() }

// GetTurnTime returns the monotonic time at which the current turn started, without reading a clock.
// Its origin differs from that of Now. Only the loop's callbacks may call it.
func (l *Loop) GetTurnTime() time.Duration { return l.turnTime }

// beginTurnLocked takes the pending input. What arrives later waits for the next turn.
func (l *Loop) beginTurnLocked(now time.Duration) {
	l.turnTime = max(l.turnTime, now)
	l.current, l.pending = l.pending, l.current
	for _, watcher := range l.current.watchers {
		watcher.isPending = false
	}
}

func (l *Loop) runTurn() {
	for _, watcher := range l.current.watchers {
		if !watcher.isClosed {
			watcher.onReady()
		}
	}
	for _, callback := range l.current.callbacks {
		callback()
	}
	for index := 0; index < len(l.deferred); index++ {
		l.deferred[index]()
	}
	l.current = turnInput{clearSlice(l.current.watchers), clearSlice(l.current.callbacks)}
	l.deferred = clearSlice(l.deferred)
}

// endTurnLocked queues the loop again if it has more input.
func (l *Loop) endTurnLocked(now time.Duration) {
	l.isScheduled = false
	if len(l.pending.watchers)+len(l.pending.callbacks) > 0 {
		l.scheduleLocked(now)
	}
}

// clearSlice empties slice and releases what it references.
func clearSlice[T any](slice []T) []T {
	clear(slice)
	return slice[:0]
}
