// Package hooks runs the operator's programs that start, stop, suspend and list VMs, and announce divergences.
package hooks

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"twindisk/internal/base/delay"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/store"
)

const (
	promoteEvent    = "promote"
	demoteEvent     = "demote"
	divergenceEvent = "divergence"

	initialRetryDelay = 250 * time.Millisecond
	maxRetryDelay     = 10 * time.Second
)

var errInterrupted = errors.New("the hook was interrupted by a role change, a command or a shutdown")

// Runner runs a node's hooks. Any goroutine may call its methods, and only those for one VM or for reports, WaitForCheck, StopGuests, CancelPromotion and Close block.
//
// Role hooks run one at a time. A role change kills the running hook of an earlier
// change and cancels its retries. The exception is an unplanned on_demote:
// it gets one whole attempt, so that no VM from before the demotion stays running.
type Runner struct {
	// GetRetryOffState selects, before each retry of on_promote, the VMs that have run and have not crashed. It is set before use.
	GetRetryOffState func() OffState

	config *config.Node
	// files is nil before OpenReportQueue.
	files  store.FileSystem
	logger *slog.Logger
	ctx    context.Context
	cancel context.CancelFunc
	wait   sync.WaitGroup
	// roleSemaphore is held while a role hook runs, also that of StartVMInRole.
	roleSemaphore         *semaphore.Weighted
	startSlots, killSlots *semaphore.Weighted
	// saveMutex orders the writes of the file of reports. It is taken before mutex.
	saveMutex sync.Mutex

	mutex sync.Mutex
	// pendingRoles holds at most an unplanned demotion and then one other change.
	pendingRoles  []roleChange
	isRoleRunning bool
	cancelAttempt context.CancelFunc // Nil during an unplanned on_demote.
	cancelRetries context.CancelFunc
	cancelVMStart context.CancelFunc
	// cancelPromotion ends the latest run of on_promote for a role change, and its retries.
	cancelPromotion                context.CancelFunc
	runningReports, pendingReports reportBatch
	isReporting                    bool
	failures                       map[string]string // By hook group: "role", killGroup, quorumGroup, checkEvent, defineEvent or divergenceEvent.
	checks                         checkState
	quorum                         quorumState
}

type roleChange struct {
	invocation
	// planned receives the result of a planned demotion, and is otherwise nil.
	planned chan error
}

func (c roleChange) finish(err error) {
	if c.planned != nil {
		c.planned <- err
	}
}

// NewRunner returns a Runner for the hooks in cfg. An empty hook does nothing. The caller must have locked the run directory.
func NewRunner(cfg *config.Node, logger *slog.Logger) *Runner {
	ctx, cancel := context.WithCancel(context.Background())
	r := &Runner{
		config: cfg, logger: logger, ctx: ctx, cancel: cancel, roleSemaphore: semaphore.NewWeighted(1),
		startSlots: semaphore.NewWeighted(maxParallelCount), killSlots: semaphore.NewWeighted(maxParallelCount),
		checks:           checkState{next: &pendingCheck{done: make(chan struct{})}, requests: make(chan struct{}, 1)},
		failures:         map[string]string{},
		GetRetryOffState: func() OffState { return OffState{} },
	}
	r.endOrphan()
	return r
}

// NotifyPromoted starts on_promote. Call it once the volumes are served.
// offState selects the VMs that the hook must not start.
func (r *Runner) NotifyPromoted(term uint64, offState OffState) {
	hook := newPromotion(r.config, term, offState)
	hook.getRetryEnvironment = func() []string {
		return newPromotion(r.config, term, offState.mergeLater(r.GetRetryOffState())).environment
	}
	r.queueRole(roleChange{invocation: hook})
}

// NotifyDemoted starts on_demote.
func (r *Runner) NotifyDemoted(term uint64) {
	r.queueRole(roleChange{invocation: newDemotion(r.config, term, false)})
}

// StopGuests runs on_demote once with TWINDISK_PLANNED=1, which asks for an orderly
// shutdown before a switchover, and returns its result.
func (r *Runner) StopGuests(term uint64) error {
	result := make(chan error, 1)
	r.queueRole(roleChange{invocation: newDemotion(r.config, term, true), planned: result})
	select {
	case err := <-result:
		return err
	case <-r.ctx.Done():
		return errInterrupted
	}
}

// CancelPromotion kills each running on_promote, drops its retries and any queued one, and waits until no role hook runs.
func (r *Runner) CancelPromotion(ctx context.Context) error {
	r.mutex.Lock()
	r.pendingRoles = slices.DeleteFunc(r.pendingRoles, func(pending roleChange) bool { return pending.event == promoteEvent })
	for _, cancel := range []context.CancelFunc{r.cancelPromotion, r.cancelVMStart} {
		if cancel != nil {
			cancel()
		}
	}
	r.mutex.Unlock()
	if err := r.roleSemaphore.Acquire(ctx, 1); err != nil {
		return err
	}
	r.roleSemaphore.Release(1)
	return nil
}

