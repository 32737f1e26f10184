package hooks

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"twindisk/internal/daemon/config"
	"twindisk/internal/serve/attachment"
	"twindisk/internal/serve/vmhistory"
)

// This file derives the hooks' variables from the processes that have had a volume.

// OffState tells a hook which definitions are off: those that are in PoweredOffVMs or use one of Volumes, unless their name is in RequiredVMs.
type OffState struct {
	Volumes, PoweredOffVMs, RequiredVMs []string
}

// SelectOffState requires the VMs that must restart, and those for which isRequired holds.
// Each other one is off if it has used a disk in this term. It may still run, since it may exit before the hook looks.
func SelectOffState(vms []vmhistory.VM, isRequired func(vmhistory.VM) bool) (s OffState) {
	var requiredVolumes []string
	for _, vm := range vms {
		if vm.MustRestart || vm.IsOfThisTerm && isRequired(vm) {
			s.RequiredVMs, requiredVolumes = append(s.RequiredVMs, vm.Name), append(requiredVolumes, vm.Volumes...)
		} else if vm.IsOfThisTerm && vm.HasStarted {
			s.PoweredOffVMs, s.Volumes = append(s.PoweredOffVMs, vm.Name), append(s.Volumes, vm.Volumes...)
		}
	}
	s.Volumes = subtractNames(s.Volumes, requiredVolumes)
	for _, qualifiedName := range s.Volumes {
		name, _ := attachment.ParseName(qualifiedName)
		s.Volumes = append(s.Volumes, name)
	}
	return OffState{subtractNames(s.Volumes, nil), subtractNames(s.PoweredOffVMs, s.RequiredVMs), subtractNames(s.RequiredVMs, nil)}
}

// subtractNames returns the sorted, distinct and non-empty names that are not in removed.
func subtractNames(names, removed []string) []string {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	return slices.DeleteFunc(names, func(name string) bool { return name == "" || slices.Contains(removed, name) })
}

// mergeLater returns a state that keeps off the VMs of s and those of later. A VM that is off by s stays so, also if later requires it.
func (s OffState) mergeLater(later OffState) OffState {
	offVMs := subtractNames(slices.Concat(s.PoweredOffVMs, later.PoweredOffVMs), nil)
	requiredVMs := subtractNames(slices.Concat(s.RequiredVMs, later.RequiredVMs), offVMs)
	return OffState{subtractNames(slices.Concat(s.Volumes, later.Volumes), nil), offVMs, requiredVMs}
}

func (s OffState) formatEnvironment() []string {
	return []string{
		"TWINDISK_POWERED_OFF_VOLUMES=" + strings.Join(s.Volumes, " "),
		"TWINDISK_POWERED_OFF_VMS=" + strings.Join(s.PoweredOffVMs, "\n"), "TWINDISK_REQUIRED_VMS=" + strings.Join(s.RequiredVMs, "\n"),
	}
}

// formatVMProcesses reads the run directory, because `vms stop` runs a hook without the daemon.
func formatVMProcesses(cfg *config.Node) (environment []string) {
	vms := vmhistory.Open(cfg.VolatileDirectory(), slog.Default()).ListVMs()
	vms = slices.DeleteFunc(vms, func(vm vmhistory.VM) bool { return !vm.IsRunning })
	for variable, matches := range map[string]func(vmhistory.VM) bool{
		"TWINDISK_VM_PIDS":            func(vm vmhistory.VM) bool { return vm.IsWriter },
		"TWINDISK_ATTACHED_PIDS":      func(vm vmhistory.VM) bool { return len(vm.OpenVolumes) > 0 },
		"TWINDISK_DETACHED_PIDS":      func(vm vmhistory.VM) bool { return len(vm.OpenVolumes) == 0 && vm.IsHypervisor },
		"TWINDISK_STARTED_VM_PIDS":    func(vm vmhistory.VM) bool { return vm.IsActive },
		"TWINDISK_STARTED_VHOST_PIDS": func(vm vmhistory.VM) bool { return vm.HasStartedVhost },
	} {
		var pids []int
		for _, vm := range vms {
			if matches(vm) {
				pids = append(pids, vm.PID)
			}
		}
		environment = append(environment, variable+"="+strings.Trim(fmt.Sprint(pids), "[]"))
	}
	var disks []string
	for _, vm := range vms {
		disks = append(disks, vm.NBDDisks...)
	}
	return append(environment, "TWINDISK_NBD_DISKS="+strings.Join(disks, " "))
}
