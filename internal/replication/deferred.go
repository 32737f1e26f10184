package replication

import "twindisk/internal/rangeset"

// HasDeferred reports blocks that await a comparison in the background. A secondary knows only the marked regions.
func (v *Volume) HasDeferred() bool {
	if v.secondary != nil {
		return !v.Replica.CollectMarked().IsEmpty()
	}
	return v.deferred.Overlaps(v.GetBlocks())
}

// DeferUnsynced follows AttachPrimary, and lets the resync finish without a comparison of this volume. Both replicas
// keep their lists and records of those blocks. Both must hold every acknowledged write.
func (v *Volume) DeferUnsynced() {
	v.deferred.AddSet(v.unsynced)
	v.unsynced = &rangeset.Set{}
}
