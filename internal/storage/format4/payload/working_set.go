package payload

import (
	"twindisk/internal/base/prefetch"
	"twindisk/internal/platform/store"
)

// AddWorkingSet adds the memory that an operation on the file uses to s.
func (m *Image) AddWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, &m.File)
	prefetch.Add(s, &m.queue.newest)
	store.AddWorkingSet(s, m.File)
}
