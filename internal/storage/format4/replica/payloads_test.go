package replica

import (
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/datamap"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/payload"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/metadata"
	"twindisk/test/simulation/world"
)

// largeBlocks is too long for a payload.
var largeBlocks = rangeset.Range{First: 64, Count: writelog.MaxSumCount}

// newSoleFixture returns a replica that serves alone, and whose image is complete.
func newSoleFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.requireSuccess(f.replica.Disconnect)
	f.write(soleFlags, logstate.RegionBlocks)
	f.RunFor(time.Second)
	return f
}

// writeRange writes new content to blocks, and returns its stamp.
func (f *fixture) writeRange(flags uint8, blocks rangeset.Range) (stamp uint64, err error) {
	f.lastStamp++
	return f.lastStamp, f.run(func(t *task.Task) error { return f.applyWrite(t, blocks, f.lastStamp, flags) })
}

func (f *fixture) writeAlone(blocks rangeset.Range) (stamp uint64) {
	stamp, err := f.writeRange(soleFlags, blocks)
	require.NoError(f.t, err)
	return stamp
}

// requireRead requires that a checked read of blocks returns stamp.
func (f *fixture) requireRead(blocks rangeset.Range, stamp uint64) {
	buffer := make([]byte, blocks.Count*block.Size)
	f.requireSuccess(func(t *task.Task) error {
		t.Await(func(resume func()) {
			var read Read
			read.Bind(f.replica, func(result ReadResult) {
				require.Equal(f.t, ReadMatches, result)
				resume()
			})
			read.Start(blocks, buffer)
		})
		return nil
	})
	require.Equal(f.t, makeContent(stamp, blocks.Count), buffer)
}

func (f *fixture) requireInImage(index int64, stamp uint64) {
	require.Equal(f.t, makeContent(stamp, 1), f.disk.GetDurableBlock(testPaths.Image, index))
}

func listGroupPaths() (paths []string) {
	for _, suffix := range writelog.GroupSuffixes {
		paths = append(paths, testGroupPath+suffix)
	}
	return paths
}

func TestSmallSoleWriteAndItsFlushTakeOneDurableStep(t *testing.T) {
	f := newSoleFixture(t)
	f.write(soleFlags, 1)
	var paths []string
	f.disk.OnApply = func(path string, op *store.Op) {
		require.True(t, op.IsDurable, path)
		paths = append(paths, path)
	}
	f.requireSuccess(func(t *task.Task) error {
		if err := f.applyWrite(t, getBlock(2), 99, soleFlags); err != nil {
			return err
		}
		return f.applyFlush(t)
	})
	require.ElementsMatch(t, listGroupPaths(), paths)
}

func TestPayloadSurvivesPowerLossAndAnyTwoLostGroupFiles(t *testing.T) {
	for keptIndex := range writelog.GroupSuffixes {
		f := newSoleFixture(t)
		stamp := f.writeAlone(rangeset.Between(1, 4))
		f.host.PowerOff()
		for _, path := range slices.Delete(listGroupPaths(), keptIndex, keptIndex+1) {
			f.disk.RemoveFile(path)
		}
		f.restart()
		f.requireInImage(3, stamp)
		f.requireRead(rangeset.Between(1, 4), stamp)
		require.True(t, f.replica.CollectUncertain().IsEmpty())
		require.Equal(t, blockset.Dirty, f.findSets(1))
		require.Empty(t, f.kept)
	}
}

func TestReadsSeePayloads(t *testing.T) {
	f := newSoleFixture(t)
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, IsFull: true}
	first := f.writeAlone(rangeset.Between(1, 4))
	second := f.writeAlone(getBlock(2))
	f.requireRead(getBlock(1), first)
	f.requireRead(getBlock(2), second)
	f.requireSuccess(func(t *task.Task) error {
		var actual []checksum.Sum
		for _, found := range f.examineBlocks(t, rangeset.Between(0, 5)) {
			actual = append(actual, found.Actual)
		}
		require.Equal(f.t, []checksum.Sum{checksum.Zero, computeSum(first), computeSum(second), computeSum(first), checksum.Zero}, actual)
		dataMap, err := f.replica.MapData(t, rangeset.Between(0, 5))
		require.EqualValues(f.t, 3, datamap.Merge(rangeset.Between(0, 5), dataMap).Count())
		return err
	})
}

