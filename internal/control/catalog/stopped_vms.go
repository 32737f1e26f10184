package catalog

import (
	"fmt"
	"slices"

	"twindisk/internal/base/task"
)

// maxStoppedVMCount bounds the catalog.
const maxStoppedVMCount = 1024

// ListStoppedVMs returns metadata.Catalog.StoppedVMs.
func (c *Catalog) ListStoppedVMs() []string { return c.file.StoppedVMs }

// SetVMStopped adds name to the stopped VMs, or removes it. It runs on a serving primary.
func (c *Catalog) SetVMStopped(t *task.Task, name string, isStopped bool) error {
	next := c.file.Catalog
	next.StoppedVMs = slices.DeleteFunc(slices.Clone(next.StoppedVMs), func(other string) bool { return other == name })
	if isStopped {
		next.StoppedVMs = slices.Sorted(slices.Values(append(next.StoppedVMs, name)))
	}
	if len(next.StoppedVMs) > maxStoppedVMCount {
		return fmt.Errorf("at most %d VMs can be stopped: run `twindisk vms start NAME` for those that no longer exist", maxStoppedVMCount)
	}
	if slices.Equal(next.StoppedVMs, c.file.StoppedVMs) && !c.isStoreDue {
		return nil
	}
	return c.disconnectOnError(c.commitChange(t, next, c.file.GetNextGeneration(c.Owner.GetTerm())))
}
