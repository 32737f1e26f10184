package logstate

import "twindisk/internal/base/rangeset"

// CollectUnsettled returns the blocks of the writes that are in flight, unsynced or interrupted. After a power loss they may hold any content.
func (s *State) CollectUnsettled() *rangeset.Set {
	blocks := s.CollectInterrupted(MaxBlocks)
	for _, r := range s.records.Items() {
		if r.state == inFlight || r.state == completed {
			blocks.Add(r.getBlocks())
		}
	}
	return blocks
}