func TestPayloadIsKeptWhileImageFails(t *testing.T) {
	for name, faults := range map[string]world.DiskFaults{
		"sync": {SyncErrorRate: 1}, "write": {WriteErrorRate: 1}, "full": {IsFull: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSoleFixture(t)
			f.replica.OnSyncFailure = func(error) { f.replica.ClearFailure() }
			faults.PathSuffix = testPaths.Image
			f.disk.Faults = faults
			blocks := rangeset.Between(0, 8)
			stamp := f.writeAlone(blocks)
			f.RunFor(5 * time.Second)
			f.requireRead(blocks, stamp)
			require.Error(t, f.run(f.replica.CompleteImage))
			_, err := f.writeRange(soleFlags, getBlock(0))
			require.Error(t, err, "no payload is added, and the image must not overtake one")

			f.host.PowerOff()
			f.load(0)
			f.disk.Faults = faults
			f.requireSuccess(func(t *task.Task) error { return f.replica.Recover(t, false) })
			f.requireRead(blocks, stamp)
			f.disk.Faults = world.DiskFaults{}
			f.replica.ClearFailure()
			f.RunFor(2 * payload.RetryDelay)
			for index := range blocks.Count {
				f.requireInImage(index, stamp)
			}
		})
	}
}

// Otherwise that error would fail the disk again in each connection, before the next write-back.
func TestMergeRepeatsWriteBackThatFailureHasPrevented(t *testing.T) {
	f := newSoleFixture(t)
	stamp := f.writeAlone(getBlock(0))
	f.replica.Fail(io.ErrShortWrite)
	require.Error(t, f.run(f.replica.CompleteImage))
	f.connect()
	require.NoError(t, f.replica.GetWriteBackError())
	f.requireInImage(0, stamp)
}

// The write-back's own sync then succeeds.
func TestPayloadIsWrittenAgainAfterAnotherSyncHasFailed(t *testing.T) {
	f := newSoleFixture(t)
	first, second := f.writeAlone(getBlock(1)), f.writeAlone(getBlock(3))
	// The other sync follows the write-back's first write, and fails while the second is in flight.
	f.disk.OnApply = func(path string, _ *store.Op) {
		if path != testPaths.Image {
			return
		}
		f.disk.OnApply = nil
		f.start(func(*task.Task) {
			f.failImageSyncs()
			f.replica.syncer.hasUnsynced = true
			f.replica.SyncImage(func(error) {})
			f.disk.Faults.ExtraDelay = world.Delay{Min: 100 * time.Millisecond, Max: 100 * time.Millisecond}
		})
	}
	failureCount := 0
	f.replica.OnSyncFailure = func(error) {
		failureCount++
		f.disk.Faults.SyncErrorRate = 0
		f.disk.SetBlock(testPaths.Image, 1, nil) // The simulated disk drops only a random subset.
		f.replica.ClearFailure()
	}
	f.RunFor(3 * payload.RetryDelay)
	require.Equal(t, 1, failureCount)
	f.requireInImage(1, first)
	f.requireInImage(3, second)
}

func TestPayloadsOutliveManyGenerations(t *testing.T) {
	f := newSoleFixture(t)
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, IsFull: true}
	stamp := f.writeAlone(getBlock(1))
	f.requireSuccess(func(t *task.Task) error {
		for range 1000 {
			f.replica.appendMark(writelog.Reached, 0)
			if err := t.AwaitError(func(done func(error)) { f.replica.log.Commit(f.replica.log.GetEnd(), writelog.Grouped, done) }); err != nil {
				return err
			}
		}
		return nil
	})
	f.reboot()
	f.requireInImage(1, stamp)
}

func TestWritesGoInPlaceWhileGroupLogHasNoRoom(t *testing.T) {
	f := newSoleFixture(t)
	const writeCount, blockCount = 200, 4
	f.requireSuccess(func(t *task.Task) error {
		var writes task.Group
		for index := range int64(writeCount) {
			blocks := rangeset.Range{First: index * blockCount, Count: blockCount}
			writes.Go(t, writeCount, func(t *task.Task) error { return f.applyWrite(t, blocks, 99, soleFlags) })
		}
		return writes.Wait(t)
	})
	f.requireSuccess(f.applyFlush)
	f.reboot()
	for index := range int64(writeCount) {
		f.requireRead(rangeset.Range{First: index * blockCount, Count: blockCount}, 99)
	}
}

