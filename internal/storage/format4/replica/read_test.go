package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
)

func TestReadChecksEveryBlock(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1, 2, 3)
	f.disk.DamageBlock(testPaths.Image, 3)
	f.disk.MarkUnreadable(testPaths.Image, 5)
	f.disk.DamageBlock(testPaths.Image, testBlockCount-2)
	f.requireSuccess(func(t *task.Task) error { return f.replica.Resize(t, 2*testBlockCount*block.Size, false) })
	for blocks, expected := range map[rangeset.Range]ReadResult{
		{First: 0, Count: 3}:                  ReadMatches,
		{First: 0, Count: 4}:                  ReadFailed,
		{First: 4, Count: 2}:                  ReadFailed,
		{First: testBlockCount - 1, Count: 2}: ReadFailed,
		{First: testBlockCount - 2, Count: 3}: ReadFailed,
	} {
		require.Equal(t, expected, f.read(blocks), "blocks %+v", blocks)
	}
}

// An adopted volume has blocks that never had a checksum, which must not excuse those that have lost theirs.
func TestLostChecksumFailsReadOfAdoptedVolume(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.cacheSize = 0
	f.startProcess()
	f.requireSuccess(func(t *task.Task) error { return f.replica.Create(t, testBlockCount*block.Size, Unverified, 0) })
	f.writeDurably(1)
	f.RunFor(time.Second)
	f.requireSuccess(f.replica.StoreSnapshot)
	f.host.Process().Crash()
	damageBoth(checksumsSuffix, f.disk.ZeroFile)
	for index := range int64(3) {
		f.restart()
		require.Equal(t, ReadFailed, f.read(getBlock(1)))
		require.True(t, f.examine(1).Sets.Has(blockset.LostSum))
		require.False(t, f.examine(logstate.RegionBlocks).Sets.Has(blockset.LostSum))
		if index > 0 {
			f.writeDurably(2) // The page is stored again.
			f.RunFor(time.Second)
		}
		f.requireSuccess(f.replica.StoreSnapshot)
	}
}

func (f *fixture) read(blocks rangeset.Range) (result ReadResult) {
	f.requireSuccess(func(t *task.Task) error {
		return t.AwaitError(func(done func(error)) {
			var read Read
			read.Bind(f.replica, func(found ReadResult) {
				result = found
				done(nil)
			})
			read.Start(blocks, make([]byte, blocks.Count*block.Size))
		})
	})
	return result
}
