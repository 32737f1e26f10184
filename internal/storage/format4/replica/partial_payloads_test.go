package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/test/simulation/world"
)

// overlappedRuns lie within largeBlocks.
var overlappedRuns = []rangeset.Range{{First: largeBlocks.First + 1, Count: 2}, {First: largeBlocks.End() - 1, Count: 1}}

// newOverlapFixture returns a sole replica with payloads in overlappedRuns.
func newOverlapFixture(t *testing.T) *fixture {
	f := newSoleFixture(t)
	for _, run := range overlappedRuns {
		f.writeAlone(run)
	}
	return f
}

func TestLargeWriteLogsOnlyBlocksThatHavePayloads(t *testing.T) {
	f := newOverlapFixture(t)
	stamp := f.writeAlone(largeBlocks)
	var logged []rangeset.Range
	for _, p := range f.replica.image.ListPayloads()[len(overlappedRuns):] {
		logged = append(logged, p.Blocks)
	}
	require.Equal(t, overlappedRuns, logged)
	f.requireRead(largeBlocks, stamp)
	f.requireSuccess(f.replica.CompleteImage)
	for index := largeBlocks.First; index < largeBlocks.End(); index++ {
		f.requireInImage(index, stamp)
	}
}

// The first start cannot write the image, and so leaves all payloads to the second.
func TestLargeWriteOverPayloadsSurvivesPowerLossesWithoutItsEnd(t *testing.T) {
	f := newOverlapFixture(t)
	stamp := f.writeAlone(largeBlocks)
	f.host.PowerOff()
	f.load(0)
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, WriteErrorRate: 1}
	f.requireSuccess(func(t *task.Task) error { return f.replica.Recover(t, false) })
	require.Equal(t, outcomes{computeSum(stamp): recovery.Uncertain}, f.listOutcomes(largeBlocks.First))
	f.disk.Faults = world.DiskFaults{}
	f.reboot()
	for index := largeBlocks.First; index < largeBlocks.End(); index++ {
		f.requireInImage(index, stamp)
	}
	require.Empty(t, f.kept)
}

// Its payloads do not make the write complete, and each block holds an acknowledged version or a later one.
func TestInterruptedLargeWriteOverPayloadsStaysUncertain(t *testing.T) {
	f := newOverlapFixture(t)
	f.runUntilOp(testPaths.Image, store.Write, func(t *task.Task) error { return f.applyWrite(t, largeBlocks, 99, soleFlags) })
	f.host.PowerOff()
	for index := largeBlocks.First; index < largeBlocks.End(); index++ {
		f.disk.SetBlock(testPaths.Image, index, make([]byte, block.Size))
	}
	f.restart()
	f.requireInImage(overlappedRuns[0].First, 99)
	found := f.examine(largeBlocks.First)
	require.Equal(t, found.Actual, found.Stored)
	for _, index := range []int64{largeBlocks.First, overlappedRuns[0].First} {
		require.Equal(t, outcomes{computeSum(99): recovery.Uncertain}, f.listOutcomes(index))
	}
}

func TestFailedLargeWriteOverPayloadsExplainsItsBlocks(t *testing.T) {
	f := newOverlapFixture(t)
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, IsFull: true}
	stamp, err := f.writeRange(soleFlags, largeBlocks)
	require.ErrorIs(t, err, unix.ENOSPC)
	index := overlappedRuns[0].First
	require.Equal(t, computeSum(stamp), f.examine(index).Actual)
	require.Equal(t, outcomes{computeSum(stamp): recovery.Unacknowledged}, f.listOutcomes(index))
}

// The large write starts while the first write of a slow write-back is in flight, and ends before the second starts.
func TestWriteBackNeverReplacesLargeWriteInImage(t *testing.T) {
	const writeDelay = 20 * time.Millisecond
	f := newOverlapFixture(t)
	f.disk.Faults = world.DiskFaults{PathSuffix: testPaths.Image, ExtraDelay: world.Delay{Min: writeDelay, Max: writeDelay}}
	for !f.replica.image.IsWritingBack(largeBlocks) {
		f.RunFor(time.Millisecond)
	}
	f.disk.Faults = world.DiskFaults{}
	stamp := f.writeAlone(largeBlocks)
	for range 100 {
		f.RunFor(time.Millisecond)
		for _, run := range overlappedRuns {
			require.Equal(t, makeContent(stamp, 1), f.disk.GetCurrentBlock(testPaths.Image, run.First))
		}
	}
}
