package logstate

import (
	"slices"

	"twindisk/internal/rangeset"
)

// OverlapsInFlight reports a write to blocks that is recorded and has not ended.
func (s *State) OverlapsInFlight(blocks rangeset.Range) bool {
	return slices.ContainsFunc(s.records.Items(), func(r record) bool { return r.state == inFlight && r.getBlocks().Overlaps(blocks) })
}
