package checksum

import "twindisk/internal/base/prefetch"

// AddWorkingSet adds the memory that the Set of a small write uses to s.
func (t *Table) AddWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, &t.batch)
	prefetch.Add(s, &t.cache)
}
