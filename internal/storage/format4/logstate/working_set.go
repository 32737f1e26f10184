package logstate

import "twindisk/internal/base/prefetch"

// AddWorkingSet adds the memory that the entries of a write use to set.
func (s *State) AddWorkingSet(set *prefetch.Set) {
	prefetch.Add(set, &s.Progress)
	prefetch.Add(set, &s.Table)
	prefetch.Add(set, &s.Intent[0])
	prefetch.Add(set, &s.IsReplaying)
	prefetch.Add(set, &s.versions.blocks)
	prefetch.Add(set, &s.recordQueue)
	prefetch.AddSliceEnd(set, &s.unsynced)
	s.records.AddWorkingSet(set)
	s.sums.AddWorkingSet(set)
	s.Table.AddWorkingSet(set)
}
