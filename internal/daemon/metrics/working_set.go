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
	prefetch.AddOwner(s, m.device)
}
