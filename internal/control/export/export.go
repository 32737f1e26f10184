// Package export passes a node's role and volumes from the control loop to the front ends.
package export

import (
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
)

// Volume is a volume that guests may attach.
type Volume struct {
	// ID differs between volumes that have had the same Name.
	ID   uint64
	Name string
	// IsNameReused means that a deleted volume had this Name.
	IsNameReused bool
	// IsImporting means that only the importer may attach.
	IsImporting bool
	// Serial is the serial number that guests see.
	Serial   string
	Executor eventloop.Executor
	Device   block.Device
	Store    block.AttachmentStore
	Size     int64
	Limits   admin.Limits
}

// Set is what the front ends serve. It is treated as immutable.
type Set struct {
	// IsSecondary means that another node is the primary, so no VM may run here.
	IsSecondary bool
	PairID      string
	// PromotionTerm is the term in which this node became the primary, or 0 until it has served since then.
	PromotionTerm uint64
	Volumes       []Volume
	// Term is passed to hooks. A change of Term alone is not applied.
	Term uint64
}

// HasSamePromotion reports that the node has been the primary of the same pair from other until s, or serves in neither.
func (s Set) HasSamePromotion(other Set) bool {
	return s.PairID == other.PairID && s.PromotionTerm == other.PromotionTerm
}

func (s Set) isEquivalent(other Set) bool {
	return s.IsSecondary == other.IsSecondary && s.HasSamePromotion(other) && slices.Equal(s.Volumes, other.Volumes)
}

// Frontend serves volumes to guests. Its methods may block, and are never called concurrently.
type Frontend interface {
	// ApplyExports closes each export whose Device set lacks, or all if PromotionTerm has changed, and
	// waits for their requests. It then opens the missing exports, announces new sizes and applies new limits.
	ApplyExports(set Set)
	// RemoveExport closes the export with name, unless a client is attached to it.
	RemoveExport(name string) error
}

// Exporter applies the latest desired Set to a Frontend. Only its scheduler's loop may use it.
type Exporter struct {
	scheduler *task.Scheduler
	frontend  Frontend
	onApplied func()

	desired, applied Set
	// frontendLock is held during each call of frontend.
	frontendLock task.Mutex
	isApplying   bool
	idle         task.Condition
}

// NewExporter returns an Exporter that calls onApplied on the loop after each ApplyExports.
func NewExporter(scheduler *task.Scheduler, frontend Frontend, onApplied func()) *Exporter {
	return &Exporter{scheduler: scheduler, frontend: frontend, onApplied: onApplied}
}

// GetDesired returns the latest argument of SetDesired, without the volumes that were removed since.
func (e *Exporter) GetDesired() Set { return e.desired }

// GetApplied returns what the front ends serve.
func (e *Exporter) GetApplied() Set { return e.applied }

// IsApplying reports that the front ends lag behind the desired Set.
func (e *Exporter) IsApplying() bool { return e.isApplying }

// SetDesired starts to apply set. It replaces an earlier Set whose application has not started.
func (e *Exporter) SetDesired(set Set) {
	e.desired = set
	if !e.isApplying && !e.desired.isEquivalent(e.applied) {
		e.isApplying = true
		e.scheduler.Go(e.applyDesired)
	}
}

func (e *Exporter) applyDesired(t *task.Task) {
	e.frontendLock.Lock(t)
	set := e.desired
	_ = t.Offload(func() error { e.frontend.ApplyExports(set); return nil })
	e.applied, e.isApplying = set, false
	e.frontendLock.Unlock()
	e.SetDesired(e.desired)
	e.idle.Notify()
	e.onApplied()
}

// WaitUntilApplied returns once the front ends serve the desired Set.
func (e *Exporter) WaitUntilApplied(t *task.Task) {
	t.WaitUntil(&e.idle, func() bool { return !e.isApplying })
}

// RemoveVolume closes the export with name before its volume is deleted. It fails if a client is attached.
func (e *Exporter) RemoveVolume(t *task.Task, name string) error {
	e.frontendLock.Lock(t)
	defer e.frontendLock.Unlock()
	if err := t.Offload(func() error { return e.frontend.RemoveExport(name) }); err != nil {
		return err
	}
	for _, set := range []*Set{&e.desired, &e.applied} {
		set.Volumes = slices.DeleteFunc(slices.Clone(set.Volumes), func(volume Volume) bool { return volume.Name == name })
	}
	return nil
}

// RemoveAll closes every export of a stopping node, without a change of role.
func (e *Exporter) RemoveAll(t *task.Task) {
	e.SetDesired(Set{IsSecondary: e.desired.IsSecondary, Term: e.desired.Term})
	e.WaitUntilApplied(t)
}
