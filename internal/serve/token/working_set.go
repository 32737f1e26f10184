package token

import "twindisk/internal/base/prefetch"

// AddWorkingSet implements prefetch.Owner.
func (g *Gate) AddWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, g)
	prefetch.AddOwner(s, g.device)
}