// IsRoleHookRunning reports that on_promote or on_demote is running or queued for a role change.
func (r *Runner) IsRoleHookRunning() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isRoleRunning
}

// ListFailures describes the latest role hook and each other hook, if its last attempt failed.
func (r *Runner) ListFailures() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Values(r.getFailuresLocked()))
}

// Close kills the running hooks except an unplanned on_demote, drops the queued ones, and waits.
func (r *Runner) Close() {
	r.mutex.Lock()
	r.cancel()
	r.mutex.Unlock()
	r.wait.Wait()
}

func (r *Runner) queueRole(change roleChange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return
	}
	r.pendingRoles = append(slices.DeleteFunc(r.pendingRoles, func(pending roleChange) bool {
		if pending.planned != nil || pending.event == promoteEvent {
			pending.finish(errInterrupted)
			return true
		}
		return change.event == demoteEvent && change.planned == nil
	}), change)
	for _, cancel := range []context.CancelFunc{r.cancelAttempt, r.cancelRetries} {
		if cancel != nil {
			cancel()
		}
	}
	if change.event == demoteEvent && r.cancelVMStart != nil {
		r.cancelVMStart()
	}
	if !r.isRoleRunning {
		r.isRoleRunning = true
		r.wait.Go(r.runRoleHooks)
	}
}

func (r *Runner) runRoleHooks() {
	for {
		r.mutex.Lock()
		if len(r.pendingRoles) == 0 || r.ctx.Err() != nil {
			r.isRoleRunning = false
			r.mutex.Unlock()
			return
		}
		change := r.pendingRoles[0]
		r.pendingRoles = r.pendingRoles[1:]
		attemptContext, cancelAttempt := context.WithCancel(r.ctx)
		retryContext, cancelRetries := context.WithCancel(attemptContext)
		r.cancelAttempt, r.cancelRetries = cancelAttempt, cancelRetries
		if change.event == promoteEvent {
			r.cancelPromotion = cancelAttempt
		} else if change.planned == nil {
			r.cancelAttempt, attemptContext = nil, context.WithoutCancel(attemptContext)
		}
		if len(r.pendingRoles) > 0 || change.planned != nil {
			cancelRetries()
		}
		delete(r.failures, "role")
		r.mutex.Unlock()

		var err error
		if len(change.arguments) > 0 {
			err = r.runRoleHook(attemptContext, retryContext, change.invocation)
		}
		if err == nil && change.event == demoteEvent && change.planned == nil {
			r.mutex.Lock()
			r.quorum.isDemoted = true
			r.mutex.Unlock()
		}
		r.RequestChecks()
		change.finish(err)
		cancelAttempt()
	}
}

func (r *Runner) runRoleHook(attemptContext, retryContext context.Context, hook invocation) error {
	if r.roleSemaphore.Acquire(attemptContext, 1) != nil {
		return errInterrupted
	}
	defer r.roleSemaphore.Release(1)
	if r.ctx.Err() != nil {
		return errInterrupted
	}
	return r.runWithRetries(attemptContext, retryContext, "role", r.withRoleRecord(hook))
}

// runWithRetries kills the hook when attemptContext ends, and starts no retry after retryContext ends.
func (r *Runner) runWithRetries(attemptContext, retryContext context.Context, group string, hook invocation) error {
	for attempt, pause := 0, initialRetryDelay; ; attempt, pause = attempt+1, min(2*pause, maxRetryDelay) {
		if attempt > 0 && hook.getRetryEnvironment != nil {
			hook.environment = hook.getRetryEnvironment()
		}
		output, err := runProcess(attemptContext, r.config, hook)
		if err == nil && attempt == 0 && hook.isRepeated {
			return nil
		}
		if output != "" {
			r.logger.Warn("hook printed a message", "hook", formatHookName(hook.event), "output", output)
		}
		if attemptContext.Err() != nil || errors.Is(err, ErrStopping) {
			return errInterrupted
		}
		r.recordResult(group, hook.event, err)
		if err == nil || attempt == r.config.HookRetries || !delay.Sleep(retryContext, pause) {
			return err
		}
	}
}

func (r *Runner) recordResult(group, event string, err error) {
	r.mutex.Lock()
	delete(r.failures, group)
	if err != nil {
		r.failures[group] = fmt.Sprintf("%s failed: %v", formatHookName(event), err)
	}
	r.mutex.Unlock()
	if err != nil {
		r.logger.Error("hook failed", "hook", formatHookName(event), "error", err)
	} else {
		r.logger.Info("hook succeeded", "hook", formatHookName(event))
	}
}

func formatHookName(event string) string {
	if event == suspendEvent || event == resumeEvent {
		return "on_quorum (" + event + ")"
	}
	return "on_" + event
}
