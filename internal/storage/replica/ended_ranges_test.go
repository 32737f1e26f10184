package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
)

func TestEndedRangesCloseOnlyTheirRecordsOnThePeer(t *testing.T) {
	n := newSingleNode(t, 2)
	for _, r := range n.replicas {
		n.mustRun(r.Scheduler, func(t *task.Task) (err error) {
			for index := int64(0); err == nil && index < 7; index++ {
				_, err = writePending(t, r, getBlock(index), 1)
			}
			return err
		})
	}
	var ranges, repeated []PositionRange
	n.runOnFirst(func(_ *task.Task, r *Replica) error {
		for _, position := range []Position{7, 3, 4, 6} {
			r.CloseRecord(position, false)
		}
		ranges, repeated = r.TakeEndedRanges(), r.TakeEndedRanges()
		return nil
	})
	require.Equal(t, []PositionRange{{3, 4}, {6, 7}}, ranges)
	require.Empty(t, repeated)

	peer := n.replicas[1]
	n.mustRun(peer.Scheduler, func(*task.Task) error {
		for _, positions := range ranges {
			peer.CloseRange(positions)
		}
		return nil
	})
	for _, r := range n.replicas {
		var positions []Position
		for _, record := range r.pending.Items() {
			positions = append(positions, record.position)
		}
		require.Equal(t, []Position{1, 2, 5}, positions)
		require.Zero(t, r.GetClosedPosition())
	}
}
