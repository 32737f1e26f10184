package pair

import (
	"cmp"
	"slices"
	"sync/atomic"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/metadata"
	"twindisk/internal/mirror/replication"
)

// volumeParallelism bounds the volumes on which one step of the control plane works at once.
const volumeParallelism = 64

// volume is an open volume, with the control loop's bookkeeping for it.
type volume struct {
	*replication.Volume
	entry metadata.CatalogEntry
	// linkedIn is the session in which the primary has connected the volume's link.
	linkedIn *session
	// userCount counts the calls in progress on the volume's loop, which must outlive them.
	userCount     int
	isClosing     atomic.Bool
	unsyncedCount int64
	// hasDeferred means that the latest count found blocks that await a comparison in the background.
	hasDeferred bool
	// hasProgress means that it found compared blocks that have yet to leave the dirty set.
	hasProgress bool
	// isInitializing means that a task fills the range above the entry's ReadySize.
	isInitializing bool
	// isMirroring means that this task is an adoption which has checked its origin, so the peer's image may be overwritten.
	isMirroring bool
	pair        *Pair
	// imagePath is where the image was opened, and isUnlinked means that the path no longer leads to it.
	imagePath  string
	isUnlinked bool
	// offlineCause is why the image could not be opened, or nil.
	offlineCause error
	// allocatedSize is the length of the thick image's prefix that is known to have no hole, and allocationErr is why it cannot grow.
	allocatedSize int64
	allocationErr error
}

// getOrigin returns the node whose image an unfinished adoption must keep, whichever
// node is the source of a resync. It is nil for any other volume.
func (v *volume) getOrigin() *block.NodeID {
	if !v.entry.IsBeingAdopted() {
		return nil
	}
	return new(v.entry.Origin)
}

func (p *Pair) listVolumes() []*volume { return slices.Clone(p.volumes) }

func (p *Pair) findVolume(id uint64) *volume {
	if index, found := p.searchVolume(id); found {
		return p.volumes[index]
	}
	return nil
}

func (p *Pair) searchVolume(id uint64) (index int, found bool) {
	return slices.BinarySearchFunc(p.volumes, id, func(v *volume, id uint64) int { return cmp.Compare(v.entry.ID, id) })
}

// runOnVolume runs body on the volume's loop. For a volume that is deleted meanwhile it succeeds.
func (p *Pair) runOnVolume(t *task.Task, v *volume, body func(t *task.Task) error) error {
	if v.isClosing.Load() {
		return nil
	}
	v.userCount++
	err := t.Call(v.Scheduler, body)
	v.userCount--
	if v.isClosing.Load() {
		p.changed.Notify()
		return nil
	}
	return err
}

// runOnVolumes runs body on every volume's loop.
func (p *Pair) runOnVolumes(t *task.Task, body func(t *task.Task, v *volume) error) error {
	return task.ForEach(t, p.listVolumes(), volumeParallelism, func(t *task.Task, v *volume) error {
		return p.runOnVolume(t, v, func(t *task.Task) error { return body(t, v) })
	})
}

func (p *Pair) closeVolume(t *task.Task, v *volume) error {
	p.volumes = slices.DeleteFunc(p.volumes, func(other *volume) bool { return other == v })
	v.isClosing.Store(true)
	v.Post(func() {
		v.Detach()
		v.SetPolicy(replication.Policy{Refusing: true, IsDeposed: true})
	})
	t.WaitUntil(&p.changed, func() bool { return v.userCount == 0 })
	err := t.Call(v.Scheduler, v.Close)
	p.imageChecker.RemoveVolume(v.entry.ID)
	p.ReleaseVolumeLoop(v.entry.ID)
	return err
}
