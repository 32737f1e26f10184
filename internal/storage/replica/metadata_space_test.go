package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
)

// These writes congest the table of a sparse volume that cannot allocate.
const scatteredWriteCount, scatteredStride = 5000, checksum.SegmentBlockCount

// newLargeSparseNode returns a node whose volume has a segment for each scattered write.
func newLargeSparseNode(t *testing.T) *testNode {
	n := newSingleNode(t, 1)
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		return r.Resize(t, scatteredWriteCount*scatteredStride*block.Size, true)
	})
	return n
}

// closeScatteredWrites gives the table one sum in each segment on a full disk, and returns the first error of MakeRoom.
func (n *testNode) closeScatteredWrites(sum checksum.Sum, flags entryFlags) error {
	n.host.Disk.Faults.IsFull = true
	r := n.replicas[0]
	return n.run(r.Scheduler, func(t *task.Task) (err error) {
		for index := int64(0); index < scatteredWriteCount && err == nil; index++ {
			r.storeResult(Record{Blocks: getBlock(index * scatteredStride), Sums: []checksum.Sum{sum}}, flags)
			err = r.MakeRoom(t)
		}
		return err
	})
}

// A dirty block keeps its run, for which the state has room, and so has the dirty set.
func TestZerosOverUnwrittenBlocksNeedNoSpaceUnlessTheyAreDirty(t *testing.T) {
	require.NoError(t, newLargeSparseNode(t).closeScatteredWrites(checksum.Zero, 0))
	require.Error(t, newLargeSparseNode(t).closeScatteredWrites(checksum.Zero, flagDirty))
}
