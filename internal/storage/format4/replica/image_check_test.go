package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/test/simulation/world"
)

func TestImageIsUncheckedUnlessCleanStopProvesIt(t *testing.T) {
	stopCleanly := func(f *fixture) { f.requireSuccess(f.replica.StoreCheckedSnapshot) }
	for name, test := range map[string]struct {
		stop        func(f *fixture, backup world.DiskSnapshot)
		isUnchecked bool
	}{
		"clean stop": {func(f *fixture, _ world.DiskSnapshot) { stopCleanly(f) }, false},
		"crash":      {func(*fixture, world.DiskSnapshot) {}, true},
		"restore after a clean stop": {func(f *fixture, backup world.DiskSnapshot) {
			stopCleanly(f)
			f.disk.RestoreFile(backup, testPaths.Image)
		}, true},
		"later position without a change of the image": {func(f *fixture, _ world.DiskSnapshot) {
			stopCleanly(f)
			f.restart()
			f.connect()
		}, true},
		"path that led to another file at the stop": {func(f *fixture, _ world.DiskSnapshot) {
			f.disk.TruncateFile("/other", testBlockCount*block.Size)
			f.disk.ExchangeFiles("/other", testPaths.Image)
			stopCleanly(f)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, backup, _ := newFixtureWithBackup(t)
			test.stop(f, backup)
			f.reboot()
			require.Equal(t, test.isUnchecked, f.replica.ImageCheck.IsUncheckedAtOpen())
		})
	}
}

func TestNewestWritesSurviveRestart(t *testing.T) {
	f := newFixture(t)
	for index := range int64(logstate.NewestWriteCount + 8) {
		f.writeDurably(index)
	}
	f.restart()
	newest := f.replica.ListNewestWrites()
	require.Len(t, newest, logstate.NewestWriteCount)
	require.EqualValues(t, logstate.NewestWriteCount+7, newest[0])
	require.EqualValues(t, 8, newest[logstate.NewestWriteCount-1])
}

func TestMismatchIsAnnouncedOnceUntilBlockIsGood(t *testing.T) {
	f, _, _ := newFixtureWithBackup(t)
	var callCount int
	f.replica.ImageCheck.OnMismatch = func(rangeset.Range) { callCount++ }
	content := f.disk.GetCurrentBlock(testPaths.Image, 2)
	for round := range 2 {
		f.disk.DamageBlock(testPaths.Image, 2)
		f.examine(2)
		f.examine(2)
		f.disk.SetBlock(testPaths.Image, 2, content)
		f.examine(2)
		require.Equal(t, round+1, callCount)
	}
}

func TestUnreadableImageAfterKillDuringLargeSyncLetsReplicaStart(t *testing.T) {
	const writeCount, writeBlockCount = 900, 32
	f := newFixture(t)
	f.requireSuccess(func(t *task.Task) error {
		for index := range int64(writeCount) {
			if err := f.applyWrite(t, rangeset.Range{First: index * writeBlockCount, Count: writeBlockCount}, 1, 0); err != nil {
				return err
			}
		}
		return nil
	})
	f.runUntilOp(testPaths.Image, store.Sync, f.applyFlush)
	f.load(0)
	require.True(t, f.replica.state.HasStartedSync())
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, ReadErrorRate: 1}
	f.recover()
	require.True(t, f.replica.ImageCheck.IsUncheckedAtOpen())
}
