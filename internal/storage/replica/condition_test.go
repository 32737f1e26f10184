package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
	"twindisk/test/simulation/world"
)

func TestReplicaIsCurrentOnlyOnceThatIsStored(t *testing.T) {
	for _, previous := range []volumestate.Condition{volumestate.RolledBack, volumestate.NeverCopied, volumestate.ImageReplaced} {
		t.Run(previous.String(), func(t *testing.T) {
			n := newTestNode(t, newTestWorld(1), block.NodeA, 1)
			n.runOnFirst(func(t *task.Task, r *Replica) error { return r.SetCondition(t, previous) })
			r := n.replicas[0]
			setCurrent := func(t *task.Task) error { return r.SetCondition(t, volumestate.Current) }

			n.host.Disk.Faults = world.DiskFaults{PathSuffix: ".checkpoint", WriteErrorRate: 1, WriteDelay: time.Second}
			var duringStore volumestate.Condition
			n.world.After(time.Second/2, func() { duringStore = r.GetCondition() })
			require.Error(t, n.run(r.Scheduler, setCurrent))
			require.Equal(t, previous, duringStore)
			require.Equal(t, previous, r.GetCondition())

			n.host.Disk.Faults = world.DiskFaults{}
			require.Equal(t, previous, n.getSummary().Condition)
			n.mustRun(r.Scheduler, setCurrent)
			require.Equal(t, volumestate.Current, r.GetCondition())
			n.restart(true)
			require.Equal(t, volumestate.Current, n.replicas[0].GetCondition())
		})
	}
}

// On a full disk the checkpoint keeps the log from its oldest payload on, and so the clean entry that follows it.
func TestReplayOfPayloadsKeepsDirtySetOfLaterCheckpoint(t *testing.T) {
	n := newNodeWithLog(t, newTestWorld(1), block.NodeA, 1, 32<<20)
	r, blocks := n.replicas[0], rangeset.Range{Count: DefaultMaxPayloadSize / block.Size}
	for blocks.First = 0; blocks.End() <= testBlockCount; blocks.First += blocks.Count {
		n.runOnFirst(func(t *task.Task, r *Replica) error { return writeClosed(t, r, blocks, 1) })
	}
	n.host.Disk.HoldWrites(firstImagePath)
	for blocks.First = 0; blocks.End() <= testBlockCount; blocks.First += blocks.Count {
		require.True(t, n.tryLogging(r, blocks, 2))
	}
	n.runOnFirst(func(t *task.Task, r *Replica) error {
		err := r.MarkDirty(t, getBlock(3))
		r.ClearDirty(getBlock(3))
		return errors.Join(err, t.AwaitError(r.Sync))
	})
	n.stopProcess(true)
	n.host.Disk.TruncateFile(firstImagePath, block.Size)
	n.reopen()
	n.host.Disk.Faults.IsFull = true
	n.runOnFirst(func(t *task.Task, r *Replica) error { return r.SetCondition(t, volumestate.Current) })
	n.host.Disk.TruncateFile(firstImagePath, testLayout.SizeBytes)
	n.restart(true)
	summary := n.getSummary()
	require.Equal(t, volumestate.Current, summary.Condition)
	require.EqualValues(t, testBlockCount, summary.Dirty.Count())
	require.Equal(t, getSum(2), n.getCopy(0).Content)
}
