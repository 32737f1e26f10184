package eventloop

import "time"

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

	inbox inbox

	// Owned by the running turn. Between turns, the inbox's mutex guards them.
	worker   *worker
	current  *turnState
	turnTime time.Duration
	// announcedBytes and expectsInput collect the calls of AnnounceWork and ExpectInput.
	announcedBytes int
	expectsInput   bool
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
	l := &Loop{group: g, inbox: inbox{slack: maxSlack}}
	l.inbox.pending = turnInput{l.inbox.firstWatchers[:0], l.inbox.firstCallbacks[:0]}
	return l
}

// NewSibling starts a loop in the same group. Once its watchers are closed, it needs no Close.
func (l *Loop) NewSibling() *Loop { return l.group.NewLoop() }

// Close stops the loop after the callbacks already posted. Later posts are dropped.
func (l *Loop) Close() {
	l.inbox.mutex.Lock()
	l.inbox.isClosed = true
	l.inbox.mutex.Unlock()
	for key, watcher := range l.group.watchers.Range {
		if watcher.(*Watcher).loop == l {
			l.group.watchers.Delete(key)
		}
	}
}

// Post implements Executor.
func (l *Loop) Post(callback func()) { l.group.schedule(l.addCallback(callback, continuationSlack)) }

// PostDeferrable implements Executor.
func (l *Loop) PostDeferrable(maxDelay time.Duration, callback func()) {
	l.group.schedule(l.addCallback(callback, requestSlack+maxDelay))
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

// GetWorkerIndex implements Executor.
func (l *Loop) GetWorkerIndex() int {
	if l.worker == nil {
		return 0
	}
	return l.worker.index
}

// Call runs callback on the loop, which must be open, and waits for it. The
// loop's own callbacks must not use it.
func (l *Loop) Call(callback func()) {
	done := make(chan struct{})
	l.Post(func() { callback(); close(done) })
	<-done
}

// Defer implements Executor. A callback that a deferred callback defers runs in the same turn.
func (l *Loop) Defer(callback func()) { l.current.deferred = append(l.current.deferred, callback) }

// RunAfterTurn runs call on the turn's thread, once the loop may have its next turn on another. It is for the system
// call that starts disk operations, and must not use the loop's state. Only the loop's callbacks may call it.
func (l *Loop) RunAfterTurn(call func()) { l.current.finalCalls = append(l.current.finalCalls, call) }

// After implements Executor.
func (l *Loop) After(delay time.Duration, callback func()) {
	g, now := l.group, readMonotonic()
	added, mustSignal := timer{now + min(delay, never-now), l, callback}, false
	g.mutex.Lock()
	if l.background.avoidsWorkersLocked() {
		mustSignal = l.background.addTimerLocked(added)
	} else {
		g.timers.pending.add(added)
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

// clearSlice empties slice and releases what it references.
func clearSlice[T any](slice []T) []T {
	clear(slice)
	return slice[:0]
}
