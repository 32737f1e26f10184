package drain

import "twindisk/internal/base/prefetch"

// AddWorkingSet implements prefetch.Owner.
func (c *Connection) AddWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, c)
	prefetch.Add(s, c.barrier)
	prefetch.AddOwner(s, c.backend)
}
