package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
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

// Block 1 has a legacy checksum, block 2 the unconfirmed checksum of zeros, and block 3 a current one.
func TestChecksumOfAnEarlierFormatProvesNoContentOfThePeer(t *testing.T) {
	f := newFixture(t)
	content := append(makeContent(1, 1), make([]byte, 2*block.Size)...)
	f.replica.state.Table.Set(1, []checksum.Sum{checksum.ComputeLegacy(content[:block.Size])})
	f.replica.state.LegacySums.Add(rangeset.Range{First: 1, Count: 3})
	f.replica.state.UnconfirmedSums.Add(getBlock(2))
	var indexes []int64
	f.requireSuccess(func(t *task.Task) error {
		indexes = f.replica.FindMismatches(t, rangeset.Range{First: 1, Count: 3}, content)
		return nil
	})
	require.Equal(t, []int64{1, 2}, indexes)
}
