package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/test/simulation/world"
)

type outcomes = map[checksum.Sum]recovery.Outcome

// runUntilOp starts body, and returns when an operation of kind has taken effect on a file, before the replica sees its result.
func (f *fixture) runUntilOp(pathSuffix string, kind store.Kind, body func(t *task.Task) error) {
	isApplied := false
	f.disk.OnApply = func(path string, op *store.Op) {
		isApplied = isApplied || op.Kind == kind && strings.HasSuffix(path, pathSuffix)
	}
	f.start(func(t *task.Task) { _ = body(t) })
	f.waitUntil(func() bool { return isApplied })
}

// interruptWrite returns when the image has new content at index, and returns its checksum.
func (f *fixture) interruptWrite(flags uint8, index int64) checksum.Sum {
	f.lastStamp++
	f.runUntilOp(testPaths.Image, store.Write, func(t *task.Task) error { return f.applyWrite(t, getBlock(index), f.lastStamp, flags) })
	return computeSum(f.lastStamp)
}

func (f *fixture) failImageSyncs() {
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, SyncErrorRate: 1}
}

func TestCrashKeepsChecksumsAndNamesWriteInFlight(t *testing.T) {
	f := newFixture(t)
	completed := f.write(0, 1, 2)
	interrupted := f.interruptWrite(0, 2)
	f.restart()
	require.Equal(t, completed, f.examine(1).Stored)
	require.Equal(t, completed, f.examine(2).Stored)
	require.Equal(t, outcomes{interrupted: recovery.Unacknowledged}, f.listOutcomes(2))
	require.Equal(t, Health{}, f.replica.GetHealth())
	require.EqualValues(t, 1, f.replica.CollectUncertain().Count())
}

func TestPowerLossLeavesOnlyWrittenRegionUnresolved(t *testing.T) {
	f := newFixture(t)
	old := f.writeDurably(1)
	f.RunFor(2 * burstWindow)
	f.requireSuccess(func(t *task.Task) error { return f.replica.StoreProgress(t, true) })
	f.requireSuccess(func(t *task.Task) error { return f.replica.StoreProgress(t, true) })
	f.interruptWrite(0, 3*logstate.RegionBlocks)
	f.reboot()
	require.True(t, f.findSets(3*logstate.RegionBlocks+1).Has(blockset.Unresolved))
	require.Zero(t, f.findSets(1), "its intent mark was cleared")
	require.Equal(t, old, f.examine(1).Stored)
	require.True(t, f.replica.GetHealth().HasLostWrites)
}

func TestPowerLossAfterDisconnectLeavesNothingUncertain(t *testing.T) {
	f := newFixture(t)
	sum := f.write(0, 1)
	f.requireSuccess(f.replica.Disconnect)
	f.reboot()
	require.Equal(t, Health{}, f.replica.GetHealth())
	require.True(t, f.replica.CollectUncertain().IsEmpty())
	require.Equal(t, sum, f.examine(1).Stored)
	require.True(t, f.replica.CollectDifferences().Contains(1), "no checkpoint has covered it")
}

func TestRecordIsDurableBeforeImageChanges(t *testing.T) {
	forEachSeed(t, func(f *fixture) {
		f.create()
		f.writeDurably(1)
		sum := f.write(0, 2)
		f.reboot()
		require.Equal(f.t, outcomes{sum: recovery.Uncertain}, f.listOutcomes(2))
	})
}

func TestFlushMakesItsResultDurable(t *testing.T) {
	f := newFixture(t)
	f.writeDurably(1)
	sum := f.write(0, 2)
	f.requireSuccess(f.applyFlush)
	f.reboot()
	require.Empty(t, f.listOutcomes(2))
	require.Equal(t, sum, f.examine(2).Stored)
	require.Equal(t, sum, f.examine(2).Actual)
}

func TestMirroredWritesAfterSoleOnesCommitNothing(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1)
	f.write(soleFlags, 1)
	f.requireSuccess(f.applyFlush)
	for range 100 {
		f.write(0, 1)
	}
	committed := f.replica.GetLogOffset()
	for range 100 {
		f.write(0, 1)
	}
	require.Equal(t, committed, f.replica.GetLogOffset())
}

