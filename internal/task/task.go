// Package task runs coroutines on an event loop. Background work such as resync is
// written as sequential code, yet shares the loop's state without locks and runs
// deterministically in the simulator.
package task

import (
	"errors"
	"fmt"
	"iter"
	"runtime"
	"runtime/debug"
	"time"

	"twindisk/internal/eventloop"
)

// Scheduler starts tasks on one executor. Only that executor may use it.
type Scheduler struct {
	eventloop.Executor
	running map[*Task]struct{}
}

// NewScheduler returns a scheduler for executor.
func NewScheduler(executor eventloop.Executor) *Scheduler {
	return &Scheduler{Executor: executor, running: map[*Task]struct{}{}}
}

// Task is a running coroutine. Other callbacks of the loop run only while it waits.
type Task struct {
	scheduler *Scheduler
	yield     func(struct{}) bool
	next      func() (struct{}, bool)
	stop      func()
}

var errAbandoned = errors.New("task abandoned")

// Go runs body as a new task, and returns when it first waits.
func (s *Scheduler) Go(body func(t *Task)) {
	t := &Task{scheduler: s}
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			delete(s.running, t)
			failure := recover()
			if _, isRuntimeError := failure.(runtime.Error); isRuntimeError {
				// iter.Pull raises the panic again in the resuming goroutine, without this stack.
				failure = fmt.Sprintf("%v\n%s", failure, debug.Stack())
			}
			if failure != nil && t.yield != nil {
				panic(failure)
			}
		}()
		t.yield = yield
		body(t)
	})
	s.running[t] = struct{}{}
	t.next()
}

// Abandon unwinds the waiting tasks, which frees their stacks. The executor must
// run no more callbacks.
func (s *Scheduler) Abandon() {
	for t := range s.running {
		t.stop()
	}
}

// Await calls start, and waits until resume has been called once on the loop,
// which may happen inside start.
func (t *Task) Await(start func(resume func())) {
	var resumed, waiting bool
	start(func() {
		resumed = true
		if waiting {
			t.next()
		}
	})
	if waiting = !resumed; waiting && (t.yield == nil || !t.yield(struct{}{})) {
		t.yield = nil
		panic(errAbandoned)
	}
}

// Sleep waits for delay.
func (t *Task) Sleep(delay time.Duration) {
	t.Await(func(resume func()) { t.scheduler.After(delay, resume) })
}

// Offload runs the blocking function work outside the loop, and returns its error.
func (t *Task) Offload(work func() error) (err error) {
	t.Await(func(resume func()) { t.scheduler.Offload(func() { err = work() }, resume) })
	return err
}

// Call runs body as a task of target, and returns its error.
func (t *Task) Call(target *Scheduler, body func(t *Task) error) (err error) {
	t.Await(func(resume func()) {
		target.Post(func() {
			target.Go(func(remote *Task) {
				err = body(remote)
				t.scheduler.Post(resume)
			})
		})
	})
	return err
}
