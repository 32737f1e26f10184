package hooks

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"time"

	"twindisk/internal/base/delay"

	"golang.org/x/sys/unix"
)

// This file runs on_quorum, which suspends the VMs while the primary cannot serve them.

const (
	quorumGroup  = "quorum"
	suspendEvent = "suspend"
	resumeEvent  = "resume"
	// suspendInterval separates the runs of suspendEvent. A VM may start after a run, also when its
	// on_promote has been killed, because libvirtd still executes the request.
	suspendInterval = 500 * time.Millisecond
	// Each run of suspendEvent inherits a shared lock of this file in the run directory, so it keeps that if the daemon crashes.
	suspendLockName  = "suspend.lock"
	lockPollInterval = 100 * time.Millisecond
)

// quorumState is guarded by the mutex of the Runner. Both events are empty
// at first, because an earlier process may have left the VMs suspended.
type quorumState struct {
	desiredEvent, startedEvent string
	isRunning, isSuspended     bool
	cancelRetries              context.CancelFunc
	// repeatAt is the earliest time for the next run of the same suspendEvent.
	repeatAt time.Time
	// isDemoted means that an unplanned on_demote has succeeded since the latest SetQuorum. No VM is left to which a failure could apply.
	isDemoted bool
}

// SetQuorum starts on_quorum if hasQuorum has changed, or is still false after suspendInterval. An attempt that is running finishes first.
func (r *Runner) SetQuorum(hasQuorum bool) {
	event := suspendEvent
	if hasQuorum {
		event = resumeEvent
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	q := &r.quorum
	if _, hasFailed := r.failures[quorumGroup]; hasFailed && q.isDemoted {
		delete(r.failures, quorumGroup)
		q.desiredEvent = "" // The same event runs again, which shows whether the fault remains.
	}
	q.isDemoted = false
	isRepeatDue := !hasQuorum && !q.isRunning && time.Now().After(q.repeatAt)
	if len(r.config.OnQuorum) == 0 || q.desiredEvent == event && !isRepeatDue || r.ctx.Err() != nil {
		return
	}
	if q.desiredEvent = event; !q.isRunning {
		q.isRunning, q.startedEvent = true, ""
		r.wait.Go(r.runQuorumHooks)
	} else if q.cancelRetries != nil {
		q.startedEvent = "" // It may end without its retries, so whichever event is desired then must run.
		q.cancelRetries()
	}
}

// getFailuresLocked returns a copy of failures, without that of on_quorum after a demotion.
func (r *Runner) getFailuresLocked() map[string]string {
	failures := maps.Clone(r.failures)
	if r.quorum.isDemoted {
		delete(failures, quorumGroup)
	}
	return failures
}

// AreGuestsSuspended reports that the latest run of on_quorum has suspended the VMs.
func (r *Runner) AreGuestsSuspended() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.quorum.isSuspended
}

func (r *Runner) runQuorumHooks() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	q := &r.quorum
	for q.startedEvent != q.desiredEvent && r.ctx.Err() == nil {
		event := q.desiredEvent
		retryContext, cancelRetries := context.WithCancel(r.ctx)
		isRepeated := q.isSuspended && event == suspendEvent
		q.startedEvent, q.isSuspended, q.cancelRetries = event, isRepeated, cancelRetries
		r.mutex.Unlock()
		err := r.runQuorumHook(retryContext, invocation{event: event, arguments: r.config.OnQuorum, isRepeated: isRepeated})
		cancelRetries()
		r.mutex.Lock()
		q.isSuspended = event == suspendEvent && err == nil
	}
	q.isRunning, q.repeatAt = false, time.Now().Add(suspendInterval)
}

// runQuorumHook repeats resumeEvent after the end of a suspendEvent that an earlier daemon has left running, unless retryContext ends first.
func (r *Runner) runQuorumHook(retryContext context.Context, hook invocation) error {
	run := func() error { return r.runWithRetries(r.ctx, retryContext, quorumGroup, hook) }
	lock, err := os.OpenFile(filepath.Join(r.config.RunDirectory, suspendLockName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		r.logger.Warn("cannot open the lock of on_quorum", "error", err)
		return run()
	}
	defer lock.Close()
	tryLock := func(operation int) bool { return unix.Flock(int(lock.Fd()), operation|unix.LOCK_NB) == nil }
	defer tryLock(unix.LOCK_UN) // Also for the processes that a finished hook has left running.
	if hook.event == suspendEvent {
		if tryLock(unix.LOCK_SH) {
			hook.lock = lock
		}
		return run()
	}
	if tryLock(unix.LOCK_EX) {
		return run()
	}
	for err = run(); !tryLock(unix.LOCK_EX); {
		if !delay.Sleep(retryContext, lockPollInterval) {
			return err
		}
	}
	return run()
}
