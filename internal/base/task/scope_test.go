package task_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
)

func TestEndOfScopeInterruptsEveryWait(t *testing.T) {
	runTask(t, func(main *task.Task, own, _ *task.Scheduler) {
		var scope task.Scope
		var mutex task.Mutex
		require.NoError(t, scope.Lock(main, &mutex))
		require.NoError(t, scope.Sleep(main, time.Second))
		waits := []func(*task.Task) error{
			func(child *task.Task) error { return scope.Sleep(child, time.Minute) },
			func(child *task.Task) error { return scope.Lock(child, &mutex) },
			func(child *task.Task) error {
				return scope.WaitUntil(child, &task.Condition{}, func() bool { return false })
			},
		}
		startedAt := own.Now()
		own.After(time.Second, func() { scope.End(errTest); scope.End(errors.New("later error")) })
		require.NoError(t, task.ForEach(main, waits, len(waits), func(child *task.Task, wait func(*task.Task) error) error {
			require.Equal(t, errTest, wait(child))
			return nil
		}))
		require.Less(t, own.Now()-startedAt, 2*time.Second)
		mutex.Unlock()
		require.Equal(t, errTest, scope.Lock(main, &mutex))
		mutex.Lock(main) // Would wait forever if the failed Lock had taken it.
	})
}

func TestRunSucceedsOnlyWithinItsScope(t *testing.T) {
	runTask(t, func(main *task.Task, _, _ *task.Scheduler) {
		var scope task.Scope
		require.NoError(t, scope.Run(main, func(*task.Task) error { return nil }))
		require.ErrorIs(t, scope.Run(main, func(*task.Task) error { scope.End(errTest); return nil }), errTest)
		require.Equal(t, errTest, scope.Run(main, func(*task.Task) error { return errors.New("the body ran") }))
	})
}
