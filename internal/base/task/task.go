// Package task runs coroutines on an event loop. Background work such as resync is
// written as sequential code, yet shares the loop's state without locks and runs
// deterministically in the simulator.
package task

import (
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"twindisk/internal/base/eventloop"
)

// maxIdleTaskCount bounds the coroutines that a scheduler keeps for reuse, with their grown stacks. A scan starts nine at once.
const maxIdleTaskCount = 12

// maxYieldDelay bounds the time for which guests' requests may pass a task that has yielded.
const maxYieldDelay = 500 * time.Microsecond

// Scheduler starts tasks on one executor. Only that executor may use it.
type Scheduler struct {
	eventloop.Executor
	tasks map[*Task]struct{}
	idle  []*Task
}

// NewScheduler returns a scheduler for executor.
func NewScheduler(executor eventloop.Executor) *Scheduler {
	return &Scheduler{Executor: executor, tasks: map[*Task]struct{}{}}
}

// Task is a running coroutine. Other callbacks of the loop run only while it waits. It is invalid once its body has returned.
type Task struct {
	scheduler *Scheduler
	body      func(t *Task)
	yield     func(struct{}) bool
	next      func() (struct{}, bool)
	stop      func()
	// onResume ends the current Await.
	onResume             func()
	isResumed, isWaiting bool
	// progress, unless it is nil, records the task's steps.
	progress *Progress
}

var errAbandoned = errors.New("task abandoned")

// PanicError is the value with which a panic leaves its task. iter.Pull raises a panic again
// in the resuming goroutine, whose stack has no frame of the task.
type PanicError struct {
	// Value is the argument of the original panic.
	Value any
	// Stack is the stack trace of the task.
	Stack []byte
}

func (e *PanicError) Error() string { return fmt.Sprintf("%v\n\nin task %s", e.Value, e.Stack) }

// Go runs body as a new task, and returns when it first waits.
func (s *Scheduler) Go(body func(t *Task)) {
	var t *Task
	if last := len(s.idle) - 1; last >= 0 {
		t, s.idle = s.idle[last], s.idle[:last]
	} else {
		t = &Task{scheduler: s}
		t.next, t.stop = iter.Pull(t.runBodies)
		t.onResume, s.tasks[t] = t.resume, struct{}{}
	}
	t.body, t.progress = body, nil
	t.next()
}

func (t *Task) runBodies(yield func(struct{}) bool) {
	s := t.scheduler
	defer func() {
		delete(s.tasks, t)
		value := recover()
		if value == nil || t.yield == nil {
			return
		}
		if nested, isNested := value.(*PanicError); isNested {
			panic(nested)
		}
		panic(&PanicError{Value: value, Stack: debug.Stack()})
	}()
	t.yield = yield
	for isReused := true; isReused; isReused = yield(struct{}{}) {
		if t.body(t); len(s.idle) == maxIdleTaskCount || t.yield == nil {
			return
		}
		t.body, s.idle = nil, append(s.idle, t)
	}
}

// Abandon unwinds the waiting tasks, which frees their stacks. The executor must
// run no more callbacks.
func (s *Scheduler) Abandon() {
	for t := range s.tasks {
		t.stop()
	}
}

// Await calls start, and waits until resume has been called on the loop. That must
// happen exactly once, and may happen inside start.
func (t *Task) Await(start func(resume func())) {
	t.suspend(start)
	t.progress.RecordStep()
}

// AwaitError is Await for an operation that passes its result to done, and returns that result.
func (t *Task) AwaitError(start func(done func(error))) (err error) {
	t.Await(func(resume func()) {
		start(func(result error) {
			err = result
			resume()
		})
	})
	return err
}

// suspend is Await for a wait whose end is no progress.
func (t *Task) suspend(start func(resume func())) {
	t.isResumed = false
	start(t.onResume)
	if t.isWaiting = !t.isResumed; t.isWaiting && (t.yield == nil || !t.yield(struct{}{})) {
		t.yield, t.isWaiting = nil, false
		panic(errAbandoned)
	}
}

func (t *Task) resume() {
	if t.isResumed {
		panic("task: resume was called twice for one Await")
	}
	if t.isResumed = true; t.isWaiting {
		t.isWaiting = false
		t.next()
	}
}

// Yield lets the loop handle its other events, and a busy node its other loops.
func (t *Task) Yield() {
	t.Await(func(resume func()) { t.scheduler.PostDeferrable(maxYieldDelay, resume) })
}

// Sleep waits for delay.
func (t *Task) Sleep(delay time.Duration) {
	t.suspend(func(resume func()) { t.scheduler.After(delay, resume) })
}

// Offload runs the blocking function work outside the loop, and returns its error.
func (t *Task) Offload(work func() error) (err error) {
	t.Await(func(resume func()) { t.scheduler.Offload(func() { err = work() }, resume) })
	return err
}

// Call runs body as a task of target, and returns its error.
func (t *Task) Call(target *Scheduler, body func(t *Task) error) (err error) {
	progress := t.progress
	t.Await(func(resume func()) {
		target.Post(func() {
			target.Go(func(remote *Task) {
				remote.progress = progress
				err = body(remote)
				t.scheduler.Post(resume)
			})
		})
	})
	return err
}
