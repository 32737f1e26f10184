package holder

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/serve/token"
)

// maxSupersededCount bounds the record. The oldest entries go first.
const maxSupersededCount = 2048

// VMState is a defined VM's state on one node, according to its manager.
type VMState uint8

// The values of VMState.
const (
	// Absent VMs have no process, and no reason to stay off. That includes a source that has migrated.
	Absent VMState = iota
	// HasProcess includes paused VMs and a migration's destination.
	HasProcess
	// Off VMs were powered off or saved, or have crashed. They stay off, unless they have since run on the other node.
	Off
	// Stopped VMs stay off by the operator's command.
	Stopped
)

// VMStatus describes one defined VM.
type VMStatus struct {
	Name  string
	State VMState
}

// vmList knows which VMs this node keeps the primary from starting.
type vmList struct {
	// checked is the latest result of Host.CheckVMs.
	checked    []VMStatus
	hasChecked bool
	// changes holds the VMs whose process has exited or been started, with the number of checks begun by then.
	// Their state is unknown until a later check has ended.
	changes    map[string]int
	checkCount int
	// superseded is record.SupersededVMs.
	superseded []uint64
	// peerNames is the latest token.Reply.PeerVMs.
	peerNames []string
}

func newVMList(superseded []uint64) vmList {
	return vmList{changes: map[string]int{}, superseded: superseded}
}

func (l *vmList) recordChange(name string) {
	if !faultpoint.IsActive("restart-by-outdated-check") {
		l.changes[name] = l.checkCount
	}
}

func (l *vmList) beginCheck() { l.checkCount++ }

// recordCheck ends the check of the latest beginCheck.
func (l *vmList) recordCheck(statuses []VMStatus) {
	l.checked, l.hasChecked = statuses, true
	maps.DeleteFunc(l.changes, func(_ string, checkCount int) bool { return checkCount < l.checkCount })
}

func (l *vmList) isSuperseded(name string) bool {
	return slices.Contains(l.superseded, xxh3.HashString(name))
}

// supersede reports whether the VM was not superseded before.
func (l *vmList) supersede(name string) bool {
	if l.isSuperseded(name) {
		return false
	}
	l.superseded = append(l.superseded[max(0, len(l.superseded)+1-maxSupersededCount):], xxh3.HashString(name))
	return true
}

// recordRun makes this node's state of the VM count again.
func (l *vmList) recordRun(name string) {
	digest := xxh3.HashString(name)
	l.superseded = slices.DeleteFunc(l.superseded, func(other uint64) bool { return other == digest })
}

// fillReport takes the names of the node's clients, of which some may be empty.
func (l *vmList) fillReport(report *token.Report, clientNames []string) {
	retained := slices.AppendSeq(clientNames, maps.Keys(l.changes))
	for _, vm := range l.checked {
		isSuperseded := vm.State == Off && l.isSuperseded(vm.Name)
		if vm.State != Absent && (!isSuperseded || faultpoint.IsActive("superseded-state-keeps-vm-off")) {
			retained = append(retained, vm.Name)
		}
	}
	slices.Sort(retained)
	report.RetainedVMs = slices.DeleteFunc(slices.Compact(retained), func(name string) bool { return name == "" })
	report.HasCheckedVMs = l.hasChecked
	for _, vm := range l.checked {
		if _, isRetained := slices.BinarySearch(report.RetainedVMs, vm.Name); !isRetained {
			report.AbsentVMs = append(report.AbsentVMs, vm.Name)
		}
	}
}
