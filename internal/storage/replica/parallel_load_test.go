package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
)

func TestReplicasLoadInParallelAndExcludeCheckpoints(t *testing.T) {
	const loadCount = 8
	n := newTestNode(t, newTestWorld(1), block.NodeA, 1)
	var runningCount, maxRunningCount, lockedCount int
	for index := 1; index <= loadCount; index++ {
		r := New(n.store, n.newScheduler(), uint64(index+1), getTestPaths(index))
		r.Post(func() {
			r.Go(func(running *task.Task) {
				require.NoError(t, r.load(running, func(running *task.Task) error {
					runningCount++
					maxRunningCount = max(maxRunningCount, runningCount)
					running.Sleep(time.Duration(index) * time.Second)
					runningCount--
					return r.createState(running, testLayout)
				}))
			})
		})
	}
	n.world.RunFor(time.Second / 2)
	n.runOnFirst(func(running *task.Task, _ *Replica) error {
		return n.store.runLocked(running, func(*task.Task) error { lockedCount = len(n.store.replicas); return nil })
	})
	require.Equal(t, loadCount, maxRunningCount)
	require.Equal(t, 1+loadCount, lockedCount)
}
