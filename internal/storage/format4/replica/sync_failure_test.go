package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

// failingFile fails the first operation of kind with EIO, and does not pass it to the disk.
type failingFile struct {
	store.File
	scheduler *task.Scheduler
	kind      store.Kind
	hasFailed bool
}

func (f *failingFile) Submit(op *store.Op) {
	if op.Kind != f.kind || f.hasFailed {
		f.File.Submit(op)
		return
	}
	f.hasFailed, op.Err = true, unix.EIO
	f.scheduler.Post(op.OnDone)
}

// failNextImageSync leaves the unsynced writes in the disk's cache, as a failed flush of the device does.
func (f *fixture) failNextImageSync() {
	f.replica.image.File = &failingFile{File: f.replica.image.File, scheduler: f.replica.Scheduler, kind: store.Sync}
	f.replica.OnSyncFailure = func(error) { f.replica.ClearFailure() }
}

// failLargeWrite returns the index of a block that the failed write has changed, and that is not synced.
func (f *fixture) failLargeWrite(flags uint8) int64 {
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, WriteErrorRate: 1}
	stamp, err := f.writeRange(flags, largeBlocks)
	require.ErrorIs(f.t, err, unix.EIO)
	f.disk.Faults = world.DiskFaults{}
	for index := largeBlocks.First; index < largeBlocks.End(); index++ {
		if checksum.Compute(f.disk.GetCurrentBlock(testPaths.Image, index)) == computeSum(stamp) {
			f.requireInImage(index, 0)
			return index
		}
	}
	require.FailNow(f.t, "the failed write has changed no block")
	return 0
}

// requireExaminedDurably requires that Examine finds stamp at index, and that a power loss could no longer undo it.
func (f *fixture) requireExaminedDurably(index int64, stamp uint64) {
	require.Equal(f.t, computeSum(stamp), f.examine(index).Actual)
	f.requireInImage(index, stamp)
}

func TestDisconnectOfSoleReplicaSyncsFailedWrite(t *testing.T) {
	f := newSoleFixture(t)
	index := f.failLargeWrite(soleFlags)
	f.requireSuccess(f.replica.Disconnect)
	f.requireInImage(index, f.lastStamp)
}

func TestExamineWaitsForRunningSyncOfFailedWrite(t *testing.T) {
	f := newFixture(t)
	index := f.failLargeWrite(0)
	f.requireSuccess(func(*task.Task) error {
		f.disk.Faults.ExtraDelay = world.Delay{Min: time.Second, Max: time.Second}
		f.replica.SyncImage(func(error) {})
		f.disk.Faults = world.DiskFaults{}
		return nil
	})
	f.requireExaminedDurably(index, f.lastStamp)
}

func TestExamineSyncsWriteThatFailedSyncHasLeftInCache(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1)
	f.failNextImageSync()
	require.ErrorContains(t, f.run(f.applyFlush), "sync failed")
	f.requireInImage(1, 0)
	f.requireExaminedDurably(1, f.lastStamp)
}

func TestExamineSyncsWriteThatWasInFlightDuringFailedSync(t *testing.T) {
	f := newFixture(t)
	f.write(0, 1)
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, WriteDelay: time.Second}
	var writeErr error
	f.start(func(t *task.Task) { writeErr = f.applyWrite(t, getBlock(2), 99, 0) })
	f.RunFor(time.Second / 2)
	f.failNextImageSync()
	require.ErrorContains(t, f.run(f.applyFlush), "sync failed")
	f.requireSuccess(f.applyFlush)
	f.waitUntil(func() bool { return writeErr != nil })
	require.ErrorIs(t, writeErr, errSyncFailedMeanwhile)
	f.requireExaminedDurably(2, 99)
}
