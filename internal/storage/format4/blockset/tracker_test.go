package blockset

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
)

const every = AwaitingMerge | Rejected

func findBlock(tracker *Tracker, index int64) Kinds {
	return tracker.Find(rangeset.Range{First: index, Count: 1})
}

func TestSetsAreIndependent(t *testing.T) {
	var tracker Tracker
	tracker.Add(Dirty|Unresolved, rangeset.Between(0, 10))
	tracker.Add(Rejected, rangeset.Between(8, 12))
	tracker.Remove(Unresolved, rangeset.Between(0, 5))
	var kept rangeset.Set
	kept.Add(rangeset.Between(0, 9))
	tracker.Retain(Dirty, &kept)

	for index, expected := range map[int64]Kinds{4: Dirty, 5: Dirty | Unresolved, 9: Unresolved | Rejected, 11: Rejected, 12: 0} {
		require.Equal(t, expected, findBlock(&tracker, index), "block %d", index)
	}
	require.Equal(t, Dirty|Unresolved, tracker.Find(rangeset.Between(4, 6)))
	require.EqualValues(t, 10, tracker.Collect(AwaitingMerge).Count())
}

func TestComparedBlockStaysUntilCheckpointIsFinished(t *testing.T) {
	var tracker Tracker
	tracker.Add(every, rangeset.Between(0, 3))
	tracker.MarkCompared(rangeset.Between(0, 1))
	require.Nil(t, tracker.FinishCheckpoint(9), "that checkpoint began before the comparison")
	tracker.BeginCheckpoint(10)
	tracker.MarkCompared(rangeset.Between(1, 2))
	tracker.BeginCheckpoint(11)
	require.Nil(t, tracker.FinishCheckpoint(9))
	require.Equal(t, every, findBlock(&tracker, 0))

	require.EqualValues(t, 1, tracker.FinishCheckpoint(10).Count())
	require.Equal(t, Rejected, findBlock(&tracker, 0), "a comparison does not end a rejection")
	require.Equal(t, every, findBlock(&tracker, 1), "it was compared after the checkpoint began")
	require.True(t, tracker.HasCompared())

	tracker.BeginCheckpoint(12)
	tracker.FinishCheckpoint(12)
	require.Equal(t, Rejected, findBlock(&tracker, 1))
	require.Equal(t, every, findBlock(&tracker, 2))
	require.False(t, tracker.HasCompared())
}

func TestLaterEventVoidsComparison(t *testing.T) {
	blocks := rangeset.Between(0, 1)
	for name, void := range map[string]func(*Tracker){
		"failed write":   func(tracker *Tracker) { tracker.Add(Dirty, blocks) },
		"new connection": (*Tracker).DiscardCompared,
	} {
		for _, hasCheckpointBegun := range []bool{false, true} {
			var tracker Tracker
			tracker.Add(Dirty, blocks)
			if tracker.MarkCompared(blocks); hasCheckpointBegun {
				tracker.BeginCheckpoint(1)
			}
			void(&tracker)
			tracker.BeginCheckpoint(2)
			tracker.FinishCheckpoint(2)
			require.Equal(t, Dirty, tracker.Find(blocks), name)
		}
	}
}

func TestDefectEndsWithLastUnresolvedBlock(t *testing.T) {
	var tracker Tracker
	tracker.Add(Outdated, rangeset.Between(0, 2))
	tracker.Remove(Unresolved, rangeset.Between(0, 1))
	require.Zero(t, findBlock(&tracker, 0))
	require.Equal(t, Unresolved|Outdated, findBlock(&tracker, 1))

	tracker.Remove(Unresolved, rangeset.Between(1, 2))
	require.Zero(t, tracker.GetDefects())
	tracker.Add(Unresolved, rangeset.Between(0, 2))
	require.Equal(t, Unresolved, findBlock(&tracker, 1))
}

func TestDecodeRestoresEncodedSets(t *testing.T) {
	var original, decoded Tracker
	kinds := []Kinds{Dirty, Unresolved | Restored, Accepted, Rejected}
	for index, kind := range kinds {
		original.Add(kind, rangeset.Range{First: int64(index) << 28, Count: 1})
	}
	encoded := original.Encode()
	require.NoError(t, decoded.Decode(encoded))
	for index, kind := range kinds {
		require.Equal(t, kind, findBlock(&decoded, int64(index)<<28))
	}
	require.ErrorContains(t, decoded.Decode(encoded[1:]), "block sets, expected")
	encoded[2] = encoded[2][:5]
	require.Error(t, decoded.Decode(encoded))
}

func TestDecodeConvertsSetsOfFormat2(t *testing.T) {
	var encoded [][]byte
	for index := range int64(format2SetCount) {
		var set rangeset.Set
		set.Add(rangeset.Range{First: index, Count: 1})
		encoded = append(encoded, set.Encode())
	}
	var tracker Tracker
	require.NoError(t, tracker.Decode(encoded))
	for index, expected := range []Kinds{Dirty, Dirty, Unresolved | Defects, Unresolved | Defects, Unresolved | Defects, Accepted, Rejected} {
		require.Equal(t, expected, findBlock(&tracker, int64(index)), "block %d", index)
	}
}
