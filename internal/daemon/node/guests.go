package node

import (
	"context"
	"slices"
	"time"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/hooks"
	"twindisk/internal/serve/attachment"
)

// This file derives from the attachments which VMs the hooks must stop or start again.

const (
	// restartTimeout is how long after a failed switchover a VM that powers off is taken to obey that switchover's power button.
	restartTimeout      = 10 * time.Minute
	restartPollInterval = 500 * time.Millisecond
	// initialRestartDelay doubles after each run of on_promote that leaves a VM off. libvirt may list a domain after its process has exited.
	initialRestartDelay = time.Second
)

// listVolumesLocked returns the sorted names of the volumes whose VM matches.
func (f *frontend) listVolumesLocked(matches func(attachment.VMState) bool) (names []string) {
	for name, server := range f.servers {
		if matches(server.registry.GetVMState()) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// listRestartCandidates returns the latest VM of registry, and the VMs that share its volume and expect a restart.
func listRestartCandidates(registry *attachment.Registry) []attachment.VMState {
	return append(registry.ListRestartingVMs(), registry.GetVMState())
}

// getCheckOffState selects the VMs that have powered off and have not crashed.
func (f *frontend) getCheckOffState() hooks.OffState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.getOffStateLocked((*attachment.Registry).IsPoweredOff, staysOff, shouldBeRunning)
}

// getRetryOffState selects the VMs that run or have powered off. It omits those that may have failed to start, which a retry is for.
func (f *frontend) getRetryOffState() hooks.OffState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	hasStarted := func(vm attachment.VMState) bool { return vm.StaysOff && !vm.MayNotHaveStarted }
	isOff := func(registry *attachment.Registry) bool { return hasStarted(registry.GetVMState()) }
	return f.getOffStateLocked(isOff, hasStarted, shouldBeRunning)
}

func staysOff(vm attachment.VMState) bool { return vm.StaysOff }

func shouldBeRunning(vm attachment.VMState) bool { return vm.HasCrashed || vm.ExpectsRestart }

// getPromotionOffStateLocked selects the VMs that on_promote must not start. That includes a VM that
// still runs, since it may exit before the hook looks: an exiting QEMU blocks on its stored connection until that is served.
func (f *frontend) getPromotionOffStateLocked() hooks.OffState {
	isOff := func(registry *attachment.Registry) bool { return registry.GetVMState().StaysOff }
	return f.getOffStateLocked(isOff, staysOff, func(vm attachment.VMState) bool { return vm.ExpectsRestart })
}

// getOffStateLocked lists both names of each volume for which isOff holds, sorted. One such volume keeps a definition off, so a VM for
// which mustRun holds on any volume is listed by name. For one without a name, all its volumes are omitted, also unplugged and shared ones.
// A displaced VM is listed by name if isDisplacedVMOff holds.
func (f *frontend) getOffStateLocked(isOff func(*attachment.Registry) bool, isDisplacedVMOff, mustRun func(attachment.VMState) bool) (result hooks.OffState) {
	f.markSupersededVMsLocked()
	states, excluded := map[string]attachment.VMState{}, map[attachment.Process]bool{}
	var vms, offVMs []attachment.VMState
	for name, server := range f.servers {
		isVolumeOff := isOff(server.registry)
		vm := server.registry.GetVMState()
		displacedVMs := server.registry.ListDisplacedVMs()
		vms = append(append(append(vms, vm), displacedVMs...), server.registry.ListRestartingVMs()...)
		for _, displaced := range displacedVMs {
			if isDisplacedVMOff(displaced) {
				offVMs = append(offVMs, displaced)
			}
		}
		if isVolumeOff {
			offVMs = append(offVMs, vm)
		}
		if mustRun(vm) && vm.Name == "" {
			excluded[vm.Process] = vm.Process.PID != 0 // Processes without an ID cannot be told apart.
		} else if isVolumeOff && (!mustRun(vm) || vm.HasUnplugged) {
			states[name] = vm
		}
	}
	for name, vm := range states {
		if !slices.ContainsFunc(append(vm.SharingProcesses, vm.Process), func(process attachment.Process) bool { return excluded[process] }) {
			result.Volumes = append(result.Volumes, name, f.servers[name].registry.GetQualifiedName())
		}
	}
	slices.Sort(result.Volumes)
	result.RequiredVMs = listVMNames(vms, mustRun)
	result.PoweredOffVMs = listVMNames(offVMs, func(vm attachment.VMState) bool { return !slices.Contains(result.RequiredVMs, vm.Name) })
	return result
}

