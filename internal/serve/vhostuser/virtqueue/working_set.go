package virtqueue

import "twindisk/internal/base/prefetch"

// AddWorkingSet adds the private memory that a chain uses to s.
func (q *Queue) AddWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, q)
	prefetch.AddSliceStart(s, &q.memory.regions)
	prefetch.AddSliceEnd(s, &q.memory.regions)
}
