package admin

import (
	"sync/atomic"
	"time"

	"twindisk/internal/base/eventloop"
)

const progressInterval = 100 * time.Millisecond

// ErrCancelled ends a command before its next step, so nothing further changes.
var ErrCancelled = Errorf(Unavailable, "the command was cancelled")

// Operation connects a command to its caller. Both functions run on the control loop, and may be nil.
type Operation struct {
	IsCancelled func() bool
	OnProgress  func(Progress)
}

// Err returns ErrCancelled if the caller has cancelled the command or is gone, and otherwise nil.
func (o Operation) Err() error {
	if o.IsCancelled != nil && o.IsCancelled() {
		return ErrCancelled
	}
	return nil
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
		cancelled.Store(o.Err() != nil)
		if o.OnProgress != nil {
			o.OnProgress(getProgress())
		}
		executor.After(progressInterval, poll)
	}
	poll()
	return cancelled.Load, func() { poll(); isStopped = true }
}
