package attachment

import "slices"

// maxDisplacedVMCount bounds the size of the record.
const maxDisplacedVMCount = 4

// displacedVM is a VM that had powered off, crashed or closed its volume when a VM with another name took that.
// A QEMU that powers off closes its disks before it exits, which looks like an unplug.
type displacedVM struct {
	Process
	Name       string `json:"name"`
	HasCrashed bool   `json:"has_crashed,omitzero"`
	// mayNotHaveStarted is that of VMState. Like Registry.nbdVM, it is not stored.
	mayNotHaveStarted bool
	// hasFailed means that the process had an exit status other than 0.
	hasFailed bool
}

// recordDisplacedVM precedes the replacement of the latest VM by client.
func (r *Registry) recordDisplacedVM(client Client) {
	r.recordExitStatus()
	vms := slices.DeleteFunc(r.record.DisplacedVMs, func(vm displacedVM) bool { return vm.Name == client.VMName })
	vm := r.record.VM
	if vm.Name != "" && vm.Name != client.VMName && !vm.IsSuperseded && r.record.StaysOff && (vm.HasUnplugged || vm.isExiting() || !vm.IsRunning()) {
		vms = append(vms, displacedVM{
			Process: vm.Process, Name: vm.Name, HasCrashed: r.hasVMCrashed(), mayNotHaveStarted: r.mayVMNotHaveStarted(), hasFailed: r.record.HasVMFailed,
		})
	}
	r.record.DisplacedVMs = vms[max(0, len(vms)-maxDisplacedVMCount):]
}

// recordDisplacedDisconnect follows an NBD_CMD_DISC of process, which may be read after it has exited and been displaced.
func (r *Registry) recordDisplacedDisconnect(process Process) {
	if index := slices.IndexFunc(r.record.DisplacedVMs, func(vm displacedVM) bool { return vm.Process == process && !vm.hasFailed }); index >= 0 {
		r.record.DisplacedVMs[index].HasCrashed = false
		r.storeOrWarn()
	}
}

// removeDisplacedVM follows a connection of the VM called name, which may only read the volume.
func (r *Registry) removeDisplacedVM(name string) {
	if index := slices.IndexFunc(r.record.DisplacedVMs, func(vm displacedVM) bool { return vm.Name == name }); index >= 0 {
		r.record.DisplacedVMs = slices.Delete(r.record.DisplacedVMs, index, index+1)
		r.storeOrWarn()
	}
}

// removeRunningDisplacedVMs precedes the node's stop of all VMs, which would otherwise leave those off.
func (r *Registry) removeRunningDisplacedVMs() {
	r.record.DisplacedVMs = slices.DeleteFunc(r.record.DisplacedVMs, func(vm displacedVM) bool { return vm.IsRunning() && !vm.isExiting() })
}

// ListDisplacedVMs returns the VMs that had left the volume when another VM took it in this term.
func (r *Registry) ListDisplacedVMs() (states []VMState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, vm := range r.record.DisplacedVMs {
		states = append(states, VMState{
			Process: vm.Process, Name: vm.Name, HasCrashed: vm.HasCrashed, HasExited: true, StaysOff: true, MayNotHaveStarted: vm.mayNotHaveStarted,
		})
	}
	return states
}
