package eventloop

import (
	"container/heap"
	"time"
)

// A turn that announces bulkTurnBytes is a bulk turn.
const bulkTurnBytes = 48 << 10

// Loop is an Executor that also reports file descriptor readiness. It has no
// goroutine: a worker of its group runs one turn at a time, which consists of
// the ready watchers, the posted callbacks and then the deferred callbacks.
// A callback that blocks delays its own loop, and others by at most stallTimeout.
type Loop struct {
	group *Group
	// background is nil unless the loop is a result of NewBackgroundLoop.
	background *backgroundThread

	// Guarded by the group's mutex.
	// worker has run the latest turn.
	worker *worker
	// The loop has been queued since readyTime, and later input may pass it until dueTime.
	readyTime, dueTime time.Duration
	pending            turnInput
	// slack is the least of the pending input.
	slack       time.Duration
	isScheduled bool // The loop is queued or running.
	isQueued    bool
	isClosed    bool
	// pending starts with these arrays, which saves cache misses.
	firstWatchers  [2]*Watcher
	firstCallbacks [4]func()

	// Owned by the running turn.
	current  *turnState
	turnTime time.Duration
	// announcedBytes and expectsInput collect the calls of AnnounceWork and ExpectInput.
	announcedBytes int
	expectsInput   bool
}

// turnInput is the work that arrives from outside a loop.
type turnInput struct {
	watchers  []*Watcher
	callbacks []func()
}

// turnState holds the lists of a running turn. It belongs to the thread that runs that, and so stays in its cache.
type turnState struct {
	turnInput
	deferred []func()
	// finalCalls holds the arguments of RunAfterTurn.
	finalCalls []func()
}

func (t *turnState) runFinalCalls() {
	for _, call := range t.finalCalls {
		call()
	}
	t.finalCalls = clearSlice(t.finalCalls)
}

// NewLoop starts a loop.
func (g *Group) NewLoop() *Loop {
	l := &Loop{group: g, slack: maxSlack}
	l.pending = turnInput{l.firstWatchers[:0], l.firstCallbacks[:0]}
	return l
}

// NewSibling starts a loop in the same group. Once its watchers are closed, it needs no Close.
func (l *Loop) NewSibling() *Loop { return l.group.NewLoop() }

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
func (l *Loop) Post(callback func()) { l.post(callback, continuationSlack) }

// PostDeferrable implements Executor.
func (l *Loop) PostDeferrable(maxDelay time.Duration, callback func()) {
	l.post(callback, requestSlack+maxDelay)
}

func (l *Loop) post(callback func(), slack time.Duration) {
	g, now := l.group, readMonotonic()
	g.mutex.Lock()
	isReady := l.postLocked(callback, now, slack)
	mustInterrupt := isReady && g.claimInterrupt()
	g.mutex.Unlock()
	if mustInterrupt {
		g.poller.interrupt()
	}
}

// postLocked reports whether the loop has become ready.
func (l *Loop) postLocked(callback func(), now, slack time.Duration) bool {
	if l.isClosed {
		return false
	}
	l.pending.callbacks = append(l.pending.callbacks, callback)
	return l.scheduleLocked(now, slack)
}

// scheduleLocked reports whether the loop has become ready.
func (l *Loop) scheduleLocked(now, slack time.Duration) bool {
	g := l.group
	l.slack = min(l.slack, slack)
	if !l.isScheduled {
		l.isScheduled = true
		g.ready.push(l, now, slack+l.getBulkSlack())
		return true
	}
	if l.isQueued {
		g.ready.advance(l, now+slack+l.getBulkSlack())
	}
	return false
}

// getBulkSlack lets small turns pass a loop whose latest turn was a bulk turn. The loop must not be running.
func (l *Loop) getBulkSlack() time.Duration {
	switch {
	case !l.isBulk():
		return 0
	case l.group.policy.isStreaming():
		return requestSlack + maxQueueDelay
	}
	return requestSlack / 2
}

