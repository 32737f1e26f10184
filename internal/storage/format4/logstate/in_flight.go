package logstate

import (
	"slices"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/format4/writelog"
)

// OverlapsInFlight reports a write to blocks that is recorded and has not ended.
func (s *State) OverlapsInFlight(blocks rangeset.Range) bool {
	return slices.ContainsFunc(s.records.Items(), func(r record) bool { return r.state == inFlight && r.getBlocks().Overlaps(blocks) })
}

// HasRepairInFlight reports a repair at position or below that is recorded and has not ended.
func (s *State) HasRepairInFlight(position writelog.Position) bool {
	return slices.ContainsFunc(s.records.Items(), func(r record) bool {
		return r.state == inFlight && r.flags&writelog.Repair != 0 && r.position <= position
	})
}
