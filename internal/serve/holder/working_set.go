package holder

import "twindisk/internal/base/prefetch"

// AddWorkingSet implements prefetch.Owner.
func (d *Device) AddWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, d)
	prefetch.Add(s, &d.grant.sharedState)
	prefetch.AddOwner(s, d.backend)
}
