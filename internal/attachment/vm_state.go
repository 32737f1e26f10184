package attachment

// VMState describes the VM that has used a volume last.
type VMState struct {
	// IsHypervisorAttached means that a hypervisor uses the volume, or is expected to reconnect.
	IsHypervisorAttached bool
	// HasExited means that the VM no longer has the volume, nor a process.
	HasExited bool
	// HasCrashed means that the VM has left the volume without stopping its disk, and without ExpectStop.
	HasCrashed bool
	// ExpectsRestart is the latest argument of SetExpectsRestart for this VM.
	ExpectsRestart bool
	// StaysOff means that a VM has used the volume in this term, and that no hook may start it again. It may still run.
	StaysOff bool
	// HasStaleVM means that a hypervisor of an earlier term still runs. It is fenced.
	HasStaleVM bool
}

// GetVMState returns the state of the volume's VM.
func (r *Registry) GetVMState() VMState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current, isOwned := r.record.Owner, r.isOwned()
	return VMState{
		IsHypervisorAttached: isOwned && current.IsHypervisor,
		HasExited:            !isOwned && (current == nil || !current.isRunning()),
		HasCrashed:           !isOwned && r.record.IsDiskRunning && !r.record.ExpectsStop,
		ExpectsRestart:       r.record.ExpectsRestart,
		StaysOff:             r.record.StaysOff,
		HasStaleVM:           r.staleOwner.isRunning(),
	}
}

// ExpectStop says that an operator is about to stop the attached VM, if there is one. It then counts as powered off, even if it is killed.
func (r *Registry) ExpectStop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.record.ExpectsRestart = false; r.isOwned() {
		r.record.StaysOff, r.record.ExpectsStop = true, true
	}
	r.storeOrWarn()
}

// SetDiskRunning records that the VM has started or stopped a queue. It stops all queues together.
func (s VhostSession) SetDiskRunning(isRunning bool) {
	r := s.registry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if s.isGranted.Load() && (r.record.IsDiskRunning != isRunning || isRunning && r.record.IsStarting) {
		r.record.IsDiskRunning, r.record.IsStarting = isRunning, r.record.IsStarting && !isRunning
		r.storeOrWarn()
	}
}
