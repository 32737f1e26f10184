package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/internal/daemon/hooks"
	"twindisk/internal/platform/store"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/vmhistory"
)

// strayTimeout is how long a migration may lack its other end. The peer's state may be several seconds old.
const strayTimeout = 8 * time.Second

// vmManager connects the hooks to the node:
//
//	vm_manager.go   which kind of hooks the pair has, and the state of each VM
//	role_hooks.go   what a role change does to the VMs
//	holder_host.go  starts, kills and suspends VMs for the holder.Supervisor
//	vm_commands.go  `twindisk vms`
//	vm_definitions.go  the definitions that the pair stores
type vmManager struct {
	config  *config.Node
	logger  *slog.Logger
	hooks   *hooks.Runner
	history *vmhistory.History
	tokens  *tokens
	// service executes the peer's commands. It is set before the pair starts.
	service *service
	// ctx ends when the daemon closes.
	ctx    context.Context
	cancel context.CancelFunc
	// isPerVM is the result of kinds, for any goroutine.
	isPerVM atomic.Bool
	// definitionMutex keeps an older list of definitions from being installed after a newer one.
	definitionMutex sync.Mutex

	mutex sync.Mutex
	kinds hookKinds
	// kindRegion stores kinds.
	kindRegion []byte
	role       roleState
	// operations holds the running start, shutdown or migration of each VM.
	operations map[string]*vmOperation
	// startFailures holds the error of each VM's latest start.
	startFailures map[string]string
	// heldOff holds the VMs that `vms stop` has found without a process. They stay off until they have one.
	heldOff map[string]bool
	// unlistedNames has the running VMs with a volume that the latest check has not listed.
	unlistedNames []string
}

// hookKind says how a node's hooks manage the VMs. Its values are stored in the run directory.
type hookKind byte

const (
	unknownHooks hookKind = iota
	roleHooks
	perVMHooks
)

// hookKinds outlives the daemon, whose successor must know it before its first check.
type hookKinds struct{ own, peer hookKind }

