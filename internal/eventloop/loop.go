package eventloop

import (
	"sync"
	"time"
)

// Loop is an Executor that also reports file descriptor readiness. One worker of its group owns
// it, and runs its turns: the ready watchers, the posted callbacks and then the deferred callbacks.
// A callback that blocks delays every loop of that worker.
type Loop struct {
	group *Group

	mutex    sync.Mutex
	worker   *worker
	posted   []func()
	isQueued bool // The loop is in its worker's inbox.
	isClosed bool

	// The fields below belong to the worker.
	watchers          map[*Watcher]struct{}
	ready             []*Watcher
	running, deferred []func()
	// owner is the worker that has registered the watchers, or nil while the loop moves.
	owner    *worker
	isInTurn bool
	meter    loadMeter
}

// NewLoop starts a loop.
func (g *Group) NewLoop() *Loop {
	return &Loop{group: g, worker: g.workers[0], watchers: map[*Watcher]struct{}{}}
}

// NewSibling starts a loop in the same group.
func (l *Loop) NewSibling() *Loop { return l.group.NewLoop() }

// Close stops the loop after the callbacks already posted. Later posts and events are dropped.
func (l *Loop) Close() {
	l.Post(func() {
		for watcher := range l.watchers {
			watcher.Close()
		}
	})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
}

// Post implements Executor.
func (l *Loop) Post(callback func()) {
	l.mutex.Lock()
	if l.isClosed {
		l.mutex.Unlock()
		return
	}
	w, wasQueued := l.worker, l.isQueued
	l.posted, l.isQueued = append(l.posted, callback), true
	l.mutex.Unlock()
	if !wasQueued {
		w.enqueue(l)
	}
}

// Call runs callback on the loop, which must be open, and waits for it. No loop of the same group may use it.
func (l *Loop) Call(callback func()) {
	done := make(chan struct{})
	l.Post(func() { callback(); close(done) })
	<-done
}

// Defer implements Executor. A callback that a deferred callback defers runs in the same turn.
func (l *Loop) Defer(callback func()) { l.deferred = append(l.deferred, callback) }

// After implements Executor.
func (l *Loop) After(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { l.Post(callback) })
}

// Offload implements Executor. Any goroutine may call it. Concurrency is not limited.
func (l *Loop) Offload(work, done func()) { l.group.offloader.start(job{l, work, done}) }

// Now implements Executor.
func (l *Loop) Now() time.Duration { return systemClock.read() }

// takePosted makes the posted callbacks part of the next turn, unless the loop has left w.
func (l *Loop) takePosted(w *worker) (isOwned bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.worker != w {
		return false
	}
	l.running, l.posted, l.isQueued = append(l.running, l.posted...), clearSlice(l.posted), false
	return true
}

func (l *Loop) runTurn() {
	for _, watcher := range l.ready {
		if !watcher.isClosed {
			traceCall(watcher.onReady)
		}
	}
	for _, callback := range l.running {
		traceCall(callback)
	}
	for index := 0; index < len(l.deferred); index++ {
		traceCall(l.deferred[index])
	}
	l.ready, l.running, l.deferred, l.isInTurn = clearSlice(l.ready), clearSlice(l.running), clearSlice(l.deferred), false
}

// moveTo passes the loop to target. Its owner calls it between two turns.
func (l *Loop) moveTo(target *worker) {
	for watcher := range l.watchers {
		l.owner.poller.remove(watcher)
	}
	l.owner = nil
	l.mutex.Lock()
	l.worker, l.isQueued = target, true
	l.mutex.Unlock()
	target.enqueue(l)
}

// clearSlice empties slice and releases what it references.
func clearSlice[T any](slice []T) []T {
	clear(slice)
	return slice[:0]
}
