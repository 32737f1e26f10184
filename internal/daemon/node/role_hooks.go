package node

import (
	"errors"
	"slices"
	"time"

	"twindisk/internal/control/admin"
	"twindisk/internal/control/export"
	"twindisk/internal/daemon/hooks"
	"twindisk/internal/serve/vmhistory"
)

// This file decides what a role change does to the node's VMs. With per-VM hooks, it does nothing.

const (
	restartPollInterval = 500 * time.Millisecond
	// A run of on_promote that leaves a VM off is repeated after a delay that doubles up to maxRestartDelay.
	// libvirt may list a domain after its process has exited.
	minRestartDelay, maxRestartDelay = time.Second, 5 * time.Minute
)

// roleState is guarded by the mutex of the vmManager.
type roleState struct {
	// set has no volumes.
	set export.Set
	// hasRunHook means that on_promote or on_demote has been started for set.
	hasRunHook bool
	// isSwitching lasts from StopGuests until the demotion, or StartGuests.
	isSwitching bool
	// changeCount ends restartExitedVMs.
	changeCount int
}

// doVMsFollowRole reports that a demotion fences this node's clients. Any goroutine may call it, and it does not block.
func (m *vmManager) doVMsFollowRole() bool {
	return !m.isPerVM.Load() && len(m.config.OnPromote)+len(m.config.OnDemote) > 0
}

func (m *vmManager) getRole() roleState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.role
}

func (m *vmManager) getTerm() uint64 { return m.getRole().set.Term }

// setRole follows the creation of a primary's sockets, and precedes the fencing of a secondary's clients.
// It also runs when the node starts, and when a switchover has failed.
func (m *vmManager) setRole(set export.Set) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	set.Volumes = nil
	m.role = roleState{set: set, changeCount: m.role.changeCount + 1}
	m.runRoleHookLocked()
	m.hooks.RequestChecks()
}

// runRoleHookLocked follows each change of the role or of the hooks' kinds.
func (m *vmManager) runRoleHookLocked() {
	role := &m.role
	if m.kinds.own == unknownHooks || m.isPerVM.Load() || role.hasRunHook {
		return
	}
	role.hasRunHook = true
	if role.set.IsSecondary {
		m.hooks.NotifyDemoted(role.set.Term)
	}
	if role.set.PromotionTerm == 0 {
		return
	}
	// VMs outlive their term without on_demote at a forced promotion of a former primary. They are fenced, and
	// on_promote would leave them alone. on_demote never runs beside a VM of the current term.
	writers := slices.DeleteFunc(m.history.ListVMs(), func(vm vmhistory.VM) bool { return !vm.IsHypervisor || !vm.IsWriter })
	if len(writers) > 0 && !slices.ContainsFunc(writers, func(vm vmhistory.VM) bool { return vm.IsOfThisTerm }) {
		m.logger.Warn("VMs from before this promotion must restart", "count", len(writers))
		m.hooks.NotifyDemoted(role.set.Term)
	}
	m.hooks.NotifyPromoted(role.set.Term, m.selectOffState())
	go m.restartExitedVMs(role.changeCount)
}

// selectOffState selects the VMs that on_promote must not start, which include those that have crashed.
func (m *vmManager) selectOffState() hooks.OffState {
	return hooks.SelectOffState(m.history.ListVMs(), func(vmhistory.VM) bool { return false })
}

func (m *vmManager) selectOffStateWithoutCrashes() hooks.OffState {
	return hooks.SelectOffState(m.history.ListVMs(), func(vm vmhistory.VM) bool { return vm.HasCrashed })
}

// selectCheckOffState leaves it to per-VM hooks to tell a crash. A role change starts none of their VMs.
func (m *vmManager) selectCheckOffState() hooks.OffState {
	m.mutex.Lock()
	mayBePerVM := m.isPerVM.Load() || m.kinds.own == unknownHooks
	m.mutex.Unlock()
	if !mayBePerVM {
		return m.selectOffStateWithoutCrashes()
	}
	vms := m.history.ListVMs()
	for index := range vms {
		vms[index].IsOfThisTerm = true
	}
	return hooks.SelectOffState(vms, func(vmhistory.VM) bool { return false })
}

// restartExitedVMs starts the VMs that are still shutting down for a switchover that has failed.
func (m *vmManager) restartExitedVMs(changeCount int) {
	var retryAt time.Time
	var previousPIDs []int
	for delay := minRestartDelay; delay < maxRestartDelay && m.ctx.Err() == nil; time.Sleep(restartPollInterval) {
		vms := slices.DeleteFunc(m.history.ListVMs(), func(vm vmhistory.VM) bool { return !vm.MustRestart || !vm.IsOfThisTerm })
		var exitedPIDs []int
		for _, vm := range vms {
			if !vm.IsRunning {
				exitedPIDs = append(exitedPIDs, vm.PID)
			}
		}
		if !slices.Equal(exitedPIDs, previousPIDs) {
			previousPIDs, retryAt, delay = exitedPIDs, time.Time{}, minRestartDelay
		}
		m.mutex.Lock()
		isWatching := m.role.changeCount == changeCount && len(vms) > 0
		if isWatching && len(exitedPIDs) > 0 && time.Now().After(retryAt) && !m.hooks.IsRoleHookRunning() {
			retryAt, delay = time.Now().Add(delay), 2*delay
			m.hooks.NotifyPromoted(m.role.set.Term, m.selectOffState())
		}
		m.mutex.Unlock()
		if !isWatching {
			return
		}
	}
}

// StopGuests implements pair.Frontend.
func (f *frontend) StopGuests() error { return f.vms.stopGuests() }

// StartGuests implements pair.Frontend.
func (f *frontend) StartGuests() { f.vms.setRole(f.vms.getRole().set) }

func (m *vmManager) stopGuests() error {
	m.mutex.Lock()
	m.role.isSwitching = true
	m.role.changeCount++
	m.mutex.Unlock()
	if m.isPerVM.Load() {
		if err := m.prepareRestarts(); err != nil {
			return err
		}
		defer m.refreshVMs(m.ctx)
	}
	if len(m.config.OnDemote) > 0 {
		m.history.ExpectRestart()
	}
	return m.hooks.StopGuests(m.getTerm())
}

// prepareRestarts ends the operations on single VMs, and fails if a VM could not be started again.
func (m *vmManager) prepareRestarts() error {
	m.cancelOperations()
	m.refreshVMs(m.ctx)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.unlistedNames) > 0 {
		return errors.New("nothing would start VM " + m.unlistedNames[0] + " again, since it has no definition: define it, or stop it")
	}
	return nil
}

func (m *vmManager) fillStatus(status *admin.Status) {
	isVM := func(vm vmhistory.VM) bool { return vm.IsHypervisor && vm.IsWriter }
	if len(m.config.OnPromote) == 0 && slices.ContainsFunc(m.history.ListVMs(), isVM) {
		status.Warnings = append(status.Warnings, "VMs use the volumes, but this node has no on_promote, "+
			"so only your own tools can restart them after a failover: see the manual's page on hooks")
	}
}
