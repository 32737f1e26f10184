package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
)

// VMState is the state of a VM on one node, or in the pair.
type VMState string

// The values of VMState.
const (
	VMRunning VMState = "running"
	VMPaused  VMState = "paused"
	// VMStarting is being started or restored. VMWaiting has had a process for several seconds, and has yet to use a disk.
	VMStarting VMState = "starting"
	VMWaiting  VMState = "waiting"
	// VMMigrating is a migration's destination, or its source during the final pause.
	VMMigrating VMState = "migrating"
	// VMStopped stays off until `vms start`, also after a failover.
	VMStopped VMState = "stopped"
	// VMSaved, VMCrashed and VMOff stay off while the server on which they have ended is up.
	VMSaved   VMState = "saved"
	VMCrashed VMState = "crashed"
	VMOff     VMState = "off"
	// VMDown has no process, and no reason to stay off.
	VMDown VMState = "down"
	// VMUnknown replaces VMDown on a node that has no connection to a primary, where the VM may run.
	VMUnknown VMState = "unknown"
)

// vmStates is ordered by precedence: the pair has the earlier of its nodes' states.
var vmStates = []VMState{
	VMRunning, VMPaused, VMStarting, VMWaiting, VMMigrating, VMStopped, VMSaved, VMCrashed, VMOff, VMDown, VMUnknown,
}

func (s VMState) compare(other VMState) int {
	return cmp.Compare(slices.Index(vmStates, s), slices.Index(vmStates, other))
}

// HasProcess reports that a hypervisor has been started for the VM, and has not exited.
func (s VMState) HasProcess() bool {
	return slices.Contains(vmStates[:slices.Index(vmStates, VMStopped)], s)
}

// VM is a virtual machine as one node sees it.
type VM struct {
	Name string `json:"name"`
	// Digest is equal for equal definitions. It is empty for a VM that has a volume and no definition.
	Digest string  `json:"digest"`
	State  VMState `json:"state"`
	// StartFailure is the error of the node's latest attempt to start the VM.
	StartFailure string `json:"start_failure,omitzero"`
}

// VMStatus is a virtual machine of the pair.
type VMStatus struct {
	Name  string  `json:"name"`
	State VMState `json:"state"`
	// Node has the VM's process, or has had its last one. It is nil for VMStopped, VMDown and VMUnknown.
	Node      *block.NodeID `json:"node"`
	IsDefined bool          `json:"is_defined"`
}

// VMAction is the operation of a VMCommand.
type VMAction string

// The operator may give these values of VMAction to either node.
const (
	// StopVM shuts the VM down, and keeps it off until Service.StartVM.
	StopVM VMAction = "stop"
	// MigrateVM moves the VM's process to the other node.
	MigrateVM VMAction = "migrate"
	// CheckVMs needs no name, and returns once the status shows all VMs as they are now.
	CheckVMs VMAction = "check-all"
)

// ErrRoleHooks refuses an operation on one VM.
var ErrRoleHooks = errors.New("this needs hooks that print `features per-vm` on both nodes, as the shipped ones do if on_check is set")

// VMCommand is an operation on one VM.
type VMCommand struct {
	Action VMAction `json:"action"`
	Name   string   `json:"name"`
	// Destination makes a migration safe to repeat: a VM that runs there stays.
	Destination *block.NodeID `json:"destination,omitzero"`
}

// CheckProvisioning permits only StopVM.
func (c VMCommand) CheckProvisioning() error {
	if c.Action != StopVM {
		return Errorf(Forbidden, "the provisioning role may use only the action %q, got %.40q", StopVM, c.Action)
	}
	return nil
}

// FindVM returns the zero VM if the host has none called name.
func (h *Host) FindVM(name string) (vm VM) {
	if h != nil {
		if index := slices.IndexFunc(h.VMs, func(vm VM) bool { return vm.Name == name }); index >= 0 {
			return h.VMs[index]
		}
	}
	return vm
}

// FindVM returns the zero VMStatus if the pair has no VM called name.
func (s *Status) FindVM(name string) (vm VMStatus) {
	if index := slices.IndexFunc(s.VMs, func(vm VMStatus) bool { return vm.Name == name }); index >= 0 {
		return s.VMs[index]
	}
	return vm
}

