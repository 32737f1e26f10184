package metrics

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/prefetch"
)

// AddWorkingSet implements prefetch.Owner.
func (m *Meter) AddWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, &m.device)
	prefetch.Add(s, &m.statistics.InFlightCount)
	prefetch.Add(s, &m.statistics.Operations[block.OpWrite].Bytes)
	if m.writeCount != nil {
		prefetch.Add(s, m.writeCount)
	}
	prefetch.AddOwner(s, m.device)
}
