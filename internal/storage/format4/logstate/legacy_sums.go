package logstate

import (
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
)

// This file interprets and converts the checksums that an earlier format has stored.

// MatchesLegacySum reports that sum, which the table or the log has for the block at index, is the legacy checksum of content.
// That proves nothing about a rejected block, which may hold an earlier version with the same legacy checksum.
func (s *State) MatchesLegacySum(index int64, sum checksum.Sum, content []byte) bool {
	return s.LegacySums.Contains(index) && !s.Sets.Overlaps(blockset.Rejected, rangeset.Range{First: index, Count: 1}) && sum == checksum.ComputeLegacy(content)
}

// RejectBlocks adds blocks to Rejected. No entry records that.
func (s *State) RejectBlocks(blocks rangeset.Range) {
	s.recordRejectedWrites(blocks)
	s.Sets.Add(blockset.Rejected, blocks)
}

// recordRejectedWrites precedes a sole node's rejection of blocks, and adds those that it has written to RejectedWrites.
func (s *State) recordRejectedWrites(blocks rangeset.Range) {
	for run := range s.LegacySums.Runs(blocks) {
		for index := run.First; index < run.End(); index++ {
			single := rangeset.Range{First: index, Count: 1}
			if kinds := s.Sets.Find(single); kinds.Has(blockset.Dirty) && !kinds.Has(blockset.Rejected) {
				s.RejectedWrites.Add(single)
			}
		}
	}
}

// describeLegacySums completes Describe for the block at index.
func (s *State) describeLegacySums(index int64, found *recovery.Copy) {
	if s.UnconfirmedSums.Contains(index) && !found.HasUnreadableSum {
		found.HasUnconfirmedSum, found.UnconfirmedSum = found.Stored != checksum.Unknown, found.Stored
		found.Stored = checksum.Unknown
		found.Sets &^= blockset.LostSum // Format 1 had no mirror, so its crash may have torn the page.
	}
	if found.MayHaveLegacySums {
		found.HasRejectedWrite = s.RejectedWrites.Contains(index)
		found.TranslateOwnLegacySum()
	}
}

// ConvertSums follows Describe, while no write can change blocks. It replaces the table's legacy checksum of each copy that
// matches it and has no history, and removes the blocks without any legacy checksum from LegacySums. Only the records up to
// lastLegacyPosition can have one, and the previous checksums of the blocks for which hasPayload is true.
// No entry records the change, since a block in LegacySums matches by either function.
func (s *State) ConvertSums(blocks rangeset.Range, copies []recovery.Copy, lastLegacyPosition writelog.Position, hasPayload func(rangeset.Range) bool) (hasChanged bool) {
	if !s.LegacySums.Overlaps(blocks) {
		return false
	}
	var recorded rangeset.Set
	for _, r := range s.records.Items() {
		if r.position > lastLegacyPosition {
			break
		}
		recorded.Add(r.getBlocks().Intersect(blocks))
	}
	for offset := range copies {
		found, index := &copies[offset], blocks.First+int64(offset)
		if !found.MayHaveLegacySums || found.IsUnreadable || found.Stored != found.Actual || len(found.Versions) > 0 || recorded.Contains(index) {
			continue
		}
		if found.IsStoredLegacy {
			if found.Sets&^blockset.AwaitingMerge != 0 || s.Table.IsCongested() {
				continue // A comparison with the peer stores the new checksum, with an entry.
			}
			s.Table.Set(index, []checksum.Sum{found.Actual})
			found.IsStoredLegacy = false
		}
		if single := (rangeset.Range{First: index, Count: 1}); !hasPayload(single) {
			s.LegacySums.Remove(single)
		}
		hasChanged = true
	}
	return hasChanged
}

// confirmSums follows a change of the table's checksums of blocks.
func (s *State) confirmSums(blocks rangeset.Range) {
	if !s.UnconfirmedSums.IsEmpty() {
		s.UnconfirmedSums.Remove(blocks)
	}
}