// markSupersededVMsLocked marks each process that is not the latest of its name.
// The mark outlasts the records of the latest process, which other VMs may overwrite.
func (f *frontend) markSupersededVMsLocked() {
	states, startTimes := map[*attachment.Registry][]attachment.VMState{}, map[string]uint64{}
	for _, server := range f.servers {
		states[server.registry] = append(server.registry.ListDisplacedVMs(), listRestartCandidates(server.registry)...)
		for _, vm := range states[server.registry] {
			startTimes[vm.Name] = max(startTimes[vm.Name], vm.Process.StartTime)
		}
	}
	for registry, vms := range states {
		for _, vm := range vms {
			if vm.Name != "" && vm.Process.StartTime < startTimes[vm.Name] {
				registry.MarkSuperseded(vm.Process)
			}
		}
	}
}

// listVMNames returns the sorted names whose latest process satisfies matches on any volume.
func listVMNames(vms []attachment.VMState, matches func(attachment.VMState) bool) (names []string) {
	for _, vm := range vms {
		if vm.Name != "" && !vm.IsSuperseded && matches(vm) {
			names = append(names, vm.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (f *frontend) hasAttachedVMLocked() bool {
	return len(f.listVolumesLocked(func(vm attachment.VMState) bool { return vm.IsHypervisorAttached })) > 0
}

// stopStaleGuests runs on_demote if VMs have outlived their term without it, as at a forced promotion of a former primary.
// They are fenced, and on_promote would leave them alone. It never runs beside a VM of the current term.
func (f *frontend) stopStaleGuests() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if names := f.listVolumesLocked(func(vm attachment.VMState) bool { return vm.HasStaleVM }); len(names) > 0 && !f.hasAttachedVMLocked() {
		f.logger.Warn("VMs from before this promotion must restart", "volumes", names)
		f.hooks.NotifyDemoted(f.exports.Term)
	}
}

// watchStoppingGuestsLocked replaces the goroutine that starts the VMs which are still shutting down for a switchover that has failed.
func (f *frontend) watchStoppingGuestsLocked() {
	f.stopWatchingGuestsLocked()
	var ctx context.Context
	ctx, f.cancelGuestWatch = context.WithCancel(context.Background())
	go func() {
		watch := guestWatch{deadline: time.Now().Add(restartTimeout)}
		for isWatching := true; isWatching; time.Sleep(restartPollInterval) {
			f.mutex.Lock()
			isWatching = ctx.Err() == nil && !f.isSuspended && f.restartExitedGuestsLocked(&watch)
			f.mutex.Unlock()
		}
	}()
}

func (f *frontend) stopWatchingGuestsLocked() {
	if f.cancelGuestWatch != nil {
		f.cancelGuestWatch()
	}
}

type guestWatch struct {
	deadline, retryAt time.Time
	retryDelay        time.Duration
	// exitedNames has the volume of each VM for which on_promote ran last.
	exitedNames []string
}

// restartExitedGuestsLocked reports whether a VM still expects its restart.
func (f *frontend) restartExitedGuestsLocked(watch *guestWatch) bool {
	var names, exitedNames []string
	for name, server := range f.servers {
		for _, vm := range listRestartCandidates(server.registry) {
			if vm.ExpectsRestart {
				names = append(names, name)
			}
			if vm.ExpectsRestart && vm.HasExited {
				exitedNames = append(exitedNames, name)
			}
		}
	}
	if len(names) == 0 || time.Now().After(watch.deadline) {
		for _, name := range names {
			f.servers[name].registry.SetExpectsRestart(false)
		}
		return false
	}
	if slices.Sort(exitedNames); !slices.Equal(exitedNames, watch.exitedNames) {
		watch.exitedNames, watch.retryAt, watch.retryDelay = exitedNames, time.Time{}, initialRestartDelay
	}
	if len(exitedNames) > 0 && time.Now().After(watch.retryAt) && !f.hooks.IsRoleHookRunning() {
		watch.retryAt, watch.retryDelay = time.Now().Add(watch.retryDelay), 2*watch.retryDelay
		f.hooks.NotifyPromoted(f.exports.Term, f.getPromotionOffStateLocked())
	}
	return true
}

func (f *frontend) fillGuestStatusLocked(status *admin.Status) {
	if len(f.config.OnPromote) == 0 && f.hasAttachedVMLocked() {
		status.Warnings = append(status.Warnings, "VMs use the volumes, but this node has no on_promote, so only your own tools can restart them after a failover: see the manual's page on hooks")
	}
}

func (s *service) ExpectVMStop(ctx context.Context) error {
	f := s.frontend
	f.expectStop()       // This ends the restarts after a failed switchover, which would run on_promote again.
	defer f.expectStop() // The cancelled hook may have started more VMs.
	return f.hooks.CancelPromotion(ctx)
}

func (f *frontend) expectStop() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, server := range f.servers {
		server.registry.ExpectStop()
	}
}
