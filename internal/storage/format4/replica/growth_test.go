package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

// growVolume adds four blocks, and returns the index of the first.
func (f *fixture) growVolume(erase bool) (firstAdded int64) {
	firstAdded = f.replica.GetBlocks().Count
	f.requireSuccess(func(t *task.Task) error { return f.replica.Resize(t, (firstAdded+4)*block.Size, erase) })
	return firstAdded
}

func (f *fixture) markRestored() {
	f.requireSuccess(func(t *task.Task) error { return f.replica.MarkAll(t, blockset.Restored) })
}

func TestGrownBlockIsUninitializedUntilItsFirstWrite(t *testing.T) {
	f := newFixture(t)
	first := f.growVolume(false)
	f.writeDurably(first)
	for range 3 {
		require.False(t, f.examine(first-1).IsUninitialized)
		require.False(t, f.examine(first).IsUninitialized)
		require.True(t, f.examine(first+1).IsUninitialized)
		f.reboot()
		f.growVolume(false) // The fixture loads the initial size, so this only restores the block count.
		f.requireSuccess(f.replica.StoreSnapshot)
	}
}

func TestFailedSyncLeavesGrownBlockInitialized(t *testing.T) {
	f := newFixture(t)
	first := f.growVolume(false)
	f.write(0, first)
	f.replica.append(&writelog.Entry{Kind: writelog.SyncFailed})
	f.requireSuccess(f.replica.commit)
	require.False(t, f.examine(first).IsUninitialized)
	f.reboot()
	f.growVolume(false)
	require.False(t, f.examine(first).IsUninitialized)
}

func TestGrownBlockThatMayHoldWritesIsInitialized(t *testing.T) {
	for name, grow := range map[string]func(*fixture) int64{
		"sparse":                     func(f *fixture) int64 { return f.growVolume(true) },
		"restored before the growth": func(f *fixture) int64 { f.markRestored(); return f.growVolume(false) },
		"restored after the growth":  func(f *fixture) int64 { defer f.markRestored(); return f.growVolume(false) },
		"file is already extended": func(f *fixture) int64 {
			extend := store.Op{Kind: store.Extend, Length: (f.replica.GetBlocks().Count + 4) * block.Size}
			f.requireSuccess(func(t *task.Task) error { return f.replica.runOnImage(t, &extend) })
			return f.growVolume(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			require.False(t, f.examine(grow(f)).IsUninitialized)
		})
	}
}
