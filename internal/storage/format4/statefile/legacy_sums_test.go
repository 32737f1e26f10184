package statefile

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
)

func TestDirtyRejectedBlockOfEarlierFormatMayHaveWrite(t *testing.T) {
	var sets blockset.Tracker
	sets.Add(blockset.Dirty, rangeset.Between(1, 3))
	sets.Add(blockset.Rejected, rangeset.Between(2, 4))
	snapshot := Snapshot{BlockCount: 256, Sets: sets.Encode()}
	snapshot.markLegacySums()
	var state logstate.State
	require.NoError(t, snapshot.LoadLegacySums(&state))
	require.Equal(t, []rangeset.Range{{First: 2, Count: 1}}, slices.Collect(state.RejectedWrites.Runs(logstate.MaxBlocks)))
}
