package fifo

import "twindisk/internal/base/prefetch"

// AddWorkingSet adds the memory that the next Push uses to s.
func (q *Queue[T]) AddWorkingSet(s *prefetch.Set) { prefetch.AddSliceEnd(s, &q.items) }
