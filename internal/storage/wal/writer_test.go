package wal

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// countWrites returns a counter of the later writes.
func (f *fixture) countWrites() *int {
	count := new(int)
	f.disk.OnApply = func(_ string, op *store.Op) {
		if op.Kind == store.Write {
			*count++
		}
	}
	return count
}

func (f *fixture) appendLazily() *testEntry {
	e := f.newEntry(20, 0)
	f.runOnWriter(1, func(w *Writer) { e.offset = w.Append(e.data, nil, nil) })
	return e
}

func (f *fixture) startWriterFlush(index int) *operation {
	flush := &operation{}
	f.runOnWriter(index, func(w *Writer) { w.Flush(func(err error) { flush.isDone, flush.err = true, err }) })
	return flush
}

func TestBatchesCompleteInOrder(t *testing.T) {
	f := newFixture(t, 1)
	writeCount := f.countWrites()
	f.delayBatch(testPath, 10*time.Second)
	var entries []*testEntry
	for range 10 {
		entries = append(entries, f.startAppend(f.newEntry(40, 1)))
	}
	require.Equal(t, maxInFlightCount-1, *writeCount)
	for _, e := range entries {
		require.False(t, e.isDone)
	}
	f.waitForEntries(entries...)
	require.Equal(t, maxInFlightCount+1, *writeCount, "the waiting entries share one batch")
}

func TestLazyEntryJoinsLaterBatch(t *testing.T) {
	f := newFixture(t, 1)
	writeCount := f.countWrites()
	lazy := f.appendLazily()
	awaited := f.appendBatches(1, 0)[0]
	f.world.RunFor(time.Second)
	require.Equal(t, 1, *writeCount)
	f.losePower()
	f.requireRestart(lazy, awaited)
}

func TestLazyEntryFollowsAlone(t *testing.T) {
	f := newFixture(t, 1)
	for range 3 {
		lazy := f.appendLazily()
		f.world.RunFor(lazyDelay / 2)
		require.Equal(t, lazy.offset, f.log.pipeline.submitted)
		f.world.RunFor(10*time.Millisecond - lazyDelay/2)
		require.Greater(t, f.log.pipeline.submitted, lazy.offset)
	}
}

func TestWriterFlush(t *testing.T) {
	f := newFixture(t, 1)
	writeCount := f.countWrites()
	f.delayBatch(testPath, time.Second)
	lazy := f.appendLazily()
	flush := f.startWriterFlush(1)
	f.world.RunFor(lazyDelay / 2)
	require.Greater(t, f.log.pipeline.submitted, lazy.offset)
	repeated, unrelated := f.startWriterFlush(1), f.startWriterFlush(0)
	require.Equal(t, []*operation{{}, {}, {isDone: true}}, []*operation{flush, repeated, unrelated})
	f.waitUntil("the flushes", func() bool { return flush.isDone && repeated.isDone })
	require.Greater(t, f.log.GetDurable().Offset, lazy.offset)
	require.Equal(t, &operation{isDone: true}, f.startWriterFlush(1))
	require.Equal(t, 1, *writeCount)
}

func TestFullRingWaitsForCheckpoint(t *testing.T) {
	f := newFixture(t, 1)
	entries := f.appendBatches(8, 3)
	require.Zero(t, f.pressureCount)
	entries = append(entries, f.appendBatches(4, 3)...)
	require.Equal(t, 1, f.pressureCount)
	require.True(t, f.writers[0].HasRoom())
	entries = append(entries, f.appendBatches(4, 3)...)
	require.False(t, f.writers[0].HasRoom())
	require.Zero(t, f.log.GetFreeBytes())

	waiting := f.startAppend(f.newEntry(40, 3))
	f.world.RunFor(time.Second)
	require.False(t, waiting.isDone)
	checkpoint := func(index int) {
		start := entries[index].offset
		f.requireSuccess(func(t *task.Task) error { return f.log.Checkpoint(t, start) })
		f.world.RunFor(time.Second)
	}
	checkpoint(1)
	require.True(t, waiting.isDone)
	require.False(t, f.writers[1].HasRoom())
	require.Equal(t, 2, f.pressureCount)
	checkpoint(5)
	require.True(t, f.writers[1].HasRoom())
	f.losePower()
	f.requireRestart(append(entries[5:], waiting)...)
}

func TestSpaceIsReusedAfterCheckpointIsDurable(t *testing.T) {
	f := newFixture(t, 1)
	entries := f.appendBatches(16, 3)
	f.startAppend(f.newEntry(40, 3))
	f.disk.GetExtraDelay = func(_ string, op *store.Op) time.Duration {
		if op.Offset < ringFileOffset {
			return time.Hour
		}
		return 0
	}
	f.startTask(func(t *task.Task) error { return f.log.Checkpoint(t, entries[8].offset) })
	f.world.RunFor(time.Second)
	backup := f.disk.TakeSnapshot() // A crash could apply the delayed header.
	f.losePower()
	f.disk.GetExtraDelay = nil
	f.disk.Restore(backup)
	f.requireRestart(entries...)
}

