package imagecheck

import (
	"errors"
	"slices"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
)

// This file finds the result of a sync whose process died before it could log that result.

var errMissingWrite = errors.New("the image lacks a completed write")

// HoldsUnsynced reports whether the media hold every completed write whose sync has no recorded result.
func HoldsUnsynced(t *task.Task, s *Source) bool {
	return task.ForEach(t, s.State.ListUnsyncedWrites(s.Blocks), readParallelism, s.checkContent) == nil
}

// checkContent returns an error unless the image holds write, or a later one that never completed.
func (s *Source) checkContent(t *task.Task, write writelog.Entry) error {
	for first := write.Blocks.First; first < write.Blocks.End(); {
		chunk := rangeset.Range{First: first, Count: writelog.MaxSumCount}.Intersect(write.Blocks)
		if len(write.Sums) == 0 {
			allocated, err := s.MapImage(t, rangeset.Between(first, write.Blocks.End()))
			if err != nil || len(allocated.Ranges) == 0 {
				return err
			}
			chunk = rangeset.Range{First: allocated.Ranges[0].First, Count: writelog.MaxSumCount}.Intersect(allocated.Ranges[0])
		}
		for index, found := range s.examineBlocks(t, chunk) {
			isLater := func(v recovery.Version) bool { return v.Position > write.Position && v.Sum == found.Actual }
			blockIndex := chunk.First + int64(index)
			// A read error or damage is no proof of a loss. The image is unchecked, so its check reports them.
			if found.IsUnreadable || found.Matches(write.GetSum(blockIndex)) || slices.ContainsFunc(found.Versions, isLater) {
				continue
			}
			if s.mayBeEarlierContent(blockIndex, found) {
				return errMissingWrite
			}
		}
		first = chunk.End()
	}
	return nil
}

// mayBeEarlierContent reports that a block which lacks its last completed write may hold what a failed sync leaves: the
// flushed version, which the table still has during a replay, or a later one. Only an interrupted write explains any other content.
func (s *Source) mayBeEarlierContent(index int64, found recovery.Copy) bool {
	return found.Stored == found.Actual || found.Stored == checksum.Unknown || found.Sets.Has(blockset.Unresolved) ||
		slices.ContainsFunc(found.Versions, func(v recovery.Version) bool { return v.Outcome != recovery.Applied }) ||
		s.State.HasUnsyncedWrite(index, &found)
}
