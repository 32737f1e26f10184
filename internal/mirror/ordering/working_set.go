package ordering

import "twindisk/internal/base/prefetch"

// AddWorkingSet adds the memory that the next Lock uses to s.
func (l *Locks[T]) AddWorkingSet(s *prefetch.Set) { prefetch.AddSliceStart(s, &l.entries) }
