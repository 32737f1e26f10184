// Package replicatest has an event loop and files without system calls, so that a benchmark measures only bookkeeping, checksums and copies.
package replicatest

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// Executor is one queue for all loops of a node, with a virtual clock.
type Executor struct {
	callbacks fifo.Queue[func()]
	// timers is sorted by deadline.
	timers []timer
	now    time.Duration
}

type timer struct {
	deadline time.Duration
	callback func()
}

// NewExecutor returns an idle executor.
func NewExecutor() *Executor { return &Executor{} }

// Post implements eventloop.Executor.
func (e *Executor) Post(callback func()) { e.callbacks.Push(callback) }

// PostDeferrable implements eventloop.Executor.
func (e *Executor) PostDeferrable(_ time.Duration, callback func()) { e.callbacks.Push(callback) }

// Defer implements eventloop.Executor.
func (e *Executor) Defer(callback func()) { e.callbacks.Push(callback) }

// Offload implements eventloop.Executor.
func (e *Executor) Offload(work, done func()) { work(); e.Post(done) }

// After implements eventloop.Executor.
func (e *Executor) After(delay time.Duration, callback func()) {
	index, _ := slices.BinarySearchFunc(e.timers, e.now+delay+1, func(t timer, deadline time.Duration) int { return cmp.Compare(t.deadline, deadline) })
	e.timers = slices.Insert(e.timers, index, timer{e.now + delay, callback})
}

// AnnounceWork implements eventloop.Executor.
func (*Executor) AnnounceWork(int) {}

// GetWorkerIndex implements eventloop.Executor.
func (*Executor) GetWorkerIndex() int { return 0 }

// ExpectInput implements eventloop.Executor.
func (*Executor) ExpectInput() {}

// Now implements eventloop.Executor.
func (e *Executor) Now() time.Duration { return e.now }

// IsIdle reports that only timers remain.
func (e *Executor) IsIdle() bool { return e.callbacks.Len() == 0 }

// RunFor advances the clock by duration, and runs callbacks until the executor is idle.
func (e *Executor) RunFor(duration time.Duration) {
	e.now += duration
	for len(e.timers) > 0 && e.timers[0].deadline <= e.now {
		e.Post(e.timers[0].callback)
		e.timers = slices.Delete(e.timers, 0, 1)
	}
	for !e.IsIdle() {
		e.callbacks.Pop()()
	}
}

// RunTask runs body to its end.
func (e *Executor) RunTask(tb testing.TB, body func(t *task.Task)) {
	isDone := false
	task.NewScheduler(e).Go(func(t *task.Task) { body(t); isDone = true })
	for deadline := e.now + time.Minute; !isDone; e.RunFor(time.Millisecond) {
		if e.now > deadline {
			tb.Fatal("the task did not return")
		}
	}
}

// FileSystem opens files that discard their writes, and read as zeros. Its other methods must not be called.
type FileSystem struct{ store.FileSystem }

// Open implements store.FileSystem.
func (FileSystem) Open(_ string, _ bool, executor eventloop.Executor) (store.File, error) {
	return nullFile{executor}, nil
}

type nullFile struct{ executor eventloop.Executor }

func (f nullFile) Submit(op *store.Op) {
	if op.Kind == store.Read {
		clear(op.Data)
	}
	f.executor.Defer(op.OnDone)
}

func (nullFile) Close() error { return nil }