func TestWriteErrorEndsLaterEntries(t *testing.T) {
	f := newFixture(t, 1)
	durable := f.appendBatches(1, 1)
	f.delayBatch(testPath, time.Second)
	failing := f.startAppend(f.newEntry(40, 1))
	written := f.startAppend(f.newEntry(40, 1))
	f.delayBatch(testPath, 5*time.Second)
	slow := f.startAppend(f.newEntry(40, 1))
	f.world.RunFor(100 * time.Millisecond)
	f.disk.Faults.WriteErrorRate = 1
	f.world.RunFor(2 * time.Second)
	f.disk.Faults.WriteErrorRate = 0
	require.Len(t, f.errors, 1)
	require.False(t, slow.isDone, "the disk may still read the payload")

	later := f.startAppend(f.newEntry(40, 1))
	f.waitUntil("the last entry", func() bool { return later.isDone })
	flush := f.startWriterFlush(0)
	for _, err := range []error{failing.err, written.err, slow.err, later.err, flush.err, f.runTask(f.log.Start)} {
		require.ErrorIs(t, err, unix.EIO)
	}
	require.Equal(t, failing.offset, f.log.GetDurable().Offset)
	require.Len(t, f.errors, 1)
	f.requireSuccess(f.log.Close)
	f.requireOpen(Intact)
	f.requireEntries(durable, f.found[:1])
}

func TestRetryWritesAllEntries(t *testing.T) {
	f := newFixture(t, 1)
	f.setMirrored(true)
	entries := f.appendBatches(1, 1)
	f.disk.Faults.WriteErrorRate = 1
	for range 2 {
		e := f.newEntry(40, 2)
		borrowed := *e
		borrowed.payload = slices.Clone(e.payload)
		f.startAppend(&borrowed)
		f.waitUntil("the entry", func() bool { return borrowed.isDone })
		require.ErrorIs(t, borrowed.err, unix.EIO)
		clear(borrowed.payload)
		e.offset = borrowed.offset
		entries = append(entries, e, f.appendLazily())
		require.ErrorIs(t, f.runTask(f.log.Retry), unix.EIO)
	}
	f.disk.Faults.WriteErrorRate = 0
	f.requireSuccess(f.log.Retry)
	require.Greater(t, f.log.GetDurable().Offset, entries[4].offset)
	entries = append(entries, f.appendBatches(1, 1)...)
	f.losePower()
	f.disk.RemoveFile(testPath)
	f.requireRestart(entries...)
}

func TestStartMayBeRepeatedAfterError(t *testing.T) {
	f := newFixture(t, 1)
	entries := f.appendBatches(1, 1)
	f.requireOpen(Intact)
	f.disk.Faults.WriteErrorRate = 1
	require.ErrorIs(t, f.runTask(f.log.Start), unix.EIO)
	f.disk.Faults.WriteErrorRate = 0
	require.ErrorIs(t, f.runTask(f.log.Retry), ErrNotStarted)
	f.requireSuccess(f.log.Start)
	f.requireRestart(append(entries, f.appendBatches(1, 1)...)...)
}

func TestAppendNeedsWritableLog(t *testing.T) {
	f := newFixture(t, 1)
	lazy := f.appendLazily()
	f.requireSuccess(f.log.Close)
	require.ErrorIs(t, f.startAppend(f.newEntry(0, 0)).err, ErrClosed)
	f.requireOpen(Intact)
	require.ErrorIs(t, f.startAppend(f.newEntry(0, 0)).err, ErrNotStarted)
	require.ErrorIs(t, f.runTask(func(t *task.Task) error { return f.log.Checkpoint(t, 0) }), ErrNotStarted)
	f.requireRestart(lazy)
}

func TestCloseOfFullRing(t *testing.T) {
	f := newFixture(t, 1)
	entries := f.appendBatches(16, 3)
	waiting := f.startAppend(f.newEntry(40, 3))
	require.ErrorIs(t, f.runTask(f.log.Start), errFull)
	require.ErrorIs(t, f.runTask(f.log.Close), errFull)
	f.waitUntil("the entry", func() bool { return waiting.isDone })
	require.ErrorIs(t, waiting.err, errFull)
	f.requireRestart(entries...)
}

func TestLargestEntries(t *testing.T) {
	f := newFixture(t, 1)
	size := getMaxEntrySize(f.log.GetSize())
	entries := []*testEntry{f.newEntry(size-8, 0), f.newEntry(block.Size-8, size/block.Size-1), f.newEntry(0, 0)}
	f.runOnWriter(0, func(w *Writer) {
		for _, e := range entries {
			e.appendTo(w)
		}
	})
	f.waitForEntries(entries...)
	f.requireRestart(entries...)
	require.Panics(t, func() { f.writers[0].Append(make([]byte, size+1), nil, nil) })
}

// delayRecorder keeps the latest argument of PostDeferrable.
type delayRecorder struct {
	eventloop.Executor
	maxDelay time.Duration
}

func (r *delayRecorder) PostDeferrable(maxDelay time.Duration, callback func()) {
	r.maxDelay = maxDelay
	r.Executor.PostDeferrable(maxDelay, callback)
}

func TestSlackOfWriterExtendsBatchDelay(t *testing.T) {
	f := newFixture(t, 1)
	recorder := &delayRecorder{Executor: f.log.pipeline.executor}
	f.log.pipeline.executor = recorder
	for _, slack := range []time.Duration{time.Millisecond, 0} {
		for _, w := range f.writers {
			w.Slack = slack
		}
		f.appendBatches(1, 0)
		require.Equal(t, batchDelay+slack, recorder.maxDelay)
	}
}
