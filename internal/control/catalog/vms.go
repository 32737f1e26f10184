package catalog

import (
	"fmt"
	"slices"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/metadata"
)

// maxStoppedVMCount bounds the catalog.
const maxStoppedVMCount = 1024

// ListStoppedVMs returns metadata.Catalog.StoppedVMs.
func (c *Catalog) ListStoppedVMs() []string { return c.file.StoppedVMs }

// ListVMDefinitions returns metadata.Catalog.VMs.
func (c *Catalog) ListVMDefinitions() []admin.VMDefinition { return c.file.VMs }

// FindVMDefinition returns nil unless the catalog has a definition with name.
func (c *Catalog) FindVMDefinition(name string) *admin.VMDefinition {
	if index := slices.IndexFunc(c.file.VMs, func(vm admin.VMDefinition) bool { return vm.Name == name }); index >= 0 {
		return &c.file.VMs[index]
	}
	return nil
}

// The methods below run on a serving primary.

// SetVMStopped adds name to the stopped VMs, or removes it.
func (c *Catalog) SetVMStopped(t *task.Task, name string, isStopped bool) error {
	return c.commitVMs(t, c.file.Catalog, name, isStopped)
}

// SetVMDefinition adds a stopped VM, or with a nil definition forgets the one with name, and that it was stopped.
func (c *Catalog) SetVMDefinition(t *task.Task, name string, definition *admin.VMDefinition) error {
	next, isStopped := c.file.Catalog, slices.Contains(c.file.StoppedVMs, name)
	switch existing := c.FindVMDefinition(name); {
	case definition == nil:
		next.VMs, isStopped = slices.DeleteFunc(slices.Clone(next.VMs), func(vm admin.VMDefinition) bool { return vm.Name == name }), false
	case existing != nil && !existing.Equal(*definition):
		return admin.Errorf(admin.AlreadyExists, "VM %s has another definition: run `twindisk vms undefine` first", name)
	case existing == nil:
		if next.VMs, isStopped = append(slices.Clip(next.VMs), *definition), true; len(next.VMs) > admin.MaxVMDefinitionCount {
			return fmt.Errorf("a pair stores at most %d definitions", admin.MaxVMDefinitionCount)
		}
	}
	return c.commitVMs(t, next, name, isStopped)
}

func (c *Catalog) commitVMs(t *task.Task, next metadata.Catalog, name string, isStopped bool) error {
	next.StoppedVMs = slices.DeleteFunc(slices.Clone(next.StoppedVMs), func(other string) bool { return other == name })
	if isStopped {
		next.StoppedVMs = slices.Sorted(slices.Values(append(next.StoppedVMs, name)))
	}
	if len(next.StoppedVMs) > maxStoppedVMCount {
		return fmt.Errorf("at most %d VMs can be stopped: run `twindisk vms undefine NAME` for those that no longer exist", maxStoppedVMCount)
	}
	if next.HasSameVMs(c.file.Catalog) && !c.isStoreDue {
		return nil
	}
	return c.disconnectOnError(c.commitChange(t, next, c.file.GetNextGeneration(c.Owner.GetTerm())))
}
