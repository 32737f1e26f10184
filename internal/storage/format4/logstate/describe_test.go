package logstate

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
)

// describeVersions gives block 0 the versions at the positions 1 to count, each with its position as its checksum.
func describeVersions(t *testing.T, count int, getOutcome func(position int) recovery.Outcome, actual, stored checksum.Sum) []recovery.Version {
	state := newReplayingState(t)
	for position := 1; position <= count; position++ {
		write := writelog.Entry{Position: writelog.Position(position), Blocks: getBlock(0), Sums: []checksum.Sum{checksum.Sum(position)}}
		state.versions.add(&write, getOutcome(position))
	}
	copies := []recovery.Copy{{Actual: actual}}
	state.Describe(getBlock(0), []checksum.Sum{stored}, copies)
	require.True(t, slices.IsSortedFunc(copies[0].Versions, func(a, b recovery.Version) int { return cmp.Compare(a.Position, b.Position) }))
	return copies[0].Versions
}

func TestHotBlockKeepsOldVersionsThatDecideNeeds(t *testing.T) {
	const actualPosition, storedPosition, appliedPosition, count = 2, 4, 6, 3 * maxVersionCount
	versions := describeVersions(t, count, func(position int) recovery.Outcome {
		if position == appliedPosition {
			return recovery.Applied
		}
		return recovery.Uncertain
	}, actualPosition, storedPosition)
	require.Len(t, versions, maxVersionCount+3)
	for index, expected := range []writelog.Position{actualPosition, storedPosition, appliedPosition, count - maxVersionCount + 1} {
		require.Equal(t, expected, versions[index].Position)
	}
}

func TestVersionsOfHotBlockAreBounded(t *testing.T) {
	versions := describeVersions(t, 3*maxVersionCount, func(int) recovery.Outcome { return recovery.Applied }, 0, 0)
	require.Len(t, versions, 2*maxVersionCount)
}
