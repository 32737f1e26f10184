package hooks

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"twindisk/internal/admin"
)

// This file runs on_check, which lists the VMs' definitions and states.

const (
	checkEvent    = "check"
	checkInterval = 5 * time.Second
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

// StartChecks runs on_check periodically until Close. listPoweredOff returns the volumes whose VMs are off, and have not crashed.
func (r *Runner) StartChecks(listPoweredOff func() []string) {
	if len(r.config.OnCheck) == 0 {
		return
	}
	r.wait.Go(func() {
		for r.ctx.Err() == nil {
			r.runCheck(listPoweredOff)
			select {
			case <-time.After(checkInterval):
			case <-r.ctx.Done():
			}
		}
	})
}

func (r *Runner) runCheck(listPoweredOff func() []string) {
	r.mutex.Lock()
	list, expectsRunning, wereWaiting := vmList{roleCount: r.roleCount}, r.isPromoted && !r.isRoleRunning, r.vmList.waitingNames
	r.mutex.Unlock()
	var output strings.Builder
	poweredOff := listPoweredOff()
	_, err := runProcess(r.ctx, r.config, invocation{event: checkEvent, arguments: r.config.OnCheck, environment: []string{formatPoweredOff(poweredOff)}, result: &output})
	if err == nil {
		// A VM that powers off during the check would look stopped.
		list.vms, err = parseVMs(output.String(), expectsRunning && slices.Equal(poweredOff, listPoweredOff()))
	}
	for index, vm := range list.vms {
		if vm.IsWaiting { // A VM that is booting has until the next check.
			list.waitingNames = append(list.waitingNames, vm.Name)
			list.vms[index].IsWaiting = slices.Contains(wereWaiting, vm.Name)
		}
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
	for _, group := range []string{"role", quorumGroup, checkEvent} {
		if failure, hasFailed := r.failures[group]; hasFailed {
			host.HookFailures = append(host.HookFailures, failure)
		}
	}
	host.HasFinishedPromotion = r.isPromoted && !r.isRoleRunning
	return host
}
