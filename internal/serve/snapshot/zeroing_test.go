package snapshot

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// zeroVolume zeroes the volume in requests of length, with up to depth of them queued in one front end, and returns the time that all took.
func (f *fixture) zeroVolume(length int64, depth int) time.Duration {
	startTime, offset, pendingCount, isAdmitting := f.now, int64(0), 0, false
	var admitNext func()
	admitNext = func() {
		if isAdmitting || pendingCount == depth || offset == limitTestSize {
			return
		}
		request := &block.Request{Op: block.OpZero, Offset: offset, Length: length}
		offset, pendingCount, isAdmitting = offset+length, pendingCount+1, true
		startRequest(f.device, request, func() {
			isAdmitting = false
			f.schedule(0, admitNext)
		}, func() {
			require.NoError(f.t, request.Err)
			require.True(f.t, request.Offset == 0 || f.content.selectSectors(request).isZero()) // Other requests may write block 0.
			pendingCount--
			f.schedule(0, admitNext)
		})
	}
	admitNext()
	f.runUntil("all zeroings are complete", func() bool { return pendingCount == 0 && offset == limitTestSize })
	return f.now - startTime
}

func TestQueuedZeroingsShareOneMaxDelay(t *testing.T) {
	const maxDelay, length = 40 * time.Millisecond, 2 << 20
	start := func(t *testing.T) (*fixture, *Snapshot, image) {
		f := newFixture(newSimulation(t, 1), limitTestSize)
		s, _ := f.newSnapshot(limitTestSize)
		s.maxDelay = maxDelay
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
	t.Run("one at a time beside writes", func(t *testing.T) {
		f, s, expected := start(t)
		isDone, writerCount := false, 2
		var writeNext func()
		writeNext = func() {
			if isDone {
				writerCount--
				return
			}
			startRequest(f.device, &block.Request{Op: block.OpWrite, Length: block.Size}, func() {}, func() { f.schedule(0, writeNext) })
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