func TestAbandonedWriteKeepsItsOutcomeAfterRestart(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(func(*task.Task) error {
		write := Write{Entry: writelog.Entry{Position: f.replica.GetPosition() + 1, Blocks: getBlock(1)}}
		f.replica.Record(&write)
		f.replica.Abandon(&write)
		return nil
	})
	f.restart()
	require.Equal(t, outcomes{checksum.Zero: recovery.Unacknowledged}, f.listOutcomes(1))
}

func TestFailedWriteIsIncomplete(t *testing.T) {
	f := newFixture(t)
	old := f.writeDurably(1)
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, WriteErrorRate: 1}
	require.ErrorIs(t, f.run(func(t *task.Task) error { return f.applyWrite(t, getBlock(1), 99, 0) }), unix.EIO)
	require.Equal(t, old, f.examine(1).Stored)
	require.Equal(t, outcomes{computeSum(99): recovery.Unacknowledged}, f.listOutcomes(1))
	require.False(t, f.replica.GetHealth().HasLostWrites)
}

func TestFailedSyncDropsUnsyncedWrites(t *testing.T) {
	f := newFixture(t)
	sum := f.write(0, 1)
	f.failImageSyncs()
	require.ErrorContains(t, f.run(f.applyFlush), "sync failed")
	f.disk.Faults = world.DiskFaults{}
	require.Error(t, f.run(f.applyFlush), "a later sync proves nothing")
	require.Error(t, f.run(f.replica.StoreSnapshot))
	for range 2 {
		require.Equal(t, outcomes{sum: recovery.Uncertain}, f.listOutcomes(1))
		require.Equal(t, checksum.Unknown, f.examine(1).Stored, "a replay must rebuild the same table")
		require.True(t, f.replica.GetHealth().HasLostWrites)
		f.restart()
	}
}

func TestWriteFailsIfSyncFailsMeanwhile(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1)
	f.failImageSyncs()
	// Only the write is slow.
	require.ErrorContains(t, f.run(func(t *task.Task) error {
		f.disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			if path != testPaths.Image || op.Kind != store.Write {
				return 0
			}
			f.replica.Post(func() { f.replica.SyncImage(func(error) {}) })
			return time.Second
		}
		return f.applyWrite(t, getBlock(2), 99, 0)
	}), "a sync failed while the write was in flight")
}

func TestCrashDuringSyncChecksTheImage(t *testing.T) {
	for name, isLost := range map[string]bool{"kept": false, "lost": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.write(0, 1)
			f.runUntilOp(testPaths.Image, store.Sync, f.applyFlush)
			if isLost {
				f.disk.SetBlock(testPaths.Image, 1, nil)
			}
			f.requireLossAfterCrash(isLost)
		})
	}
}

func TestUnreadableBlockIsNoProofOfLostWrite(t *testing.T) {
	f := newFixture(t)
	sum := f.write(0, 1)
	f.runUntilOp(testPaths.Image, store.Sync, f.applyFlush)
	f.disk.MarkUnreadable(testPaths.Image, 1)
	f.restart()
	require.Equal(t, recovery.Applied, f.listOutcomes(1)[sum])
	require.True(t, f.replica.ImageCheck.IsUncheckedAtOpen())
}

func TestDamageIsNoProofOfLostWrite(t *testing.T) {
	f := newFixture(t)
	sum := f.write(0, 1)
	f.runUntilOp(testPaths.Image, store.Sync, f.applyFlush)
	f.disk.DamageBlock(testPaths.Image, 1)
	f.requireLossAfterCrash(false)
	require.Equal(t, sum, f.examine(1).Stored)
	require.True(t, f.replica.CollectUncertain().IsEmpty())
}

func TestRestartSyncsKeptWritesBesideLostOne(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1, 2)
	f.start(func(t *task.Task) {
		f.disk.Faults.ExtraDelay = world.Delay{Min: time.Second, Max: time.Second}
		f.replica.SyncImage(func(error) {})
	})
	f.RunFor(time.Millisecond)
	f.disk.SetBlock(testPaths.Image, 1, nil)
	f.requireLossAfterCrash(true)
	require.Equal(t, makeContent(f.lastStamp, 1), f.disk.GetDurableBlock(testPaths.Image, 2))
}

