package blockset

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/rangeset"
)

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

func TestDecodeRestoresEncodedSets(t *testing.T) {
	var original, decoded Tracker
	for index := range int64(kindCount) {
		original.Add(1<<index, rangeset.Range{First: index << 28, Count: 1})
	}
	encoded := original.Encode()
	require.NoError(t, decoded.Decode(encoded))
	for index := range int64(kindCount) {
		require.Equal(t, Kinds(1<<index), findBlock(&decoded, index<<28))
	}
	require.ErrorContains(t, decoded.Decode(encoded[1:]), "block sets, expected")
	encoded[2] = encoded[2][:5]
	require.Error(t, decoded.Decode(encoded))
}