// isBulk describes the running or latest turn.
func (l *Loop) isBulk() bool { return l.announcedBytes >= bulkTurnBytes }

// AnnounceWork implements Executor.
func (l *Loop) AnnounceWork(byteCount int) {
	wasBulk := l.isBulk()
	l.announcedBytes += byteCount
	if wasBulk || !l.isBulk() || l.background != nil {
		return
	}
	g := l.group
	g.mutex.Lock()
	added := g.recordBulkTurn(l.worker)
	g.mutex.Unlock()
	added.wake()
}

// ExpectInput implements Executor.
func (l *Loop) ExpectInput() { l.expectsInput = true }

// Call runs callback on the loop, which must be open, and waits for it. The
// loop's own callbacks must not use it.
func (l *Loop) Call(callback func()) {
	done := make(chan struct{})
	l.Post(func() { callback(); close(done) })
	<-done
}

// Defer implements Executor. A callback that a deferred callback defers runs in the same turn.
func (l *Loop) Defer(callback func()) { l.current.deferred = append(l.current.deferred, callback) }

// RunAfterTurn runs call on the turn's thread, once the loop may have its next turn on another. It is for a system
// call that rarely blocks, and must not use the loop's state. Only the loop's callbacks may call it.
func (l *Loop) RunAfterTurn(call func()) { l.current.finalCalls = append(l.current.finalCalls, call) }

// After implements Executor.
func (l *Loop) After(delay time.Duration, callback func()) {
	g, now := l.group, readMonotonic()
	added, mustSignal := &timer{now + min(delay, never-now), l, callback}, false
	g.mutex.Lock()
	if l.avoidsWorkersLocked() {
		mustSignal = l.background.addTimerLocked(added)
	} else {
		heap.Push(&g.timers.pending, added)
	}
	if g.hasSleeper && !g.isClosed {
		g.setAlarm(now)
	}
	g.mutex.Unlock()
	if mustSignal {
		l.background.signal.Raise()
	}
}

// Offload implements Executor. Any goroutine may call it. Concurrency is not limited.
func (l *Loop) Offload(work, done func()) {
	l.group.threads.start(job{loop: l, work: work, done: done})
}

// Now implements Executor.
func (l *Loop) Now() time.Duration { return systemClock.read() }

// GetTurnTime returns the monotonic time at which the current turn started, without reading a clock.
// Its origin differs from that of Now. Only the loop's callbacks may call it.
func (l *Loop) GetTurnTime() time.Duration { return l.turnTime }

// beginTurnLocked takes the pending input. What arrives later waits for the next turn.
func (l *Loop) beginTurnLocked(turn *turnState, now time.Duration) {
	l.announcedBytes, l.expectsInput, l.slack = 0, false, maxSlack
	l.turnTime, l.current = max(l.turnTime, now), turn
	turn.watchers, turn.callbacks = append(turn.watchers, l.pending.watchers...), append(turn.callbacks, l.pending.callbacks...)
	l.pending = turnInput{clearSlice(l.pending.watchers), clearSlice(l.pending.callbacks)}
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
	turn := l.current
	for index := 0; index < len(turn.deferred); index++ {
		turn.deferred[index]()
	}
	turn.turnInput = turnInput{clearSlice(turn.watchers), clearSlice(turn.callbacks)}
	turn.deferred = clearSlice(turn.deferred)
	l.current = nil
}

func (l *Loop) hasInputLocked() bool { return len(l.pending.watchers)+len(l.pending.callbacks) > 0 }

// endTurnLocked queues the loop again if it has more input.
func (l *Loop) endTurnLocked(now time.Duration) {
	l.isScheduled = false
	if l.hasInputLocked() {
		l.scheduleLocked(now, max(l.slack, requestSlack))
	}
}

// clearSlice empties slice and releases what it references.
func clearSlice[T any](slice []T) []T {
	clear(slice)
	return slice[:0]
}
