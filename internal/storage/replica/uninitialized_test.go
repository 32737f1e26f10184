package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
)

func TestErasureSparesBlocksThatMayHoldWrites(t *testing.T) {
	const index = testBlockCount + 1
	for name, test := range map[string]struct {
		prepare func(t *task.Task, r *Replica) error
		// value is the expected content of the block at index, which has had the value 7.
		value byte
		isBad bool
	}{
		"unwritten":    {func(*task.Task, *Replica) error { return nil }, 0, false},
		"outdated":     {func(t *task.Task, r *Replica) error { return r.SetCondition(t, volumestate.Outdated) }, 0, false},
		"closed write": {func(t *task.Task, r *Replica) error { return writeClosed(t, r, getBlock(index), 2) }, 2, false},
		"open write": {func(t *task.Task, r *Replica) error {
			position, err := writePending(t, r, getBlock(index), 2)
			r.Abandon(position)
			return err
		}, 2, true},
		"dirty":    {func(t *task.Task, r *Replica) error { return r.MarkDirty(t, getBlock(index)) }, 7, true},
		"replaced": {func(t *task.Task, r *Replica) error { return r.SetCondition(t, volumestate.ImageReplaced) }, 7, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNode(t, newTestWorld(1), block.NodeA, 1)
			n.host.Disk.SetBlock(firstImagePath, index, newContent(7, 1))
			n.runOnFirst(func(t *task.Task, r *Replica) error { return r.Resize(t, 2*testLayout.SizeBytes, false) })
			n.runOnFirst(test.prepare)
			n.runOnFirst(func(t *task.Task, r *Replica) error {
				r.MarkUninitialized(t, r.GetBlocks().Count)
				return r.EraseUninitialized(t, r.GetBlocks(), func() Position { r.Reach(r.GetPosition() + 1); return r.GetPosition() })
			})
			found := n.getCopy(index)
			require.Equal(t, getSum(test.value), found.Content)
			require.Equal(t, test.isBad, found.IsBad)
			require.NotEqual(t, checksum.Unknown, found.Stored)
		})
	}
}
