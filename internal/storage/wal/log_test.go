package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// interruptAtEachEvent runs the task that prepare returns, with a power loss after 0, 1, 2 and more events.
func interruptAtEachEvent(
	t *testing.T, prepare func(f *fixture) func(*task.Task) error, check func(f *fixture, isDone bool),
) {
	for seed := range uint64(8) {
		for eventCount, isDone := 0, false; !isDone; eventCount++ {
			f := newFixture(t, seed)
			started := f.startTask(prepare(f))
			f.runEvents(eventCount)
			f.losePower()
			require.NoError(t, started.err)
			isDone = started.isDone
			check(f, isDone)
			f.crash()
		}
	}
}

func (f *fixture) hasPayload(e *testEntry) bool {
	return f.disk.ContainsBytes(testPath, e.payload[:block.Size])
}

func TestResetErasesLog(t *testing.T) {
	f := newFixture(t, 1)
	f.requireSuccess(func(t *task.Task) error { return f.log.Reset(t, 2*testSize) })
	f.setMirrored(true)
	entries := f.appendBatches(20, 4)
	position := f.log.GetDurable()
	f.requireSuccess(func(t *task.Task) error { return f.log.Reset(t, testSize) })
	for _, e := range entries {
		require.False(t, f.hasPayload(e))
	}
	require.False(t, f.log.Contains(position))
	entries = f.appendBatches(2, 1)
	require.Greater(t, entries[0].offset, position.Offset)
	f.losePower()
	f.disk.RemoveFile(testPath)
	f.requireRestart(entries...)
}

func TestInterruptedResetKeepsGapVisible(t *testing.T) {
	interruptAtEachEvent(t, func(f *fixture) func(*task.Task) error {
		entries := f.appendBatches(3, 0)
		f.damageBlock(testPath, getBlockIndex(entries[1].offset))
		f.requireOpen(Damaged)
		return func(t *task.Task) error { return f.log.Reset(t, testSize) }
	}, func(f *fixture, isDone bool) {
		require.NoError(t, f.open())
		if isDone || f.summary.Condition == Intact {
			require.Empty(t, f.found)
			f.requireRestart()
		}
	})
}

func TestInterruptedCheckpoint(t *testing.T) {
	var entries []*testEntry
	interruptAtEachEvent(t, func(f *fixture) func(*task.Task) error {
		entries = f.appendBatches(3, 0)
		return func(t *task.Task) error { return f.log.Checkpoint(t, entries[2].offset) }
	}, func(f *fixture, isDone bool) {
		f.requireOpen(Intact)
		if isDone || f.log.GetStart() == entries[2].offset {
			entries = entries[2:]
		}
		f.requireEntries(entries, f.found)
	})
}

func TestInvalidArguments(t *testing.T) {
	f := newFixture(t, 1)
	for _, size := range []int64{0, MinSize - block.Size, MinSize + 1, MaxSize + block.Size} {
		err := f.runTask(func(t *task.Task) error { return f.log.Reset(t, size) })
		require.ErrorContains(t, err, "log size")
	}
	f.requireRestart(f.appendBatches(1, 0)...)
}

func TestLogNeedsNoFurtherSpace(t *testing.T) {
	f := newFixture(t, 1)
	f.disk.Faults.IsFull = true
	f.setMirrored(true)
	for range 3 {
		f.appendBatches(10, 3)
		f.checkpointAll()
	}
	f.requireRestart()
	require.ErrorIs(t, f.runTask(func(t *task.Task) error { return f.log.Reset(t, 2*testSize) }), unix.ENOSPC)
}

func TestOnlyMirroredLogWritesTwoFiles(t *testing.T) {
	f := newFixture(t, 1)
	writeCount := f.countWrites()
	for _, isMirrored := range []bool{false, true, false} {
		f.setMirrored(isMirrored)
		*writeCount = 0
		f.appendBatches(3, 1)
		require.Equal(t, map[bool]int{false: 3, true: 6}[isMirrored], *writeCount)
	}
}