// mergeVMs returns the VMs of both hosts, sorted by name.
func mergeVMs(hosts [2]*Host, stoppedNames []string, isPrimaryKnown bool) (vms []VMStatus) {
	for index, host := range hosts {
		for _, vm := range host.VMs {
			merged := VMStatus{Name: vm.Name, State: vm.State, Node: new(block.NodeID(index))}
			merged.IsDefined = vm.Digest != "" || hosts[1-index].FindVM(vm.Name).Digest != "" || !hosts[0].HasVMList && !hosts[1].HasVMList
			if !vm.State.HasProcess() && slices.Contains(stoppedNames, vm.Name) {
				merged.State = VMStopped
			}
			if merged.State == VMStopped || merged.State == VMDown {
				merged.Node = nil
			}
			if merged.State == VMDown && !isPrimaryKnown {
				merged.State = VMUnknown
			}
			vms = append(vms, merged)
		}
	}
	slices.SortStableFunc(vms, func(a, b VMStatus) int { return cmp.Or(cmp.Compare(a.Name, b.Name), a.State.compare(b.State)) })
	return slices.CompactFunc(vms, func(a, b VMStatus) bool { return a.Name == b.Name })
}

// addVMProblems takes the primary's host, which is nil while that is unknown. A VM without a process may then run there.
func (s *Status) addVMProblems(primary *Host, stoppedNames []string) {
	addProblem := func(format string, matches func(VMStatus) bool) {
		if names := formatVMNames(s.VMs, matches); names != "" {
			s.AddVMProblem(fmt.Sprintf(format, names))
		}
	}
	for _, node := range []block.NodeID{block.NodeA, block.NodeB} {
		addProblem("VM %s has a process on node "+node.String()+", but has started no disk: "+
			"compare its definition with `twindisk volume xml`, end the process, and run `twindisk vms start NAME`",
			func(vm VMStatus) bool { return vm.State == VMWaiting && *vm.Node == node })
	}
	addProblem("VM %s has a volume but no definition, so nothing starts it after a failover: define it on both nodes",
		func(vm VMStatus) bool { return !vm.IsDefined })
	addProblem("VM %s runs, but `twindisk vms stop` keeps it off after a failover: run `twindisk vms start NAME`",
		func(vm VMStatus) bool { return vm.State == VMRunning && slices.Contains(stoppedNames, vm.Name) })
	if primary == nil || !primary.IsPromoted {
		return
	}
	addProblem("VM %s is defined but does not run: run `twindisk vms start NAME` on the primary, or remove the definition",
		func(vm VMStatus) bool {
			return (vm.State == VMDown || vm.State == VMCrashed) && primary.FindVM(vm.Name).Name != ""
		})
	for _, vm := range s.VMs {
		own := primary.FindVM(vm.Name)
		if vm.State == VMDown && own.StartFailure != "" {
			s.AddVMProblem(fmt.Sprintf("the start of VM %s has failed, and will be repeated: %s", vm.Name, own.StartFailure))
		}
		isAwaited := vm.State == VMDown && own.Name != "" && own.StartFailure == "" || vm.State == VMStarting
		s.IsStartingVMs = s.IsStartingVMs || s.HasPerVMHooks && isAwaited
	}
}

// formatVMNames returns the first few names of the VMs that match, or "" if none does.
func formatVMNames(vms []VMStatus, matches func(VMStatus) bool) string {
	const maxNameCount = 5
	var names []string
	for _, vm := range vms {
		if matches(vm) {
			names = append(names, vm.Name)
		}
	}
	if len(names) > maxNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
	}
	return strings.Join(names, ", ")
}

// SwitchoverWitnessTimeout is how long a switchover waits after a failed call to the witness. The next call starts
// within a second, and may take half of the lease duration.
const SwitchoverWitnessTimeout = membership.WitnessLeaseDuration/2 + 2*time.Second

// ErrSwitchoverUnavailable refuses a switchover that has changed nothing.
var ErrSwitchoverUnavailable = Errorf(Unavailable, "a switchover needs an in-sync pair, a witness that both nodes reach and no other switchover: see `twindisk status`")

// SwitchoverMode says what a switchover does with the primary's VMs.
type SwitchoverMode string

// The values of SwitchoverMode.
const (
	// KeepVMsIfPossible is RoleOnly if the hooks permit that, and else RestartVMs.
	KeepVMsIfPossible SwitchoverMode = ""
	// RoleOnly runs no hook. The former primary forwards its clients' requests.
	RoleOnly SwitchoverMode = "role-only"
	// RestartVMs stops the VMs, fences the remaining clients, and has the new primary start the VMs.
	RestartVMs SwitchoverMode = "restart-vms"
)