func TestReplayNeverUndoesLaterWriteInPlace(t *testing.T) {
	for name, test := range map[string]struct {
		flags uint8
		stamp uint64
	}{"zeroing": {soleFlags, 0}, "repair": {soleFlags | writelog.Repair, 99}, "mirrored": {0, 99}} {
		t.Run(name, func(t *testing.T) {
			f := newSoleFixture(t)
			f.write(0, 1) // The region is marked.
			f.writeAlone(getBlock(1))
			f.requireSuccess(func(t *task.Task) error { return f.applyWrite(t, getBlock(1), test.stamp, test.flags) })
			f.disk.SetBlock(testPaths.Image, 1, makeContent(test.stamp, 1)) // The disk has kept it, although no end is durable.
			f.reboot()
			f.confirmLog()
			f.requireInImage(1, test.stamp)
			require.Empty(t, f.kept, "the replay has found the released payload")
		})
	}
}

func TestPayloadFollowsSyncOfEarlierWrite(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1)
	stamp := f.writeAlone(getBlock(1))
	f.requireSuccess(f.applyFlush)
	f.reboot()
	f.requireRead(getBlock(1), stamp)
}

func TestStaleGroupLogReplaysNothingOverLaterWrite(t *testing.T) {
	f := newSoleFixture(t)
	f.writeAlone(getBlock(1))
	backup := f.disk.TakeSnapshot()
	stamp := f.writeAlone(getBlock(1))
	f.requireSuccess(f.replica.CompleteImage)
	f.host.Process().Crash()
	for _, path := range listGroupPaths() {
		f.disk.RestoreFile(backup, path)
	}
	f.restart()
	f.confirmLog()
	f.requireInImage(1, stamp)
}

func TestReplayKeepsContentThatItCannotExplain(t *testing.T) {
	f := newSoleFixture(t)
	stamp := f.writeAlone(rangeset.Between(1, 3))
	f.host.PowerOff()
	f.disk.SetBlock(testPaths.Image, 2, mixSectors(stamp, 0))
	f.restart()
	f.requireRead(getBlock(2), stamp)
	f.confirmLog()
	f.requireInImage(2, stamp)
	require.Equal(t, []divergence.Content{{Offset: 2 * block.Size, Data: mixSectors(stamp, 0)}}, f.kept)
}

func TestPayloadsAreReplayedAfterLossOfVolumeMetadata(t *testing.T) {
	f := newSoleFixture(t)
	stamp := f.writeAlone(rangeset.Between(1, 3))
	f.host.PowerOff()
	f.disk.SetBlock(testPaths.Image, 2, makeContent(99, 1))
	damageBoth(stateSuffix, f.disk.RemoveFile)
	f.restart()
	f.requireInImage(1, stamp)
	f.requireInImage(2, 99) // Without checksums, that may be the later write.
	require.Equal(t, []divergence.Content{{Offset: 2 * block.Size, Data: makeContent(stamp, 1)}}, f.kept)
}

// The node has lost its superblock, and crashes once more before the replay.
func TestPayloadsAreReplayedUnderNewDiskID(t *testing.T) {
	f := newSoleFixture(t)
	stamp := f.writeAlone(getBlock(1))
	f.host.PowerOff()
	f.diskID = "new disk"
	f.load(0)
	f.reboot()
	f.requireInImage(1, stamp)
}

func TestFailedCommitOfPayloadLeavesEarlierContent(t *testing.T) {
	f := newSoleFixture(t)
	stamp := f.writeAlone(getBlock(1))
	f.disk.Faults = world.DiskFaults{PathSuffix: listGroupPaths()[2], WriteErrorRate: 1}
	_, err := f.writeRange(soleFlags, getBlock(1))
	require.ErrorIs(t, err, unix.EIO)
	f.requireRead(getBlock(1), stamp)
	f.restart()
	f.requireRead(getBlock(1), stamp)
}

func TestInterruptedPayloadExplainsNoDamage(t *testing.T) {
	f := newSoleFixture(t)
	f.disk.SetHung(true)
	f.start(func(t *task.Task) { _ = f.applyWrite(t, getBlock(1), 99, soleFlags) })
	f.RunFor(time.Millisecond)
	f.host.Process().Crash()
	f.disk.SetHung(false)
	f.restart()
	require.Equal(t, blockset.Dirty, f.findSets(1))
	require.Empty(t, f.listOutcomes(1))
}

