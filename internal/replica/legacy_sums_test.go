package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
)

// The conversion has no entry, so it makes no block dirty, and only a snapshot makes it durable.
func TestConversionOfLegacySumSurvivesPowerLoss(t *testing.T) {
	f := newFixture(t)
	expected := f.writeDurably(1)
	f.requireSuccess(f.applyCheckpoint)
	f.replica.state.Table.Set(1, []checksum.Sum{checksum.ComputeLegacy(f.disk.GetCurrentBlock(testPaths.Image, 1))})
	f.replica.state.LegacySums.Add(getBlock(1))
	f.requireSuccess(f.replica.StoreSnapshot)
	for range 2 {
		f.reboot()
		require.Equal(t, ReadMatches, f.read(getBlock(1)))
		found := f.examine(1)
		require.True(t, found.MayHaveLegacySums && !found.IsStoredLegacy, "%+v", found)
		require.Equal(t, blockset.Unresolved, found.Sets)
	}
	f.requireSuccess(f.replica.StoreSnapshot)
	f.reboot()
	found := f.examine(1)
	require.False(t, found.MayHaveLegacySums)
	require.Equal(t, expected, found.Stored)
}
