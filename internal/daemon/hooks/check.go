package hooks

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"twindisk/internal/control/admin"
)

// This file runs on_check, which lists the VMs' definitions and states.

const (
	checkEvent    = "check"
	checkInterval = 5 * time.Second
	// libvirt is still busy with a disk when QEMU opens it, so several checks follow that.
	attachmentCheckCount, attachmentCheckInterval = 4, 250 * time.Millisecond
)

// vmList is the latest result of on_check.
type vmList struct {
	vms     []admin.VM
	isKnown bool
	// waitingNames lists the VMs whose state was "waiting".
	waitingNames []string
	// roleCount is that of the Runner when the check started.
	roleCount int
}

// StartChecks runs on_check periodically until Close. getOffState selects the VMs that are off, and have not crashed.
func (r *Runner) StartChecks(getOffState func() OffState) {
	if len(r.config.OnCheck) == 0 {
		return
	}
	r.wait.Go(func() {
		for r.ctx.Err() == nil {
			r.runCheck(getOffState)
			r.waitForNextCheck(getOffState)
		}
	})
}

// NotifyNBDAttachment says that a libvirt domain has opened an NBD disk, to which on_check may have to give a reconnect-delay. It does not block.
func (r *Runner) NotifyNBDAttachment() {
	select {
	case r.nbdAttachments <- struct{}{}:
	default:
	}
}

// waitForNextCheck also runs the checks that follow NotifyNBDAttachment.
func (r *Runner) waitForNextCheck(getOffState func() OffState) {
	timeout := time.After(checkInterval)
	for remainingCount := 0; ; {
		var attachmentTimer <-chan time.Time
		if remainingCount > 0 {
			attachmentTimer = time.After(attachmentCheckInterval)
		}
		select {
		case <-r.nbdAttachments:
			remainingCount = attachmentCheckCount
		case <-attachmentTimer:
			remainingCount--
			r.listVMs(getOffState, false)
		case <-timeout:
			return
		case <-r.ctx.Done():
			return
		}
	}
}

func (r *Runner) runCheck(getOffState func() OffState) { r.listVMs(getOffState, true) }

// listVMs runs on_check. Only a run that isPeriodic counts towards the two at which a waiting VM is a problem.
func (r *Runner) listVMs(getOffState func() OffState, isPeriodic bool) {
	r.mutex.Lock()
	list, expectsRunning, wereWaiting := vmList{roleCount: r.roleCount}, r.isPromoted && !r.isRoleRunning, r.vmList.waitingNames
	previousVMs := r.vmList.vms
	r.mutex.Unlock()
	var output strings.Builder
	environment := getOffState().formatEnvironment()
	_, err := runProcess(r.ctx, r.config, invocation{event: checkEvent, arguments: r.config.OnCheck, environment: environment, result: &output})
	if err == nil {
		// A VM that powers off during the check would look stopped.
		list.vms, err = parseVMs(output.String(), expectsRunning && slices.Equal(environment, getOffState().formatEnvironment()))
	}
	for index, vm := range list.vms {
		if vm.IsWaiting { // A VM that is booting has until the next check.
			list.waitingNames = append(list.waitingNames, vm.Name)
			list.vms[index].IsWaiting = slices.Contains(wereWaiting, vm.Name) && (isPeriodic || slices.Contains(previousVMs, vm))
		}
	}
	if !isPeriodic {
		list.waitingNames = wereWaiting
	}
	list.isKnown = err == nil
	r.mutex.Lock()
	_, hasFailed := r.failures[checkEvent]
	r.vmList = list
	r.mutex.Unlock()
	if r.ctx.Err() == nil && (err != nil || hasFailed) {
		r.recordResult(checkEvent, checkEvent, err)
	}
}

func parseVMs(output string, expectsRunning bool) (vms []admin.VM, err error) {
	const maxVMCount, maxLineLength = 4096, 256
	for line := range strings.Lines(output) {
		fields := strings.SplitN(strings.TrimSpace(line), " ", 3)
		if len(fields) < 3 || !slices.Contains([]string{"running", "waiting", "off", "stopped"}, fields[0]) || len(line) > maxLineLength || len(vms) == maxVMCount {
			return nil, fmt.Errorf("line %d is %.80q, expected `running|waiting|off|stopped DIGEST NAME`, in at most %d lines of %d bytes", len(vms)+1, line, maxVMCount, maxLineLength)
		}
		vms = append(vms, admin.VM{Name: fields[2], Digest: fields[1], IsDown: expectsRunning && fields[0] == "stopped", IsWaiting: expectsRunning && fields[0] == "waiting"})
	}
	return vms, nil
}

// DescribeHost returns the hooks and the VMs of the node's server.
func (r *Runner) DescribeHost() (host admin.Host) {
	for key, arguments := range r.config.ListHooks() {
		if len(arguments) > 0 && key != "on_"+divergenceEvent {
			host.Hooks = append(host.Hooks, key)
		}
	}
	slices.Sort(host.Hooks)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	host.VMs, host.HasVMList = slices.Clone(r.vmList.vms), r.vmList.isKnown
	for index := range host.VMs {
		host.VMs[index].IsDown = host.VMs[index].IsDown && r.vmList.roleCount == r.roleCount
		host.VMs[index].IsWaiting = host.VMs[index].IsWaiting && r.vmList.roleCount == r.roleCount
	}
	failures := r.getFailuresLocked()
	for _, group := range []string{"role", quorumGroup, checkEvent, divergenceEvent} {
		if failure, hasFailed := failures[group]; hasFailed {
			host.HookFailures = append(host.HookFailures, failure)
		}
	}
	host.HasFinishedPromotion = r.isPromoted && !r.isRoleRunning
	return host
}
