package task_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
)

func TestProgressCoversChildrenButNoPollingOrOtherTasks(t *testing.T) {
	runTask(t, func(main *task.Task, own, other *task.Scheduler) {
		var progress task.Progress
		main.SetProgress(&progress)
		require.NoError(t, task.ForEach(main, []int{0}, 1, func(child *task.Task, _ int) error {
			return child.Call(other, func(remote *task.Task) error {
				remote.Sleep(time.Second)
				require.False(t, progress.HasAdvanced())
				remote.Yield()
				require.True(t, progress.HasAdvanced())
				return nil
			})
		}))
		require.True(t, progress.HasAdvanced())

		var changed task.Condition
		isDone := false
		own.Go(func(unrelated *task.Task) { // It reuses the child's coroutine.
			unrelated.Yield()
			isDone = true
			changed.Notify()
		})
		main.WaitUntil(&changed, func() bool { return isDone })
		require.False(t, progress.HasAdvanced())
	})
}
