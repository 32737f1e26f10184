package logstate

import (
	"slices"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
)

// This file answers questions about the records and versions. Nothing in it changes the state.

// maxVersionCount bounds the versions of a hot block that Examine returns beside those that explain its content or checksum.
const maxVersionCount = 128

// Describe completes copies, which have the Actual checksums of blocks, with the table's checksums in stored, the block sets and the versions.
func (s *State) Describe(blocks rangeset.Range, stored []checksum.Sum, copies []recovery.Copy) {
	versions, kinds := s.versions.find(blocks), s.Sets.Find(blocks)
	for offset := range copies {
		found, index := &copies[offset], blocks.First+int64(offset)
		if kinds != 0 {
			found.Sets = s.Sets.Find(rangeset.Range{First: index, Count: 1})
		}
		found.Stored, found.MayHaveLegacySums = stored[offset], s.LegacySums.Contains(index)
		// The table's files may have writes that followed the snapshot of the set.
		found.IsUninitialized = found.Stored == checksum.Unknown && s.Uninitialized.Contains(index)
		if found.Sets == blockset.Unresolved && found.Actual != found.Stored && s.OverlapsUnsynced(rangeset.Range{First: index, Count: 1}) {
			found.Sets = 0 // A completed write has replaced any unlisted one.
		}
		if found.Sets.Has(blockset.Accepted) && s.HasOnlyAssumed {
			found.Sets |= blockset.Assumed
		}
		if found.Stored == checksum.Lost && !faultpoint.IsActive("serve-without-lost-checksum") {
			found.Sets |= blockset.LostSum
		}
		if found.Stored == checksum.Lost {
			found.Stored = checksum.Unknown
		}
		for _, write := range slices.Backward(versions) {
			if !write.Blocks.Contains(index) {
				continue
			}
			version := recovery.Version{Position: write.Position, Sum: write.GetSum(index), Outcome: recovery.Outcome(write.Flags)}
			isRelevant := version.Outcome == recovery.Applied || found.Matches(version.Sum) || version.Sum == found.Stored
			if len(found.Versions) < maxVersionCount || isRelevant && len(found.Versions) < 2*maxVersionCount {
				found.Versions = append(found.Versions, version)
			}
		}
		slices.Reverse(found.Versions)
		s.describeLegacySums(index, found)
	}
}

// CountRecords returns the number of writes that no checkpoint has covered.
func (s *State) CountRecords() int { return s.records.Len() }

// CollectRecords returns the blocks of the writes that no checkpoint has covered.
func (s *State) CollectRecords() *rangeset.Set {
	var blocks rangeset.Set
	for _, r := range s.records.Items() {
		blocks.Add(r.getBlocks())
	}
	return &blocks
}

// HasRecord reports that a write since the last checkpoint gives the block at index the content of found.
func (s *State) HasRecord(index int64, found *recovery.Copy) bool {
	return slices.ContainsFunc(s.records.Items(), func(r record) bool { return s.hasSum(&r, index, found) })
}

func (s *State) hasSum(r *record, index int64, found *recovery.Copy) bool {
	write := s.getEntry(r)
	return write.Blocks.Contains(index) && found.Matches(write.GetSum(index))
}

// FindInFlight returns the blocks of the write at position if the log has its record but not its end, and otherwise none.
func (s *State) FindInFlight(position writelog.Position) rangeset.Range {
	r := s.findRecord(position)
	if r.state != inFlight {
		return rangeset.Range{}
	}
	return r.getBlocks()
}

// CollectUncertainBlocks returns the blocks of the write at position that overlap bounds, if a power loss has erased its end and no later write has replaced them.
func (s *State) CollectUncertainBlocks(position writelog.Position, bounds rangeset.Range) *rangeset.Set {
	return s.versions.collect(bounds, func(version writelog.Entry) bool {
		return version.Position == position && recovery.Outcome(version.Flags) == recovery.Uncertain
	})
}

// HasStartedSync reports that the log has the start of a sync, but not its result.
func (s *State) HasStartedSync() bool { return s.hasStartedSync }

// HasUnsyncedRecords reports a completed write whose sync has no recorded result.
func (s *State) HasUnsyncedRecords() bool { return len(s.unsynced)+len(s.syncing) > 0 }

// OverlapsUnsynced reports a completed write to blocks whose sync has no recorded result.
func (s *State) OverlapsUnsynced(blocks rangeset.Range) bool {
	overlaps := func(position writelog.Position) bool { return s.findRecord(position).getBlocks().Overlaps(blocks) }
	return slices.ContainsFunc(s.unsynced, overlaps) || slices.ContainsFunc(s.syncing, overlaps)
}

// HasUnsyncedWrite is HasRecord for the completed writes whose sync has no recorded result.
func (s *State) HasUnsyncedWrite(index int64, found *recovery.Copy) bool {
	hasSum := func(position writelog.Position) bool { return s.hasSum(s.findRecord(position), index, found) }
	return slices.ContainsFunc(s.unsynced, hasSum) || slices.ContainsFunc(s.syncing, hasSum)
}

// ListUnsyncedWrites returns the parts within bounds of the unsynced writes that no later one has overwritten.
func (s *State) ListUnsyncedWrites(bounds rangeset.Range) (parts []writelog.Entry) {
	var overwritten rangeset.Set
	for _, position := range slices.Backward(slices.Concat(s.syncing, s.unsynced)) {
		write := s.getEntry(s.findRecord(position))
		var remaining rangeset.Set
		remaining.Add(write.Blocks)
		remaining.RemoveSet(&overwritten)
		for run := range remaining.Runs(write.Blocks.Intersect(bounds)) {
			if write.Flags&writelog.ChecksumsOnly == 0 {
				parts = appendPart(parts, write, run)
			}
		}
		overwritten.Add(write.Blocks)
	}
	return parts
}

// ListNewestWrites returns the first blocks of the latest writes within bounds, newest first.
func (s *State) ListNewestWrites(bounds rangeset.Range) (indexes []int64) {
	for age := range writelog.Position(NewestWriteCount) {
		index := int64(s.NewestWrites[(s.Position-age)%NewestWriteCount]) - 1
		if bounds.Contains(index) && !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// OverlapsVersions reports that a write to blocks awaits a comparison.
func (s *State) OverlapsVersions(blocks rangeset.Range) bool {
	return s.versions.blocks.Overlaps(blocks)
}

// CollectVersions returns the blocks of the writes that await a comparison.
func (s *State) CollectVersions() *rangeset.Set {
	var blocks rangeset.Set
	blocks.AddSet(&s.versions.blocks)
	return &blocks
}

// CollectInterrupted returns the blocks of the versions that overlap bounds, and that the image may hold only in part.
func (s *State) CollectInterrupted(bounds rangeset.Range) *rangeset.Set {
	return s.versions.collect(bounds, func(version writelog.Entry) bool { return recovery.Outcome(version.Flags) != recovery.Applied })
}

// CollectVersionsWithData returns the blocks of the versions that overlap bounds, and are no zeroing.
func (s *State) CollectVersionsWithData(bounds rangeset.Range) *rangeset.Set {
	return s.versions.collect(bounds, func(version writelog.Entry) bool { return len(version.Sums) > 0 })
}