// TestInterruptedMirroring loses the first file at each step. The log is then whole, or known to be damaged.
func TestInterruptedMirroring(t *testing.T) {
	var entries []*testEntry
	interruptAtEachEvent(t, func(f *fixture) func(*task.Task) error {
		entries = f.appendBatches(3, 1)
		return func(t *task.Task) error { return f.log.SetMirrored(t, true) }
	}, func(f *fixture, isDone bool) {
		f.disk.RemoveFile(testPath)
		require.NoError(t, f.open())
		if isDone || f.summary.Condition == Intact {
			f.requireRestart(entries...)
		}
	})
}

func TestMirroringAfterReadError(t *testing.T) {
	f := newFixture(t, 1)
	f.disk.MarkUnreadable(testPath, getBlockIndex(f.appendBatches(2, 0)[0].offset))
	require.ErrorIs(t, f.runTask(func(t *task.Task) error { return f.log.SetMirrored(t, true) }), unix.EIO)
	f.checkpointAll()
	entries := f.appendBatches(2, 0)
	f.setMirrored(true)
	f.losePower()
	f.disk.RemoveFile(testPath)
	f.requireRestart(entries...)
}

func TestStartRepairsBothFiles(t *testing.T) {
	paths := []string{testPath, mirrorPath}
	for _, lostPath := range paths {
		f := newFixture(t, 1)
		f.setMirrored(true)
		entries := f.appendBatches(9, 1)
		f.losePower()
		for index, e := range entries {
			f.damageBlock(paths[index/2%2], getBlockIndex(e.offset)+int64(index%2))
		}
		f.requireRestart(entries...)
		f.losePower()
		f.disk.RemoveFile(lostPath)
		f.requireRestart(entries...)
	}
}

func TestEraseRetired(t *testing.T) {
	for _, isMirrored := range []bool{true, false} {
		f := newFixture(t, 1)
		f.setMirrored(true)
		retired := f.appendBatches(12, 3)
		f.checkpointAll()
		f.setMirrored(isMirrored)
		kept := f.appendBatches(8, 3) // Without the mirror, these overwrite retired payloads only in the first file.
		require.True(t, f.hasPayload(retired[11]))
		f.requireSuccess(f.log.EraseRetired)
		for _, e := range retired {
			require.False(t, f.hasPayload(e))
		}
		f.losePower()
		f.requireRestart(kept...)
	}
}

func TestEraseWithoutPayloadsWritesNothing(t *testing.T) {
	f := newFixture(t, 1)
	f.appendBatches(2, 0)
	f.checkpointAll()
	writeCount := f.countWrites()
	f.requireSuccess(f.log.EraseRetired)
	require.Zero(t, *writeCount)
}

func TestEraseKeepsConcurrentBatch(t *testing.T) {
	f := newFixture(t, 1)
	f.appendBatches(1, 1)
	f.checkpointAll()
	f.delayBatch(testPath, time.Second) // The zeros start at the same offset.
	erasure := f.startTask(f.log.EraseRetired)
	f.world.RunFor(100 * time.Millisecond)
	entries := f.appendBatches(1, 1)
	f.waitUntil("the erasure", func() bool { return erasure.isDone })
	f.losePower()
	f.requireRestart(entries...)
}

func TestEraseWaitsForBatchOverRetiredPayload(t *testing.T) {
	f := newFixture(t, 1)
	retired := f.appendBatches(16, 3)
	f.checkpointAll()
	f.disk.GetExtraDelay = func(_ string, op *store.Op) time.Duration {
		return time.Duration(len(op.Gathered)) * time.Second
	}
	f.startAppend(f.newEntry(40, 3))
	f.requireSuccess(f.log.EraseRetired)
	require.False(t, f.hasPayload(retired[0]))
}
