package verify

import (
	"encoding/json"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
)

// checkSliceBlocks is the unit of an image check's progress, and so bounds what an interruption repeats.
const checkSliceBlocks = 256 << 20 / block.Size

// imageState is the progress of the check of one unchecked image.
type imageState struct {
	// Round changes whenever the whole image becomes unchecked, which voids the steps that are running.
	Round uint64 `json:"round"`
	// Slices holds the indexes of the slices that have yet to be read.
	Slices sliceSet `json:"slices"`
	// NewestWrites holds block indexes, newest first.
	NewestWrites           []int64 `json:"newest_writes"`
	HasCheckedNewestWrites bool    `json:"has_checked_newest_writes"`
	// HasMismatch means that the image has lacked the content of a block in this round.
	HasMismatch bool `json:"has_mismatch"`
	// IsMismatchIsolated means that this was a single block of an image that was not suspect. The read that has found it repairs it.
	IsMismatchIsolated bool `json:"is_mismatch_isolated"`
	// repeatedSlices holds the slices of the round that must follow this one, or none. Only the image's node uses it.
	repeatedSlices rangeset.Range
}

// sliceSet is a set that JSON can carry.
type sliceSet struct{ *rangeset.Set }

func (s sliceSet) MarshalJSON() ([]byte, error) { return json.Marshal(s.Encode()) }

func (s *sliceSet) UnmarshalJSON(text []byte) (err error) {
	var encoded []byte
	if err = json.Unmarshal(text, &encoded); err == nil {
		s.Set, err = rangeset.Decode(encoded)
	}
	return err
}

// findSlices returns the indexes of the slices that blocks touch.
func findSlices(blocks rangeset.Range) rangeset.Range {
	return rangeset.Between(blocks.First/checkSliceBlocks, (blocks.End()+checkSliceBlocks-1)/checkSliceBlocks)
}

// isSuspect reports that the image probably lacks further writes, or that nothing shows yet that it holds the newest ones.
func (s *imageState) isSuspect() bool {
	return s != nil && !s.IsMismatchIsolated && (s.HasMismatch || !s.HasCheckedNewestWrites)
}

// getPriority is highest for the image whose next step is the most urgent, and 0 for a checked one.
func (s *imageState) getPriority() int {
	switch {
	case s == nil:
		return 0
	case !s.HasCheckedNewestWrites:
		return 3
	case s.HasMismatch:
		return 2
	}
	return 1
}

// chooseSlices returns up to maxCount slices: none for the newest writes, then those around them, and then the lowest.
func (s *imageState) chooseSlices(maxCount int64) rangeset.Range {
	if !s.HasCheckedNewestWrites {
		return rangeset.Range{}
	}
	isUnchecked := func(index int64) bool { return s.Slices.Contains(index / checkSliceBlocks) }
	if position := slices.IndexFunc(s.NewestWrites, isUnchecked); position >= 0 {
		return rangeset.Range{First: s.NewestWrites[position] / checkSliceBlocks, Count: 1}
	}
	return s.Slices.FindRun(0, maxCount)
}

// countUncheckedBlocks returns the part of volume that has yet to be read.
func (s *imageState) countUncheckedBlocks(volume Volume) (count int64) {
	blocks := rangeset.Range{Count: volume.BlockCount}
	for run := range s.Slices.Runs(findSlices(blocks)) {
		count += rangeset.Between(run.First*checkSliceBlocks, run.End()*checkSliceBlocks).Intersect(blocks).Count
	}
	return count
}
