package throttle

import "twindisk/internal/base/prefetch"

// AddWorkingSet implements prefetch.Owner.
func (d *Device) AddWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, d)
	prefetch.AddOwner(s, d.backend)
}
