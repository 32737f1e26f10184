package attachments

import (
	"errors"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/token"
)

var errCannotStart = errors.New("the host is off, or has a process of that VM")

// vm is defined on both hosts.
type vm struct {
	name    string
	volumes []*volume
	// isIdle is that of each new process.
	isIdle, onlyReads bool
	// isStopped is the operator's command to keep the VM off.
	isStopped bool
	saves     []savedState
}

// savedState is a save file or a migration stream.
type savedState struct {
	data []byte
	view saveView
}

// host is a server's VM manager. It implements holder.Host, and outlives the daemon.
type host struct {
	sim *simulation
	id  block.NodeID
	// offVMs were powered off, saved or killed here, or have crashed, in this boot.
	offVMs                map[*vm]bool
	startCount, killCount int
	// ignoresKills and reversesDisks serve single histories.
	ignoresKills, reversesDisks bool
}

func (s *simulation) newHost(id block.NodeID) *host {
	h := &host{sim: s, id: id, offVMs: map[*vm]bool{}}
	s.Hosts[id].OnProcessEnd = s.changed.Notify
	s.Hosts[id].OnPowerLoss = func() {
		clear(h.offVMs)
		s.oracle.recordReboot(id)
		for _, p := range h.listProcesses() {
			p.exit()
		}
	}
	return h
}

// getDaemon returns nil unless a daemon accepts clients.
func (h *host) getDaemon() *node {
	if n := h.sim.nodes[h.id]; n != nil && n.process.IsAlive() && n.supervisor != nil {
		return n
	}
	return nil
}

func (h *host) listProcesses() []*process {
	return slices.DeleteFunc(slices.Clone(h.sim.processes),
		func(p *process) bool { return p.host != h || !p.isAlive() })
}

func (h *host) findProcess(defined *vm) *process {
	for _, p := range h.sim.processes {
		if p.host == h && p.vm == defined && p.isAlive() {
			return p
		}
	}
	return nil
}

func (h *host) IsRunning(process holder.Process) bool {
	return h.sim.processes[process.PID-1].isAlive()
}

func (h *host) CheckVMs() (statuses []holder.VMStatus, err error) {
	for _, defined := range h.sim.vms {
		status := holder.VMStatus{Name: defined.name}
		switch {
		case h.findProcess(defined) != nil:
			status.State = holder.HasProcess
		case defined.isStopped:
			status.State = holder.Stopped
		case h.offVMs[defined]:
			status.State = holder.Off
		}
		statuses = append(statuses, status)
	}
	return statuses, nil
}

func (h *host) StartVM(name string) error {
	s := h.sim
	defined := s.vms[slices.IndexFunc(s.vms, func(defined *vm) bool { return defined.name == name })]
	s.Tracef("%s: the daemon starts %s", h.id, name)
	h.startCount++
	s.oracle.checkRestart(h.id, name)
	s.scheduler.Go(func(t *task.Task) { _, _ = h.bootVM(t, defined) })
	return nil
}

func (h *host) KillVM(identity holder.Identity) error {
	if h.ignoresKills {
		return errors.New("the hook has failed")
	}
	if p := h.sim.processes[identity.Process.PID-1]; p.isAlive() {
		h.sim.Tracef("%s is killed", p)
		h.killCount++
		p.view.checkKill()
		h.offVMs[p.vm] = true // The manager cannot tell this from an operator's command.
		p.exit()
	}
	return nil
}

func (h *host) SetSuspended(isSuspended bool) error {
	for _, p := range h.listProcesses() {
		if p.vm != nil && (p.state == running || !isSuspended) {
			p.isSuspended = isSuspended
			p.setState(p.state)
		}
	}
	return nil
}

// startVM returns a process with open disks, which does not run yet.
func (h *host) startVM(t *task.Task, defined *vm, isIncoming bool) (*process, error) {
	if !h.sim.Hosts[h.id].IsOn() || h.findProcess(defined) != nil {
		return nil, errCannotStart
	}
	identity := holder.Identity{Kind: holder.VM, VMName: defined.name, IsIncoming: isIncoming}
	p := h.sim.startProcess(h.id, identity, defined.volumes)
	p.vm, p.isIdle, p.isBusy = defined, defined.isIdle, true
	if h.reversesDisks {
		slices.Reverse(p.disks)
	}
	if err := p.openDisks(t); err != nil {
		h.sim.Tracef("%s cannot open its disks: %v", p, err)
		p.exit()
		return nil, err
	}
	p.runGuest()
	return p, nil
}

