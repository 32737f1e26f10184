// Package export passes a node's role and volumes from the control loop to the front ends.
package export

import (
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
)

// Description is what either node needs in order to offer a volume to clients.
type Description struct {
	// ID differs between volumes that have had the same Name.
	ID   uint64 `json:"id"`
	Name string `json:"name"`
	// IsNameReused means that a deleted volume had this Name.
	IsNameReused bool `json:"is_name_reused,omitzero"`
	// IsImporting means that only the importer may attach.
	IsImporting bool `json:"is_importing,omitzero"`
	// Serial is the serial number that guests see.
	Serial string       `json:"serial"`
	Size   int64        `json:"size"`
	Limits admin.Limits `json:"limits,omitzero"`
}

// Volume is a volume that this node serves as the primary.
type Volume struct {
	Description
	Executor eventloop.Executor
	Device   block.Device
	Store    block.AttachmentStore
	Bitmaps  block.BitmapStore
}

// Set is what the front ends serve. It is treated as immutable.
type Set struct {
	// IsSecondary means that another node is the primary.
	IsSecondary bool
	// IsStopping means that the node serves no client any more.
	IsStopping bool
	PairID     string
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
	return s.IsSecondary == other.IsSecondary && s.IsStopping == other.IsStopping &&
		s.HasSamePromotion(other) && slices.Equal(s.Volumes, other.Volumes)
}

// Frontend serves volumes to guests. Its methods may block, and are never called concurrently.
type Frontend interface {
	// ApplyExports stops using each Device that set lacks, or all if PromotionTerm has changed. It then serves the
	// others, announces new sizes and applies new limits. With IsStopping, it waits for the clients' requests.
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
	e.SetDesired(Set{IsSecondary: e.desired.IsSecondary, IsStopping: true, Term: e.desired.Term})
	e.WaitUntilApplied(t)
}
