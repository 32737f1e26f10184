package statefile

import (
	"errors"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
)

// This file stores which blocks still have the checksums of an earlier format.

// lastLegacySumVersion is the last format whose checksums are those of checksum.ComputeLegacy.
const lastLegacySumVersion = 3

// markLegacySums also leaves the image unchecked, because its check converts the checksums. The same formats could leave unlisted writes.
func (s *Snapshot) markLegacySums() {
	var blocks rangeset.Set
	blocks.Add(rangeset.Range{Count: s.BlockCount}.Intersect(logstate.MaxBlocks))
	s.LegacySums, s.ChangeToken = encodeOptionalSet(&blocks), ""
	s.MayHaveUnlistedWrites = true
	var sets blockset.Tracker
	if sets.Decode(s.Sets) == nil { // The replica reports the error when it loads the sets.
		// Those formats do not store whether a write has preceded a rejection.
		rejectedWrites := sets.Collect(blockset.Rejected)
		rejectedWrites.RetainSet(sets.Collect(blockset.Dirty))
		s.RejectedWrites = encodeOptionalSet(rejectedWrites)
	}
}

// CaptureLegacySums copies the sets LegacySums, UnconfirmedSums and RejectedWrites from state.
func (s *Snapshot) CaptureLegacySums(state *logstate.State) {
	s.LegacySums, s.UnconfirmedSums = encodeOptionalSet(&state.LegacySums), encodeOptionalSet(&state.UnconfirmedSums)
	s.RejectedWrites = encodeOptionalSet(&state.RejectedWrites)
}

// LoadLegacySums is the inverse of CaptureLegacySums.
func (s *Snapshot) LoadLegacySums(state *logstate.State) error {
	return errors.Join(decodeOptionalSet(s.LegacySums, &state.LegacySums), decodeOptionalSet(s.UnconfirmedSums, &state.UnconfirmedSums),
		decodeOptionalSet(s.RejectedWrites, &state.RejectedWrites))
}

func encodeOptionalSet(set *rangeset.Set) []byte {
	if set.IsEmpty() {
		return nil
	}
	return set.Encode()
}

func decodeOptionalSet(encoded []byte, set *rangeset.Set) error {
	if len(encoded) == 0 {
		return nil
	}
	return set.UnmarshalBinary(encoded)
}
