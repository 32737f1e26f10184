// Package hooks runs the operator's programs on role changes and divergences.
package hooks

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"twindisk/internal/config"
	"twindisk/internal/divergence"
)

const (
	promoteEvent    = "promote"
	demoteEvent     = "demote"
	divergenceEvent = "divergence"

	// maxQueuedReports bounds the reports that wait for on_divergence.
	maxQueuedReports  = 4096
	initialRetryDelay = 250 * time.Millisecond
	maxRetryDelay     = 10 * time.Second
)

// Runner runs a node's hooks. Any goroutine may call its methods, and only Close blocks.
//
// Role hooks run one at a time. A role change kills the running hook of an earlier
// change and cancels its retries. The exception is on_demote followed by a promotion:
// it gets one whole attempt, so that no VM of the earlier tenure stays running.
type Runner struct {
	config *config.Node
	logger *slog.Logger
	ctx    context.Context
	cancel context.CancelFunc
	wait   sync.WaitGroup

	mutex sync.Mutex
	// pendingRoles holds at most a demotion and then a promotion.
	pendingRoles   []roleChange
	isRoleRunning  bool
	cancelAttempt  context.CancelFunc // Nil unless the running hook is on_promote.
	cancelRetries  context.CancelFunc
	pendingReports []divergence.Report
	droppedCount   int
	isReporting    bool
	failures       map[string]string // By hook group: "role" or divergenceEvent.
}

type roleChange struct {
	event string
	term  uint64
}

// NewRunner returns a Runner for the hooks in cfg. An empty hook does nothing.
func NewRunner(cfg *config.Node, logger *slog.Logger) *Runner {
	ctx, cancel := context.WithCancel(context.Background())
	return &Runner{config: cfg, logger: logger, ctx: ctx, cancel: cancel, failures: map[string]string{}}
}

// NotifyPromoted starts on_promote. Call it once the volumes are served.
func (r *Runner) NotifyPromoted(term uint64) { r.queueRole(roleChange{promoteEvent, term}) }

// NotifyDemoted starts on_demote.
func (r *Runner) NotifyDemoted(term uint64) { r.queueRole(roleChange{demoteEvent, term}) }

// NotifyDivergences queues reports for on_divergence. Reports that arrive while
// it runs form its next batch, and those beyond maxQueuedReports are only counted.
func (r *Runner) NotifyDivergences(reports ...divergence.Report) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.config.OnDivergence) == 0 || r.ctx.Err() != nil {
		return
	}
	accepted := min(len(reports), maxQueuedReports-len(r.pendingReports))
	r.pendingReports = append(r.pendingReports, reports[:accepted]...)
	r.droppedCount += len(reports) - accepted
	if !r.isReporting {
		r.isReporting = true
		r.wait.Go(r.runDivergenceHooks)
	}
}

// ListFailures describes the latest role hook and the latest on_divergence, each only if its last attempt failed.
func (r *Runner) ListFailures() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Values(r.failures))
}

// Close kills the running hooks, drops the queued ones, and waits.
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
		return pending.event == promoteEvent || change.event == demoteEvent
	}), change)
	for _, cancel := range []context.CancelFunc{r.cancelAttempt, r.cancelRetries} {
		if cancel != nil {
			cancel()
		}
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
		next := invocation{event: change.event, arguments: r.config.OnDemote, environment: []string{"TWINDISK_TERM=" + strconv.FormatUint(change.term, 10)}}
		r.cancelAttempt, r.cancelRetries = nil, cancelRetries
		if change.event == promoteEvent {
			next.arguments, r.cancelAttempt = r.config.OnPromote, cancelAttempt
		}
		if len(r.pendingRoles) > 0 {
			cancelRetries()
		}
		delete(r.failures, "role")
		r.mutex.Unlock()

		if len(next.arguments) > 0 {
			r.runWithRetries(attemptContext, retryContext, "role", next)
		}
		cancelAttempt()
	}
}

func (r *Runner) runDivergenceHooks() {
	for {
		r.mutex.Lock()
		reports, droppedCount := r.pendingReports, r.droppedCount
		r.pendingReports, r.droppedCount = nil, 0
		if len(reports) == 0 || r.ctx.Err() != nil {
			r.isReporting = false
			r.mutex.Unlock()
			return
		}
		r.mutex.Unlock()

		input, err := json.Marshal(map[string]any{"divergences": reports, "dropped_count": droppedCount})
		if err != nil {
			r.recordResult(divergenceEvent, divergenceEvent, err)
			continue
		}
		r.runWithRetries(r.ctx, r.ctx, divergenceEvent, invocation{event: divergenceEvent, arguments: r.config.OnDivergence, input: input})
	}
}

// runWithRetries kills the hook when attemptContext ends, and starts no retry after retryContext ends.
func (r *Runner) runWithRetries(attemptContext, retryContext context.Context, group string, hook invocation) {
	for attempt, delay := 0, initialRetryDelay; ; attempt, delay = attempt+1, min(2*delay, maxRetryDelay) {
		err := runProcess(attemptContext, r.config, hook)
		if attemptContext.Err() != nil {
			return
		}
		r.recordResult(group, hook.event, err)
		if err == nil || attempt == r.config.HookRetries {
			return
		}
		select {
		case <-time.After(delay):
		case <-retryContext.Done():
			return
		}
	}
}

func (r *Runner) recordResult(group, event string, err error) {
	r.mutex.Lock()
	delete(r.failures, group)
	if err != nil {
		r.failures[group] = fmt.Sprintf("on_%s failed: %v", event, err)
	}
	r.mutex.Unlock()
	if err != nil {
		r.logger.Error("hook failed", "hook", "on_"+event, "error", err)
	} else {
		r.logger.Info("hook succeeded", "hook", "on_"+event)
	}
}
