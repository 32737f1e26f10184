package replica

import "twindisk/internal/base/prefetch"

// AddWorkingSet adds the memory that a write to the usable replica uses to s.
func (r *Replica) AddWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, &r.Stall)
	prefetch.Add(s, &r.HasChanged)
	prefetch.Add(s, &r.log)
	prefetch.Add(s, &r.isSole)
	prefetch.Add(s, &r.failure)
	prefetch.Add(s, &r.marker.pendingOffset)
	prefetch.Add(s, &r.marker.touched[0])
	prefetch.Add(s, &r.syncer.hasUnsynced)
	prefetch.Add(s, &r.snapshots.sizeBytes)
	r.log.AddWorkingSet(s)
	r.state.AddWorkingSet(s)
	r.image.AddWorkingSet(s)
}
