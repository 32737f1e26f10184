package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
)

// A repeated adoption marks every block while the progress of the previous one awaits the peer.
func TestSaveProgressKeepsBlocksThatWereMarkedMeanwhile(t *testing.T) {
	primary, secondary := newNullPair(t, 1)
	v := primary.volumes[0]
	markAll := func(running *task.Task) { require.NoError(t, v.MarkAllUnsynced(running)) }
	primary.RunTask(t, markAll)
	v.markCompared(testBlocks, false)
	isSaved := false
	v.Go(func(running *task.Task) { isSaved = v.SaveProgress(running) == nil })
	primary.RunFor(time.Millisecond)
	require.False(t, isSaved)
	primary.RunTask(t, markAll)
	secondary.RunFor(time.Second)
	primary.RunFor(time.Second)
	require.True(t, isSaved)
	require.Equal(t, v.GetBlocks().Count, v.Replica.GetSets().Dirty.Count())
}

func TestDeferredBlockLeavesDirtySetOnceCompared(t *testing.T) {
	primary, secondary := newNullPair(t, 1)
	v := primary.volumes[0]
	primary.RunTask(t, func(running *task.Task) { require.NoError(t, v.MarkAllUnsynced(running)) })
	v.DeferUnsynced()
	v.markCompared(v.GetBlocks(), false)
	v.Go(func(running *task.Task) { require.NoError(t, v.SaveProgress(running)) })
	primary.RunFor(time.Second)
	secondary.RunFor(time.Second)
	primary.RunFor(time.Second)
	require.Zero(t, v.Replica.GetSets().Dirty.Count())
}
