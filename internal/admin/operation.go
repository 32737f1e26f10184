package admin

import (
	"sync/atomic"
	"time"

	"twindisk/internal/eventloop"
)

const progressInterval = 100 * time.Millisecond

// Operation connects a long command to its caller. Both functions run on the control loop, and may be nil.
type Operation struct {
	IsCancelled func() bool
	OnProgress  func(Progress)
}

// Watch reports the result of getProgress periodically, and a last time in stop. Any goroutine may call isCancelled.
func (o Operation) Watch(executor eventloop.Executor, getProgress func() Progress) (isCancelled func() bool, stop func()) {
	var cancelled atomic.Bool
	var isStopped bool
	var poll func()
	poll = func() {
		if isStopped {
			return
		}
		cancelled.Store(o.IsCancelled != nil && o.IsCancelled())
		if o.OnProgress != nil {
			o.OnProgress(getProgress())
		}
		executor.After(progressInterval, poll)
	}
	poll()
	return cancelled.Load, func() { poll(); isStopped = true }
}
