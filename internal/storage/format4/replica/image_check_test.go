package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/imagecheck"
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

func TestComparisonReadsEveryBlock(t *testing.T) {
	const farIndex = 3 * logstate.RegionBlocks
	for name, test := range map[string]struct {
		change   func(disk *world.Disk)
		expected imagecheck.Match
	}{
		"copy":             {func(*world.Disk) {}, imagecheck.Matches},
		"blank":            {func(disk *world.Disk) { disk.ZeroFile(testPaths.Image) }, imagecheck.Stale},
		"data in a hole":   {func(disk *world.Disk) { disk.SetBlock(testPaths.Image, farIndex, []byte{1}) }, imagecheck.Differs},
		"unreadable block": {func(disk *world.Disk) { disk.MarkUnreadable(testPaths.Image, 2) }, imagecheck.Unproven},
	} {
		t.Run(name, func(t *testing.T) {
			f, _, _ := newFixtureWithBackup(t)
			test.change(f.disk)
			f.load(0)
			require.Equal(t, test.expected, f.compareImage())
		})
	}
	f := newFixture(t)
	f.load(0)
	require.Equal(t, imagecheck.Empty, f.compareImage())
}

func TestImageThatDiffersInManyWrittenBlocksIsNotStale(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(func(t *task.Task) (err error) {
		for first := int64(0); first <= imagecheck.MaxStaleCount && err == nil; first += writelog.MaxSumCount {
			err = f.applyWrite(t, rangeset.Range{First: first, Count: writelog.MaxSumCount}, 1, 0)
		}
		return err
	})
	f.requireSuccess(f.applyCheckpoint)
	f.disk.ZeroFile(testPaths.Image)
	f.load(0)
	require.Equal(t, imagecheck.Differs, f.compareImage())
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

func TestPayloadsDoNotMakeBlankImagePassForBackup(t *testing.T) {
	f := newSoleFixture(t)
	for index := range int64(8) {
		f.writeAlone(getBlock(index))
	}
	f.host.PowerOff()
	f.disk.ZeroFile(testPaths.Image)
	f.load(0)
	f.requireSuccess(func(running *task.Task) error {
		require.Equal(t, imagecheck.Differs, f.replica.CompareNewestWrites(running))
		return nil
	})
}
