package logstate

import "twindisk/internal/storage/format4/blockset"

// LacksAcknowledgedWrite reports that the replica has lost an acknowledged write while it was listed, and that no comparison, write or operator has settled that block.
func (s *State) LacksAcknowledgedWrite() bool {
	if !s.HasRejectedLostWrite {
		return false
	}
	blocks := s.Sets.Collect(blockset.Rejected)
	blocks.RemoveSet(s.Sets.Collect(blockset.Accepted))
	for run := range blocks.Runs(MaxBlocks) {
		if s.Sets.Overlaps(blockset.Dirty, run) {
			return true
		}
	}
	return false
}