func TestWriteThatWaitsForWriteBackExplainsNoDamage(t *testing.T) {
	f := newSoleFixture(t)
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, IsFull: true}
	f.writeAlone(getBlock(1))
	require.ErrorIs(t, f.run(f.replica.CompleteImage), unix.ENOSPC)
	_, err := f.writeRange(soleFlags, getBlock(1))
	require.ErrorIs(t, err, unix.ENOSPC)
	require.Empty(t, f.listOutcomes(1))
}

func TestFailedPayloadThatPeerMayHoldKeepsItsVersion(t *testing.T) {
	f := newSoleFixture(t)
	f.connect()
	f.disk.Faults = world.DiskFaults{PathSuffix: testGroupPath, WriteErrorRate: 1}
	stamp, err := f.writeRange(writelog.LogFirst, getBlock(1))
	require.ErrorIs(t, err, unix.EIO)
	require.Equal(t, outcomes{computeSum(stamp): recovery.Unacknowledged}, f.listOutcomes(1))
}

func TestStopPayloadsCompletesImage(t *testing.T) {
	f := newSoleFixture(t)
	f.connect()
	logged, err := f.writeRange(writelog.LogFirst, getBlock(1))
	require.NoError(t, err)
	f.requireSuccess(f.replica.StopPayloads)
	f.requireInImage(1, logged)
	inPlace, err := f.writeRange(writelog.LogFirst, getBlock(2))
	require.NoError(t, err)
	f.requireInImage(2, inPlace)
}

func TestLargeSoleWriteIsRecordedRedundantlyFirst(t *testing.T) {
	for _, path := range []string{testPaths.MetadataPrefix + logSuffix, testPaths.MetadataPrefix + logSuffix + metadata.MirrorSuffix, testGroupPath} {
		f := newSoleFixture(t)
		f.runUntilOp(testPaths.Image, store.Write, func(t *task.Task) error { return f.applyWrite(t, largeBlocks, 99, soleFlags) })
		f.host.PowerOff()
		f.disk.RemoveFile(path)
		f.restart()
		require.Equal(t, outcomes{computeSum(99): recovery.Uncertain}, f.listOutcomes(largeBlocks.First))
		require.Equal(t, Health{}, f.replica.GetHealth())
	}
}

// Damage to its blocks then cannot look like an interrupted write, even if both files of the log are rolled back.
func TestEndOfLargeSoleWriteIsCommitted(t *testing.T) {
	for name, commit := range map[string]func(f *fixture){
		"by a flush":        func(f *fixture) { f.requireSuccess(f.applyFlush) },
		"in the background": func(f *fixture) { f.RunFor(2 * writelog.BackgroundCommitInterval) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newSoleFixture(t)
			backup := f.disk.TakeSnapshot()
			stamp := f.writeAlone(largeBlocks)
			f.requireInImage(largeBlocks.First, stamp)
			commit(f)
			f.host.PowerOff()
			damageBoth(logSuffix, func(path string) { f.disk.RestoreFile(backup, path) })
			f.restart()
			f.requireRead(largeBlocks, stamp)
			require.True(t, f.replica.CollectUncertain().IsEmpty())
		})
	}
}

func TestFailedSoleWriteInPlaceKeepsChecksum(t *testing.T) {
	for name, stamp := range map[string]uint64{"large write": 99, "zeroing": 0} {
		t.Run(name, func(t *testing.T) {
			f := newSoleFixture(t)
			old := f.writeAlone(largeBlocks)
			f.failImageSyncs()
			require.Error(t, f.run(func(t *task.Task) error { return f.applyWrite(t, largeBlocks, stamp, soleFlags) }))
			require.Equal(t, computeSum(old), f.examine(largeBlocks.First).Stored)
			require.False(t, f.replica.GetHealth().HasLostWrites, "no guest saw the write acknowledged")
		})
	}
}

// soleModel holds, for each block, the stamps that a read may return: that of the last acknowledged write, and of later ones that failed.
type soleModel map[int64][]uint64

