package attachment

import "slices"

// maxDisplacedVMCount bounds the size of the record.
const maxDisplacedVMCount = 4

// displacedVM is a VM that had powered off or crashed when a VM with another name took its volume.
type displacedVM struct {
	Process
	Name       string `json:"name"`
	HasCrashed bool   `json:"has_crashed,omitzero"`
	// mayNotHaveStarted is that of VMState. Like Registry.nbdVM, it is not stored.
	mayNotHaveStarted bool
}

// recordDisplacedVM precedes the replacement of the latest VM by client.
func (r *Registry) recordDisplacedVM(client Client) {
	r.recordExitStatus()
	vms := slices.DeleteFunc(r.record.DisplacedVMs, func(vm displacedVM) bool { return vm.Name == client.VMName })
	vm := r.record.VM
	if vm.Name != "" && vm.Name != client.VMName && !vm.IsSuperseded && r.record.StaysOff && (vm.isExiting() || !vm.isRunning()) {
		vms = append(vms, displacedVM{Process: vm.Process, Name: vm.Name, HasCrashed: r.hasVMCrashed(), mayNotHaveStarted: r.mayVMNotHaveStarted()})
	}
	r.record.DisplacedVMs = vms[max(0, len(vms)-maxDisplacedVMCount):]
}

// removeDisplacedVM follows a connection of the VM called name, which may only read the volume.
func (r *Registry) removeDisplacedVM(name string) {
	if index := slices.IndexFunc(r.record.DisplacedVMs, func(vm displacedVM) bool { return vm.Name == name }); index >= 0 {
		r.record.DisplacedVMs = slices.Delete(r.record.DisplacedVMs, index, index+1)
		r.storeOrWarn()
	}
}

// ListDisplacedVMs returns the VMs that had powered off or crashed when another VM took the volume in this term.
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
