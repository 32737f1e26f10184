package snapshot

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// zeroVolume zeroes the volume in requests of length, with up to depth of them queued in one front end, and returns the
// time that all took.
func (f *fixture) zeroVolume(length int64, depth int) time.Duration {
	startTime := f.now
	f.runUntil("all zeroings are complete", f.startQueue(block.OpZero, 0, limitTestSize, length, depth))
	return f.now - startTime
}

// startQueue changes the bytes from offset to end to zeros, in requests of length, with up to depth of them queued in
// one front end.
func (f *fixture) startQueue(op block.Op, offset, end, length int64, depth int) (isDone func() bool) {
	pendingCount, isAdmitting := 0, false
	var admitNext func()
	admitNext = func() {
		if isAdmitting || pendingCount == depth || offset == end {
			return
		}
		request := &block.Request{Op: op, Offset: offset, Length: length}
		offset, pendingCount, isAdmitting = offset+length, pendingCount+1, true
		startRequest(f.device, request, func() {
			isAdmitting = false
			f.schedule(0, admitNext)
		}, func() {
			require.NoError(f.t, request.Err)
			require.True(
				f.t,
				request.Offset == 0 || f.content.selectSectors(request).isZero(),
			) // Other requests may write block 0.
			pendingCount--
			f.schedule(0, admitNext)
		})
	}
	admitNext()
	return func() bool { return pendingCount == 0 && offset == end }
}

func TestQueuedZeroingsShareOneMaxDelay(t *testing.T) {
	const maxDelay, length = 40 * time.Millisecond, 2 << 20
	start := func(t *testing.T) (*fixture, *Snapshot, image) {
		f := newFixture(newSimulation(t, 1), limitTestSize)
		s, _ := f.newSnapshot(limitTestSize)
		s.maxDelay, s.maxScratchDelay, s.boundsQueueDelay = maxDelay, maxDelay, true
		f.readDelay = 5 * time.Millisecond
		startGroup([]*Snapshot{s})
		f.runUntil("the snapshot is active", func() bool { return s.phase == phaseActive })
		return f, s, slices.Clone(f.content)
	}
	t.Run("one at a time", func(t *testing.T) {
		f, s, expected := start(t)
		duration := f.zeroVolume(length, 1)
		require.Greater(t, duration, 2*maxDelay)
		f.requireContent(s, expected)
	})
	t.Run("queued", func(t *testing.T) {
		f, s, _ := start(t)
		require.Less(t, f.zeroVolume(length, 64), 2*maxDelay)
		f.requireFailure(s, "--max-delay")
	})
	t.Run("two clients alternate", func(t *testing.T) {
		f, s, expected := start(t)
		const half = limitTestSize / 2
		isFirstDone, isSecondDone := f.startQueue(
			block.OpZero,
			0,
			half,
			length,
			1,
		), f.startQueue(
			block.OpZero,
			half,
			2*half,
			length,
			1,
		)
		startTime := f.now
		f.runUntil("all zeroings are complete", func() bool { return isFirstDone() && isSecondDone() })
		require.Greater(t, f.now-startTime, 2*maxDelay)
		f.requireContent(s, expected)
	})
	t.Run("one at a time beside writes", func(t *testing.T) {
		f, s, expected := start(t)
		isDone, writerCount := false, 2
		var writeNext func()
		writeNext = func() {
			if isDone {
				writerCount--
				return
			}
			startRequest(
				f.device,
				&block.Request{Op: block.OpWrite, Length: block.Size},
				func() {},
				func() { f.schedule(0, writeNext) },
			)
		}
		for range writerCount {
			f.schedule(maxDelay/2, writeNext)
		}
		require.Greater(t, f.zeroVolume(length, 1), 2*maxDelay)
		isDone = true
		f.runUntil("the writers have ended", func() bool { return writerCount == 0 })
		f.requireContent(s, expected)
	})
}

