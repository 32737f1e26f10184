package attachment

import "slices"

// VMState describes the VM that has used a volume last.
type VMState struct {
	// Process is that of the VM. The volumes of one VM have the same.
	Process Process
	// Name is the VMName of its Client.
	Name string
	// HasUnplugged means that the process has closed the volume while it still ran.
	HasUnplugged bool
	// IsSuperseded means that MarkSuperseded was called for Process.
	IsSuperseded bool
	// SharingProcesses lists the hypervisors that have had the volume together with a reader, and the readers.
	SharingProcesses []Process
	// IsHypervisorAttached means that a hypervisor uses the volume, or is expected to reconnect.
	IsHypervisorAttached bool
	// HasExited means that the VM no longer has the volume, nor a process.
	HasExited bool
	// HasCrashed means that the VM has left the volume without stopping its disk, or that its process has failed, and not during a Stop.
	HasCrashed bool
	// ExpectsRestart is the latest argument of SetExpectsRestart for this VM.
	ExpectsRestart bool
	// StaysOff means that a VM has used the volume in this term, and that no hook may start it again. It may still run.
	StaysOff bool
	// MayNotHaveStarted means that the VM has attached over NBD and has not written. A QEMU that fails at start-up may also read, and disconnect in order.
	MayNotHaveStarted bool
	// HasStaleVM means that a hypervisor of an earlier term still runs. It is fenced.
	HasStaleVM bool
}

// GetVMState returns the state of the volume's VM.
func (r *Registry) GetVMState() VMState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordExitStatus()
	var sharingProcesses []Process
	for _, u := range r.users {
		if u.IsSharing {
			sharingProcesses = append(sharingProcesses, u.Process)
		}
	}
	current, isOwned := r.record.Owner, r.isOwned()
	return VMState{
		Process:              r.record.VM.Process,
		Name:                 r.record.VM.Name,
		HasUnplugged:         r.record.VM.HasUnplugged,
		IsSuperseded:         r.record.VM.IsSuperseded,
		SharingProcesses:     sharingProcesses,
		IsHypervisorAttached: isOwned && current.IsHypervisor,
		HasExited:            !isOwned && (current == nil || !current.IsRunning()),
		HasCrashed:           r.hasVMCrashed(),
		ExpectsRestart:       r.record.ExpectsRestart,
		StaysOff:             r.record.StaysOff,
		MayNotHaveStarted:    r.mayVMNotHaveStarted(),
		HasStaleVM:           r.staleOwner.IsRunning(),
	}
}

func (r *Registry) mayVMNotHaveStarted() bool {
	return r.nbdVM == r.record.VM.Process && r.nbdVMWriteCount == r.writeCount.Load()
}

func (r *Registry) hasVMCrashed() bool {
	return !r.isOwnedByVM() && (r.record.IsDiskRunning || r.record.HasVMFailed) && !r.isStopRequested()
}

// recordNewVM makes client, which is about to be the owner, the latest VM, unless it is a tool. An unknown program
// counts as a VM, but not after a hypervisor, whose crash it would hide.
func (r *Registry) recordNewVM(client Client) {
	isQEMUTool := client.Reconnects && client.StartTime != 0
	if client.IsHypervisor || !isQEMUTool && !r.record.VM.IsHypervisor {
		r.recordDisplacedVM(client)
		r.record.VM, r.record.ExpectsRestart = latestVM{Process: client.Process, IsHypervisor: client.IsHypervisor, Name: client.VMName}, false
		r.record.HasVMFailed = false
		r.watchLatestVM()
	}
}

// MarkSuperseded records that a later process has the name of process, if that is still the volume's VM, a displaced one or one that shares it.
func (r *Registry) MarkSuperseded(process Process) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cancelSharingVMRestarts(func(u user) bool { return u.Process == process })
	if index := slices.IndexFunc(r.record.DisplacedVMs, func(vm displacedVM) bool { return vm.Process == process }); index >= 0 {
		r.record.DisplacedVMs = slices.Delete(r.record.DisplacedVMs, index, index+1)
		r.storeOrWarn()
	}
	if r.record.VM.Process == process && !r.record.VM.IsSuperseded {
		r.record.VM.IsSuperseded = true
		r.storeOrWarn()
	}
}

func (r *Registry) isLatestVM(client Client) bool { return r.record.VM.Process == client.Process }

func (r *Registry) isOwnedByVM() bool {
	return r.isOwned() && r.record.Owner.Process == r.record.VM.Process
}

// ExpectStop says that an operator is about to stop the attached VM, if there is one, so that no hook starts it again.
func (r *Registry) ExpectStop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cancelSharingVMRestarts(matchAnyUser)
	if r.record.ExpectsRestart = false; r.isOwnedByVM() {
		r.record.StaysOff = true
	}
	r.storeOrWarn()
}

// SetDiskRunning records that the VM has started or stopped a queue. It stops all queues together.
func (s VhostSession) SetDiskRunning(isRunning bool) {
	r := s.registry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isRunning && s.isGranted.Load() {
		r.updateUser(s.client, func(u *user) { u.HasStartedVhost = true })
	}
	isDiskRunning := r.record.IsDiskRunning
	if r.isLatestVM(s.client) {
		isDiskRunning = isRunning
	}
	if s.isGranted.Load() && (r.record.IsDiskRunning != isDiskRunning || isRunning && r.record.IsStarting) {
		r.record.IsDiskRunning, r.record.IsStarting = isDiskRunning, r.record.IsStarting && !isRunning
		r.storeOrWarn()
	}
}
