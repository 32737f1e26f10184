package statefile

import (
	"errors"

	"twindisk/internal/logstate"
	"twindisk/internal/rangeset"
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
}

// CaptureLegacySums copies the sets LegacySums and UnconfirmedSums from state.
func (s *Snapshot) CaptureLegacySums(state *logstate.State) {
	s.LegacySums, s.UnconfirmedSums = encodeOptionalSet(&state.LegacySums), encodeOptionalSet(&state.UnconfirmedSums)
}

// LoadLegacySums is the inverse of CaptureLegacySums.
func (s *Snapshot) LoadLegacySums(state *logstate.State) error {
	return errors.Join(decodeOptionalSet(s.LegacySums, &state.LegacySums), decodeOptionalSet(s.UnconfirmedSums, &state.UnconfirmedSums))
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
