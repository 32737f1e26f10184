package forward

import "twindisk/internal/base/prefetch"

// AddWorkingSet implements prefetch.Owner.
func (r *Router) AddWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, r)
	r.operations.AddWorkingSet(s)
	r.gate.AddWorkingSet(s)
}
