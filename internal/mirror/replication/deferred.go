package replication

import "twindisk/internal/base/rangeset"

// HasDeferred reports blocks that await a comparison in the background, or the checkpoint that makes it durable.
func (v *Volume) HasDeferred() bool {
	return v.link != nil && v.Replica.HasMarked() || v.deferred.Overlaps(v.GetBlocks())
}

// DeferUnsynced follows AttachPrimary, and lets the resync finish without a comparison of this volume. Both replicas
// keep their lists and records of those blocks. Both must hold every acknowledged write.
func (v *Volume) DeferUnsynced() {
	v.deferred.AddSet(v.unsynced)
	v.unsynced = &rangeset.Set{}
}