func TestSlowCopiesKeepADefaultSnapshot(t *testing.T) {
	for name, start := range map[string]func(f *fixture) (isDone func() bool){
		"one discard":     func(f *fixture) func() bool { return f.startQueue(block.OpZero, 0, limitTestSize, limitTestSize, 1) },
		"queued discards": func(f *fixture) func() bool { return f.startQueue(block.OpZero, 0, limitTestSize, 1<<20, 128) },
		"queued writes": func(f *fixture) func() bool {
			return f.startQueue(block.OpWrite, 0, limitTestSize, block.MaxChunkSize, 128)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, s, _ := startSnapshot(t, limitTestSize)
			expected, startTime := slices.Clone(f.content), f.now
			f.readDelay = 200 * time.Millisecond
			f.runUntil("the changes are complete", start(f))
			require.Greater(t, f.now-startTime, 2*defaultMaxScratchDelay)
			f.readDelay = 0
			f.requireContent(s, expected)
		})
	}
}

func TestLongDiscardFailsSnapshotOnlyIfOtherRequestsWait(t *testing.T) {
	start := func(t *testing.T) (*fixture, *Snapshot) {
		f, s, _ := startSnapshot(t, limitTestSize)
		f.readDelay = 5 * time.Second
		return f, s
	}
	t.Run("alone", func(t *testing.T) {
		f, s := start(t)
		require.Greater(t, f.zeroVolume(limitTestSize, 1), defaultMaxDelay)
		require.NoError(t, s.getFailure())
	})
	t.Run("deep queue", func(t *testing.T) {
		f, s := start(t)
		require.Less(t, f.zeroVolume(4<<20, 128), defaultMaxDelay+2*maxCheckInterval)
		f.requireFailure(s, "more than 20s (--max-delay)")
	})
	for name, request := range map[string]*block.Request{"flush": {Op: block.OpFlush}, "write": {Op: block.OpWrite, Length: block.Size}} {
		t.Run(name, func(t *testing.T) {
			f, s := start(t)
			f.startQueue(block.OpZero, 0, limitTestSize, limitTestSize, 1)
			duration, _ := f.runRequest(f.device, request)
			require.Less(t, duration, defaultMaxDelay+2*maxCheckInterval)
			f.requireFailure(s, "more than 20s (--max-delay)")
		})
	}
}

func TestWriteHoldsNoBufferBehindLargeZeroing(t *testing.T) {
	f, s, _ := startSnapshot(t, limitTestSize)
	f.runRequest(f.device, &block.Request{Op: block.OpWrite, Length: block.Size})
	f.readDelay = 100 * time.Millisecond
	isZeroed, isWritten := f.startQueue(block.OpZero, 1<<20, limitTestSize, limitTestSize-1<<20, 1), false
	startRequest(f.device, &block.Request{Op: block.OpWrite, Length: block.Size}, func() {
		require.True(t, s.copier.arePreserved(block.FindBlocks(1<<20, limitTestSize-1<<20)))
	}, func() { isWritten = true })
	f.runUntil("both changes are complete", func() bool { return isZeroed() && isWritten })
}

func TestDefaultSpaceGrowsOnlyForZeroings(t *testing.T) {
	const half = limitTestSize / 2
	f, s, _ := startSnapshot(t, 4<<20)
	s.growsForZeroings = true
	expected := slices.Clone(f.content)
	f.runRequest(f.device, &block.Request{Op: block.OpZero, Length: half})
	require.Len(t, s.scratch.firstSlots, half/block.MaxChunkSize)
	f.runUntil("the writes are complete", f.startQueue(block.OpWrite, half, half+4<<20, block.MaxChunkSize, 1))
	f.requireContent(s, expected)
	f.runRequest(f.device, &block.Request{Op: block.OpWrite, Offset: limitTestSize - block.Size, Length: block.Size})
	f.requireFailure(s, "more than its 28 MiB of scratch space")
}
