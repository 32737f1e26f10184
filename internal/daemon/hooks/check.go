package hooks

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"twindisk/internal/base/delay"
	"twindisk/internal/control/admin"
)

// This file runs on_check, which lists the hooks' features, and the VMs' definitions and states.

const (
	checkEvent    = "check"
	checkInterval = 5 * time.Second
	// A VM's manager is still busy with a change when the node sees it, so several checks follow each.
	requestedCheckCount, requestedCheckInterval = 4, 250 * time.Millisecond
	// maxStartDuration is how long a VM's process may be without a disk before that is a problem.
	maxStartDuration = 4 * time.Second
)

var statesByWord = map[string]admin.VMState{
	"running": admin.VMRunning, "paused": admin.VMPaused, "starting": admin.VMStarting, "waiting": admin.VMWaiting,
	"migrating": admin.VMMigrating, "off": admin.VMOff, "saved": admin.VMSaved, "crashed": admin.VMCrashed, "stopped": admin.VMDown,
}

// Check is the result of one run of on_check.
type Check struct {
	// Features may be set even if Err is not nil.
	Features []string
	VMs      []admin.VM
	Err      error
}

// pendingCheck is a run that has not ended. Its done is closed once it has.
type pendingCheck struct {
	Check
	done chan struct{}
}

type checkState struct {
	// latest is nil until a run has ended. next has not begun.
	latest *Check
	next   *pendingCheck
	// requests holds a value after RequestChecks.
	requests chan struct{}
}

// StartChecks runs on_check periodically until Close, and passes each result to onCheck first. Each run gets getOffState.
func (r *Runner) StartChecks(getOffState func() OffState, onCheck func(Check)) {
	if len(r.config.OnCheck) == 0 {
		return
	}
	r.wait.Go(func() {
		startTimes := map[string]time.Time{}
		for remainingCount := 0; r.ctx.Err() == nil; remainingCount = r.waitForNextCheck(remainingCount) {
			r.mutex.Lock()
			current := r.checks.next
			r.checks.next = &pendingCheck{done: make(chan struct{})}
			r.mutex.Unlock()
			current.Check = r.runCheck(getOffState())
			startTimes = markWaitingVMs(current.VMs, startTimes)
			onCheck(current.Check)
			r.mutex.Lock()
			r.checks.latest = &current.Check
			r.mutex.Unlock()
			close(current.done)
		}
	})
}

// RequestChecks follows an event that may change a VM's state. It does not block.
func (r *Runner) RequestChecks() {
	select {
	case r.checks.requests <- struct{}{}:
	default:
	}
}

// WaitForCheck returns the result of the first run that begins after the call.
func (r *Runner) WaitForCheck(ctx context.Context) Check {
	r.mutex.Lock()
	next := r.checks.next
	r.mutex.Unlock()
	select {
	case <-next.done:
		return next.Check
	case <-ctx.Done():
		return Check{Err: ctx.Err()}
	}
}

// waitForNextCheck takes and returns the number of requested checks that are yet to begin.
func (r *Runner) waitForNextCheck(remainingCount int) int {
	delay.Sleep(r.ctx, requestedCheckInterval)
	if remainingCount > 0 && len(r.checks.requests) == 0 {
		return remainingCount - 1
	}
	select {
	case <-r.checks.requests:
		return requestedCheckCount - 1
	case <-time.After(checkInterval - requestedCheckInterval):
	case <-r.ctx.Done():
	}
	return 0
}

func (r *Runner) runCheck(offState OffState) Check {
	var output strings.Builder
	hook := invocation{event: checkEvent, arguments: r.config.OnCheck, environment: offState.formatEnvironment(), result: &output}
	_, err := runProcess(r.ctx, r.config, hook)
	check := parseCheck(output.String())
	if err != nil {
		check.VMs, check.Err = nil, err
	}
	r.mutex.Lock()
	_, hasFailed := r.failures[checkEvent]
	r.mutex.Unlock()
	if r.ctx.Err() == nil && (check.Err != nil || hasFailed) {
		r.recordResult(checkEvent, checkEvent, check.Err)
	}
	return check
}

// markWaitingVMs takes and returns the time since which each VM has been waiting. At first it counts as starting.
func markWaitingVMs(vms []admin.VM, startTimes map[string]time.Time) map[string]time.Time {
	next := map[string]time.Time{}
	for index, vm := range vms {
		if vm.State != admin.VMWaiting {
			continue
		}
		next[vm.Name] = cmp.Or(startTimes[vm.Name], time.Now())
		if time.Since(next[vm.Name]) < maxStartDuration {
			vms[index].State = admin.VMStarting
		}
	}
	return next
}

func parseCheck(output string) (check Check) {
	const maxLineCount, maxLineLength = 4096, 256
	for index, line := range slices.Collect(strings.Lines(strings.TrimPrefix(output, "\ufeff"))) {
		fields := strings.SplitN(strings.TrimSpace(line), " ", 3)
		isBounded := len(line) <= maxLineLength && index < maxLineCount
		switch state := statesByWord[fields[0]]; {
		case isBounded && fields[0] == "features":
			check.Features = append(check.Features, strings.Fields(line)[1:]...)
		case isBounded && state != "" && len(fields) == 3 && fields[1] != "":
			check.VMs = append(check.VMs, admin.VM{Name: fields[2], Digest: fields[1], State: state})
		default:
			return Check{Features: check.Features, Err: fmt.Errorf("line %d is %.80q, expected `STATE DIGEST NAME` or `features NAME...`, "+
				"in at most %d lines of %d bytes", index+1, line, maxLineCount, maxLineLength)}
		}
	}
	return check
}

// DescribeHost returns the hooks of the node's server, and its VMs as on_check has listed them.
func (r *Runner) DescribeHost() (host admin.Host) {
	for key, arguments := range r.config.ListHooks() {
		if len(arguments) > 0 && key != "on_"+divergenceEvent {
			host.Hooks = append(host.Hooks, key)
		}
	}
	slices.Sort(host.Hooks)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if check := r.checks.latest; check != nil {
		host.Features, host.VMs, host.HasVMList = check.Features, slices.Clone(check.VMs), check.Err == nil
	}
	host.HookFailures = slices.Sorted(maps.Values(r.getFailuresLocked()))
	host.IsRoleHookRunning = r.isRoleRunning
	return host
}