// A sync that began with no write to cover can still fail, and drop one that completes meanwhile.
func TestCrashDuringEmptySyncChecksTheImage(t *testing.T) {
	f := newFixture(t)
	f.writeDurably(1)
	f.requireSuccess(func(t *task.Task) error {
		f.replica.syncer.hasUnsynced, f.disk.Faults.ExtraDelay = true, world.Delay{Min: time.Second, Max: time.Second}
		f.replica.SyncImage(func(error) {})
		f.disk.Faults = world.DiskFaults{}
		return f.applyWrite(t, getBlock(2), 99, 0)
	})
	f.disk.SetBlock(testPaths.Image, 2, nil)
	f.requireLossAfterCrash(true)
}

func (f *fixture) requireLossAfterCrash(isLost bool) {
	f.restart()
	require.Equal(f.t, isLost, f.replica.GetHealth().HasLostWrites)
}

func TestChecksumPageFollowsSyncOfItsWrites(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.cacheSize = 0
	f.create()
	f.runUntilOp(checksumsSuffix, store.Write, func(t *task.Task) error { return f.applyWrite(t, getBlock(1), 99, 0) })
	require.Equal(t, makeContent(99, 1), f.disk.GetDurableBlock(testPaths.Image, 1))
	f.reboot()
	require.Equal(t, computeSum(99), f.examine(1).Stored)
}

func TestWriteAfterRestartWithCongestedTableCompletes(t *testing.T) {
	f := newFixture(t)
	f.writeDurably(1)
	f.requireSuccess(f.replica.StoreSnapshot)
	f.cacheSize = 0
	f.restart()
	f.write(0, 2)
}

func TestOnlyLastingWriteBackErrorFailsWrites(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.cacheSize = 0
	f.create()
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, SyncErrorRate: 1}
	f.write(0, 1)
	f.waitUntil(func() bool { return f.replica.state.Table.GetWriteBackError() != nil })
	f.disk.Faults = world.DiskFaults{}
	f.connect()
	f.write(0, 2)

	f.write(0, logstate.RegionBlocks/2)
	f.disk.Faults.IsFull = true // The table's files lack the page of that block.
	require.ErrorIs(t, f.run(func(t *task.Task) error { return f.applyWrite(t, getBlock(1), 99, 0) }), unix.ENOSPC)
}

func TestFullLogFailsWritesUntilSnapshotIsStored(t *testing.T) {
	f := newFixture(t)
	f.disk.Faults = world.DiskFaults{PathSuffix: stateSuffix, IsFull: true}
	blocks := rangeset.Range{Count: writelog.MaxSumCount}
	var stamp uint64
	require.ErrorIs(t, f.run(func(t *task.Task) (err error) {
		for err == nil {
			stamp++
			err = f.applyWrite(t, blocks, stamp, 0)
		}
		return err
	}), unix.ENOSPC)
	f.requireSuccess(f.replica.Disconnect)
	f.reboot()
	require.Equal(t, computeSum(stamp-1), f.examine(1).Stored)
	sum := f.write(0, 1)
	f.restart()
	require.Equal(t, sum, f.examine(1).Stored)
}

// A decision may rest on that content, so a later failed sync must not undo it.
func TestExaminedContentOfFailedWriteIsDurable(t *testing.T) {
	f := newFixture(t)
	f.writeDurably(1)
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, WriteErrorRate: 1}
	require.Error(t, f.run(func(t *task.Task) error { return f.applyWrite(t, rangeset.Between(0, 16), 99, 0) }))
	for index := range int64(16) {
		actual := f.examine(index).Actual
		require.Equal(t, checksum.Compute(f.disk.GetDurableBlock(testPaths.Image, index)), actual)
	}
}

func TestFlushDurablyEndsRejection(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(func(t *task.Task) error { return f.replica.MarkAll(t, blockset.Rejected) })
	f.write(0, 1)
	f.requireSuccess(f.applyFlush)
	f.reboot()
	require.False(t, f.findSets(1).Has(blockset.Rejected))
}
