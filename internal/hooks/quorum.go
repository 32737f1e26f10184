package hooks

import "context"

// This file runs on_quorum, which suspends the VMs while the primary cannot serve them.

const (
	quorumGroup  = "quorum"
	suspendEvent = "suspend"
	resumeEvent  = "resume"
)

// quorumState is guarded by the mutex of the Runner. Both events are empty
// at first, because an earlier process may have left the VMs suspended.
type quorumState struct {
	desiredEvent, startedEvent string
	isRunning, isSuspended     bool
	cancelRetries              context.CancelFunc
}

// SetQuorum starts on_quorum, unless hasQuorum is unchanged. An attempt that is running finishes first.
func (r *Runner) SetQuorum(hasQuorum bool) {
	event := suspendEvent
	if hasQuorum {
		event = resumeEvent
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	q := &r.quorum
	if len(r.config.OnQuorum) == 0 || q.desiredEvent == event || r.ctx.Err() != nil {
		return
	}
	if q.desiredEvent = event; !q.isRunning {
		q.isRunning = true
		r.wait.Go(r.runQuorumHooks)
	} else if q.cancelRetries != nil {
		q.startedEvent = "" // It may end without its retries, so whichever event is desired then must run.
		q.cancelRetries()
	}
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
		q.startedEvent, q.isSuspended, q.cancelRetries = event, false, cancelRetries
		r.mutex.Unlock()
		err := r.runWithRetries(r.ctx, retryContext, quorumGroup, invocation{event: event, arguments: r.config.OnQuorum})
		cancelRetries()
		r.mutex.Lock()
		q.isSuspended = event == suspendEvent && err == nil
	}
	q.isRunning = false
}