func (h *host) bootVM(t *task.Task, defined *vm) (*process, error) {
	p, err := h.startVM(t, defined, false)
	if err == nil {
		delete(h.offVMs, defined)
		p.view.recordBoot()
		p.isBusy = false
		p.setState(running)
	}
	return p, err
}

// powerOff ends a running VM by the guest's or the operator's wish.
func (p *process) powerOff() {
	if p.isAlive() {
		p.host.offVMs[p.vm] = true
		p.view.recordPowerOff()
		p.exit()
	}
}

// saveState stops the VM, which stays stopped unless that fails.
func (p *process) saveState(t *task.Task) (state savedState, err error) {
	p.isBusy, p.isSuspended = true, false
	p.setState(stopped)
	t.WaitUntil(&p.sim.changed, func() bool { return !p.hasRequests() || !p.isAlive() })
	p.view.beginSave()
	err = p.prepareTransfer(t)
	if err == nil {
		err = p.callDaemon(t, func(_ *task.Task, n *node) (err error) {
			state.data, err = n.registry.Save(p.identity.Process)
			return err
		})
	}
	p.sim.Tracef("%s is saved with error %v", p, err)
	if err != nil {
		_ = p.resume(t)
		return state, err
	}
	state.view = p.view.recordSave()
	return state, nil
}

func (p *process) prepareTransfer(t *task.Task) error {
	return p.callDaemon(t,
		func(t *task.Task, n *node) error { return n.registry.PrepareTransfer(t, p.identity.Process) })
}

// loadState ends the process if it fails.
func (p *process) loadState(t *task.Task, state savedState) error {
	p.view.beginLoad(state.view)
	err := p.prepareTransfer(t)
	if err == nil {
		err = p.callDaemon(t, func(t *task.Task, n *node) error { return n.registry.Load(t, p.identity, state.data) })
	}
	p.sim.Tracef("%s is loaded with error %v", p, err)
	if errors.As(err, new(*token.Refusal)) {
		p.view.checkRefusal()
	}
	if err != nil {
		p.exit()
	} else {
		delete(p.host.offVMs, p.vm)
	}
	return err
}

// resume continues a saved or loaded VM. One whose claim is refused waits to be killed.
func (p *process) resume(t *task.Task) error {
	p.view.beginClaim()
	for !p.claimsLazily {
		startedAt := p.sim.Now()
		err := p.callDaemon(t, func(t *task.Task, n *node) error { return n.registry.Claim(t, p.identity.Process) })
		p.sim.Tracef("%s claims with error %v", p, err)
		if err == nil {
			p.view.recordClaim(startedAt)
			break
		}
		if errors.As(err, new(*token.Refusal)) {
			p.view.checkRefusal()
		}
		if !errors.Is(err, block.ErrIO) {
			return err
		}
		t.Sleep(10 * time.Millisecond)
	}
	p.isBusy = false
	p.setState(running)
	return nil
}

// saveToFile ends the VM if it succeeds.
func (p *process) saveToFile(t *task.Task) (savedState, error) {
	state, err := p.saveState(t)
	if err == nil {
		p.vm.saves = append(p.vm.saves, state)
		t.Sleep(p.sim.drawDuration(time.Millisecond, 200*time.Millisecond))
		p.powerOff()
	}
	return state, err
}

func (h *host) restoreVM(t *task.Task, defined *vm, state savedState) (*process, error) {
	p, err := h.startVM(t, defined, true)
	if err == nil {
		err = p.loadState(t, state)
	}
	if err == nil {
		err = p.resume(t)
	}
	return p, err
}

// migrationEnd is what the VM manager does once the destination has loaded the state.
type migrationEnd uint8

