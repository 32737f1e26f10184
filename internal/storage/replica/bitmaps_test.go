package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
)

const blocksPerExtent = block.ExtentSize / block.Size

func (n *testNode) startBitmap() {
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		r.SetBitmap(1, volumestate.Bitmap{Name: "monday", Size: r.blockCount * block.Size})
		_, err := r.Checkpoint(t)
		return err
	})
}

func (n *testNode) listChangedExtents() []rangeset.Range {
	return slices.Collect(n.replicas[0].GetChangedExtents(1).Runs(rangeset.Range{Count: 1 << 32}))
}

func TestBitmapHasOpenRetiredAndReplayedRecords(t *testing.T) {
	n := newSingleNode(t, 1)
	n.writeClosed(getBlock(blocksPerExtent), 1)
	n.writeAbandoned(getBlock(0), 1)
	n.startBitmap()
	n.writeClosed(getBlock(3*blocksPerExtent-1), 2)
	n.wrapLog(n.replicas[0], getBlock(3*blocksPerExtent))
	n.writeClosed(getBlock(5*blocksPerExtent), 3)
	n.restart(true)
	require.Equal(
		t,
		[]rangeset.Range{{First: 0, Count: 1}, {First: 2, Count: 2}, {First: 5, Count: 1}},
		n.listChangedExtents(),
	)
}

func TestOnlyAFullComparisonDeletesBitmaps(t *testing.T) {
	for condition := range volumestate.ImageReplaced + 1 {
		n := newSingleNode(t, 1)
		n.startBitmap()
		n.runOnFirst(func(t *task.Task, r *Replica) error { return r.SetCondition(t, condition) })
		n.restart(true)
		require.Equal(t, NeedsFullComparison(condition), n.replicas[0].GetBitmaps() == volumestate.Bitmaps{}, condition)
	}
}

func TestForgottenBitmapsStayDeleted(t *testing.T) {
	n := newSingleNode(t, 1)
	n.startBitmap()
	n.runOnFirst(func(t *task.Task, r *Replica) error { r.ForgetBitmaps(); return r.syncLog(t) })
	n.restart(true)
	require.Zero(t, n.replicas[0].GetBitmaps())
}

// Discards of holes add marks, but none of the checksums for which a sparse volume allocates.
func TestCheckpointOnFullDiskDeletesOversizedBitmaps(t *testing.T) {
	const extentCount = 4 << 20
	n := newSingleNode(t, 1)
	n.runOnFirst(func(t *task.Task, r *Replica) error { return r.Resize(t, extentCount*block.ExtentSize, true) })
	n.startBitmap()
	n.host.Disk.Faults.IsFull = true
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		for index := int64(0); index < extentCount; index += 16 {
			r.MarkChanged(getBlock(index * blocksPerExtent))
		}
		_, err := r.Checkpoint(t)
		return err
	})
	n.restart(true)
	require.Zero(t, n.replicas[0].GetBitmaps())
	require.Equal(t, volumestate.Current, n.replicas[0].GetCondition())
}
