package snapshot

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/block"
)

// zeroVolume zeroes the volume in requests of length, with up to depth of them queued in one front end, and returns the time that all took.
func (f *fixture) zeroVolume(length int64, depth int, isDiscard bool) (duration time.Duration, declinedCount int) {
	startTime, offset, pendingCount, isAdmitting := f.now, int64(0), 0, false
	var admitNext func()
	admitNext = func() {
		if isAdmitting || pendingCount == depth || offset == limitTestSize {
			return
		}
		request := &block.Request{Op: block.OpZero, Offset: offset, Length: length, IsDiscard: isDiscard}
		offset, pendingCount, isAdmitting = offset+length, pendingCount+1, true
		startRequest(f.device, request, func() {
			isAdmitting = false
			f.schedule(0, admitNext)
		}, func() {
			if request.Err != nil {
				require.ErrorIs(f.t, request.Err, block.ErrDeclined)
				declinedCount++
			}
			require.Equal(f.t, request.Err == nil, f.content.selectSectors(request).isZero())
			pendingCount--
			f.schedule(0, admitNext)
		})
	}
	admitNext()
	f.runUntil("all zeroings are complete", func() bool { return pendingCount == 0 && offset == limitTestSize })
	return f.now - startTime, declinedCount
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
		duration, _ := f.zeroVolume(length, 1, false)
		require.Greater(t, duration, 2*maxDelay)
		f.requireContent(s, expected)
	})
	t.Run("write-zeroes", func(t *testing.T) {
		f, s, _ := start(t)
		duration, declinedCount := f.zeroVolume(length, 64, false)
		require.Less(t, duration, 2*maxDelay)
		require.Zero(t, declinedCount)
		f.requireFailure(s, "--max-delay")
	})
	t.Run("discards", func(t *testing.T) {
		f, s, expected := start(t)
		duration, declinedCount := f.zeroVolume(length, 64, true)
		require.Less(t, duration, 2*maxDelay)
		require.Positive(t, declinedCount)
		f.requireContent(s, expected)
	})
}

func TestDiscardsLeaveScratchSpaceForWrites(t *testing.T) {
	f, s, _ := startSnapshot(t, 16<<20)
	expected := slices.Clone(f.content)
	_, declinedCount := f.zeroVolume(4<<20, 1, true)
	require.Positive(t, declinedCount)
	require.InDelta(t, 8<<20, s.scratch.usedBytes.Load(), 1<<20)
	f.requireContent(s, expected)
}