func newVMManager(settings *config.Node, volatile store.VolatileStore, tokens *tokens, logger *slog.Logger) (*vmManager, error) {
	region, err := volatile.Map("hook-kinds", 2)
	if err != nil {
		return nil, err
	}
	m := &vmManager{
		config: settings, logger: logger, hooks: hooks.NewRunner(settings, logger), tokens: tokens,
		history: vmhistory.Open(settings.VolatileDirectory(), logger),
		kinds:   hookKinds{own: hookKind(region[0]), peer: hookKind(region[1])}, kindRegion: region,
		operations: map[string]*vmOperation{}, startFailures: map[string]string{}, heldOff: map[string]bool{},
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.history.Store()
	m.hooks.GetRetryOffState = m.selectOffStateWithoutCrashes
	if len(settings.OnCheck) == 0 || len(settings.OnPromote) == 0 || len(settings.OnDemote) == 0 {
		m.kinds.own = roleHooks
	}
	m.isPerVM.Store(m.kinds.isPerVM())
	return m, nil
}

// isPerVM assumes that a peer which has not been seen since the boot has the same hooks.
func (k hookKinds) isPerVM() bool { return k.own == perVMHooks && k.peer != roleHooks }

// getHookKind returns unknownHooks if host has no result of on_check that tells.
func getHookKind(host *admin.Host) hookKind {
	if host == nil {
		return unknownHooks
	}
	lacks := func(key string) bool { return !slices.Contains(host.Hooks, key) }
	switch {
	case slices.ContainsFunc([]string{"on_check", "on_promote", "on_demote"}, lacks):
		return roleHooks
	case slices.Contains(host.Features, admin.PerVMFeature):
		return perVMHooks
	case host.HasVMList:
		return roleHooks
	}
	return unknownHooks
}

// start follows the creation of the pair. onKindChange follows each change of doVMsFollowRole.
func (m *vmManager) start(onKindChange func()) {
	strayTimes, isNewBoot := map[string]time.Time{}, m.kinds.own == unknownHooks
	prepareCheck := func() hooks.OffState {
		m.installDefinitions()
		return m.selectCheckOffState()
	}
	m.hooks.StartChecks(prepareCheck, func(check hooks.Check) {
		own := m.hooks.DescribeHost()
		own.Features, own.HasVMList, own.VMs = check.Features, check.Err == nil, check.VMs
		if isNewBoot && check.Err == nil {
			isNewBoot = false
			m.forgetEarlierBoots(check.VMs)
		}
		var peer *admin.Host
		var strayNames []string
		m.tokens.call(func(*task.Task) {
			peer = m.tokens.pair.GetPeerHost()
			strayNames = m.listStrayVMs(own.VMs, cmp.Or(peer, admin.NewHostWithVMs(m.tokens.registry.ListPeerVMs())))
		})
		wasPerVM := m.isPerVM.Load()
		if m.recordCheck(&own, peer); m.isPerVM.Load() != wasPerVM {
			go onKindChange()
		}
		strayTimes = m.killStrayVMs(strayNames, strayTimes)
	})
}

// forgetEarlierBoots ignores why a VM has ended unless it has run since the boot. A hook's files may have outlasted that.
func (m *vmManager) forgetEarlierBoots(vms []admin.VM) {
	processes := m.history.ListVMs()
	m.tokens.call(func(*task.Task) {
		for _, vm := range vms {
			hasRun := slices.ContainsFunc(processes, func(process vmhistory.VM) bool { return process.Name == vm.Name })
			if !hasRun && !vm.State.HasProcess() && vm.State != admin.VMDown {
				m.tokens.registry.Supersede(vm.Name)
			}
		}
	})
}

func (m *vmManager) close() {
	m.cancel()
	m.hooks.Close()
}

func (m *vmManager) recordCheck(own, peer *admin.Host) {
	var unlistedNames []string
	for _, vm := range m.history.ListVMs() {
		if name := cmp.Or(vm.Name, fmt.Sprint("of process ", vm.PID)); vm.IsHypervisor && vm.IsWriter && own.FindVM(name).Name == "" {
			unlistedNames = append(unlistedNames, name)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unlistedNames = unlistedNames
	maps.DeleteFunc(m.heldOff, func(name string, _ bool) bool {
		return own.FindVM(name).State.HasProcess() || peer.FindVM(name).State.HasProcess()
	})
	kinds := hookKinds{own: cmp.Or(getHookKind(own), m.kinds.own, roleHooks), peer: cmp.Or(getHookKind(peer), m.kinds.peer)}
	if kinds == m.kinds {
		return
	}
	m.kinds = kinds
	m.isPerVM.Store(kinds.isPerVM())
	m.kindRegion[0], m.kindRegion[1] = byte(kinds.own), byte(kinds.peer)
	m.runRoleHookLocked()
}

// listStrayVMs returns the VMs whose process on this node has no purpose, and loses no token that would end it:
// a migration's destination without a source, a source whose migration has ended and whose destination runs, and a second
// instance that only reads. It runs on the control loop.
func (m *vmManager) listStrayVMs(vms []admin.VM, peer *admin.Host) (names []string) {
	for _, vm := range vms {
		standing := m.tokens.registry.GetStanding(vm.Name)
		if m.isPerVM.Load() && isStrayVM(standing, vm.State, peer.FindVM(vm.Name).State, m.getRole().set.IsSecondary) {
			names = append(names, vm.Name)
		}
	}
	return names
}

func isStrayVM(standing holder.Standing, state, peerState admin.VMState, isSecondary bool) bool {
	switch standing {
	case holder.AwaitsState:
		return state == admin.VMMigrating && !peerState.HasProcess()
	case holder.MustClaim: // Until a post-copy migration has ended, the running destination needs the source's memory.
		return state.HasProcess() && state != admin.VMMigrating && peerState == admin.VMRunning
	case holder.NoToken:
		return state == admin.VMRunning && peerState == admin.VMRunning && isSecondary
	default:
		return false
	}
}

// killStrayVMs takes and returns the time since which each VM has been stray.
func (m *vmManager) killStrayVMs(names []string, strayTimes map[string]time.Time) map[string]time.Time {
	next := map[string]time.Time{}
	for _, name := range names {
		if next[name] = cmp.Or(strayTimes[name], time.Now()); time.Since(next[name]) > strayTimeout {
			m.logger.Warn("killing a process that a migration or a takeover has left", "vm", name)
			m.tokens.call(func(*task.Task) { m.tokens.registry.DiscardDestination(name) })
			_ = m.hooks.KillVM(name, 0, m.getTerm()) // The status shows a failure, and the next check tries again.
		}
	}
	return next
}

// describeHost runs on the control loop.
func (m *vmManager) describeHost() admin.Host {
	host := m.hooks.DescribeHost()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	host.IsPromoted = m.role.set.PromotionTerm != 0
	isPerVM := m.isPerVM.Load()
	for index, vm := range host.VMs {
		switch {
		case vm.State.HasProcess():
		case isPerVM && m.heldOff[vm.Name]:
			vm.State = admin.VMOff
		case isPerVM && m.tokens.registry.IsSuperseded(vm.Name), !isPerVM && !host.IsPromoted:
			vm.State = admin.VMDown
		}
		vm.StartFailure = m.startFailures[vm.Name]
		host.VMs[index] = vm
	}
	if isPerVM {
		host.PeerVMs = m.tokens.registry.ListPeerVMs()
		for _, name := range m.unlistedNames {
			host.VMs = append(host.VMs, admin.VM{Name: name, State: admin.VMRunning})
		}
	}
	return host
}