func TestSoleReplicaLosesNoAcknowledgedWriteInRandomFaults(t *testing.T) {
	forEachSeed(t, func(f *fixture) {
		f.create()
		f.requireSuccess(f.replica.Disconnect)
		model := soleModel{}
		for range 8 {
			f.replica.OnSyncFailure = func(error) { f.replica.ClearFailure() }
			backup := f.disk.TakeSnapshot()
			f.runSoleWriters(model)
			f.host.Process().Crash()
			if f.DrawBool(0.7) {
				f.host.PowerOff()
			}
			switch path := listGroupPaths()[f.Random.IntN(len(writelog.GroupSuffixes))]; f.Random.IntN(4) {
			case 0:
				f.disk.RemoveFile(path)
			case 1:
				f.disk.RestoreFile(backup, path)
			}
			f.load(0)
			f.drawSoleFaults(testPaths.Image)
			f.requireSuccess(func(t *task.Task) error { return f.replica.Recover(t, false) })
			f.replica.ClearFailure()
			f.requireModel(model)
		}
	})
}

func (f *fixture) drawSoleFaults(pathSuffix string) {
	f.disk.Faults = []world.DiskFaults{{}, {}, {WriteErrorRate: 0.1}, {SyncErrorRate: 0.1}, {IsFull: true}}[f.Random.IntN(5)]
	f.disk.Faults.PathSuffix = pathSuffix
}

// runSoleWriters returns with writes in flight. Each writer has blocks of its own.
func (f *fixture) runSoleWriters(model soleModel) {
	const writerCount, areaSize = 4, 2 * writelog.MaxSumCount
	for writer := range int64(writerCount) {
		f.start(func(t *task.Task) {
			for {
				count := 1 + f.Random.Int64N([]int64{2, 2, writelog.MaxSumCount}[f.Random.IntN(3)])
				blocks := rangeset.Range{First: writer*areaSize + f.Random.Int64N(areaSize-count), Count: count}
				f.lastStamp++
				stamp := f.lastStamp
				if f.DrawBool(0.05) {
					stamp = 0
				}
				for index := blocks.First; index < blocks.End(); index++ {
					if len(model[index]) == 0 {
						model[index] = []uint64{0}
					}
					model[index] = append(model[index], stamp)
				}
				err := f.applyWrite(t, blocks, stamp, soleFlags)
				for index := blocks.First; index < blocks.End() && err == nil; index++ {
					model[index] = []uint64{stamp}
				}
				t.Sleep(time.Duration(f.Random.Int64N(int64(time.Millisecond))))
			}
		})
	}
	for range 1 + f.Random.IntN(4) {
		f.drawSoleFaults([]string{"", testPaths.Image, testGroupPath}[f.Random.IntN(3)])
		f.RunFor(time.Duration(f.Random.Int64N(int64(80 * time.Millisecond))))
	}
}

// requireModel accepts a torn block only if a write to it has not been acknowledged.
func (f *fixture) requireModel(model soleModel) {
	for _, index := range slices.Sorted(maps.Keys(model)) {
		stamps, found := model[index], f.examine(index)
		isKnown := slices.ContainsFunc(stamps, func(stamp uint64) bool { return computeSum(stamp) == found.Actual })
		require.True(f.t, isKnown || len(stamps) > 1 && len(found.Versions) > 0, "block %d holds none of the stamps %v", index, stamps)
		isRecorded := found.Stored == found.Actual || slices.ContainsFunc(found.Versions, func(v recovery.Version) bool { return v.Sum == found.Actual })
		require.True(f.t, isRecorded || len(stamps) > 1, "block %d with stamp %d matches no checksum", index, stamps[0])
	}
}

// The peer's checkpoint would turn an Uncertain version into the required one.
func TestCheckpointCommitsFailureOfSoleWrite(t *testing.T) {
	f := newSoleFixture(t)
	f.connect()
	f.disk.Faults = world.DiskFaults{PathSuffix: listGroupPaths()[2], WriteErrorRate: 1}
	stamp, err := f.writeRange(writelog.LogFirst, getBlock(1))
	require.ErrorIs(t, err, unix.EIO)
	f.disk.Faults = world.DiskFaults{}
	f.requireSuccess(f.applyCheckpoint)
	f.reboot()
	require.Equal(t, outcomes{computeSum(stamp): recovery.Unacknowledged}, f.listOutcomes(1))
}