const (
	sourceExits migrationEnd = iota
	// destinationExits is a failure at the last moment.
	destinationExits
	// bothResume follows the loss of the destination's last reply.
	bothResume
)

// transferState returns a loaded destination and leaves p stopped, or else lets p continue.
func (p *process) transferState(t *task.Task) (*process, error) {
	s := p.sim
	p.isBusy = true
	destination, err := s.hosts[p.host.id.Peer()].startVM(t, p.vm, true)
	if err != nil {
		p.isBusy = false
		return nil, err
	}
	destination.disks[0].submitRequest(block.OpRead, 0, block.SectorSize)
	t.WaitUntil(&s.changed, func() bool { return !destination.hasRequests() || !destination.isAlive() })
	t.Sleep(s.drawDuration(time.Millisecond, 100*time.Millisecond))
	state, err := p.saveState(t)
	if err != nil {
		destination.exit()
	} else if err = destination.loadState(t, state); err != nil {
		_ = p.resume(t)
	}
	return destination, err
}

func (p *process) migrate(t *task.Task, end migrationEnd) (*process, error) {
	s := p.sim
	destination, err := p.transferState(t)
	if err != nil {
		return nil, err
	}
	s.scheduler.Go(func(t *task.Task) {
		t.Sleep(s.drawDuration(10*time.Microsecond, 200*time.Millisecond))
		switch end {
		case sourceExits:
			p.disks[0].submitRequest(block.OpFlush, 0, 0)
			t.Sleep(s.drawDuration(10*time.Microsecond, 10*time.Millisecond))
			p.exit()
		case destinationExits:
			destination.exit()
			_ = p.resume(t)
		case bothResume:
			_ = p.resume(t)
		}
	})
	t.Sleep(s.drawDuration(10*time.Microsecond, 30*time.Millisecond))
	return destination, destination.resume(t)
}

// startTool returns an idle tool that has opened v. With a non-zero uri, it presents that.
func (h *host) startTool(t *task.Task, kind holder.Kind, uri block.Token, v *volume) (*process, error) {
	if !h.sim.Hosts[h.id].IsOn() {
		return nil, errCannotStart
	}
	p := h.sim.startProcess(h.id, holder.Identity{Kind: kind}, []*volume{v})
	p.uri = uri
	if err := p.openDisks(t); err != nil {
		p.exit()
		return nil, err
	}
	p.view.recordBoot()
	p.setState(running)
	return p, nil
}

func (h *host) createURI(t *task.Task, v *volume) (uri block.Token, err error) {
	if !h.sim.Hosts[h.id].IsOn() {
		return uri, errCannotStart
	}
	command := h.sim.startProcess(h.id, holder.Identity{Kind: holder.PlainTool}, nil)
	defer command.exit()
	err = command.callDaemon(t, func(t *task.Task, n *node) (err error) {
		uri, err = n.registry.CreateURI(t, v.id)
		return err
	})
	return uri, err
}

// findRunning returns a running process of the VM that no command has, or nil.
func (s *simulation) findRunning(defined *vm) *process {
	for _, h := range s.hosts {
		if p := h.findProcess(defined); p != nil && p.mayRun() && !p.isBusy {
			return p
		}
	}
	return nil
}

// areVMsSettled reports that each VM has one process, which runs, or else has none and may stay off.
func (s *simulation) areVMsSettled() bool {
	return !slices.ContainsFunc(s.vms, func(defined *vm) bool {
		a, b := s.hosts[nodeA].findProcess(defined), s.hosts[nodeB].findProcess(defined)
		if a == nil && b == nil {
			return !defined.isStopped && !s.oracle.mayStayOff(defined.name)
		}
		return a != nil && b != nil || s.findRunning(defined) == nil
	})
}

// watchInstances tells the oracle of the daemons' state every few milliseconds.
func (s *simulation) watchInstances() {
	var isActive [2]bool
	for id, n := range s.nodes {
		isActive[id] = n.process.IsAlive() && !n.process.IsPaused()
	}
	s.oracle.recordTick(isActive, s.isServing(nodeA) || s.isServing(nodeB))
	s.After(20*time.Millisecond, s.watchInstances)
}
