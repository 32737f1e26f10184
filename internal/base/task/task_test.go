package task_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/task"
	"twindisk/test/simulation/world"
)

var errTest = errors.New("test error")

// runTask runs body to its end in virtual time, with a second scheduler beside its own.
func runTask(t *testing.T, body func(main *task.Task, own, other *task.Scheduler)) {
	w := world.New(1, world.DefaultConfig())
	process, isDone := w.Hosts[0].StartProcess(), false
	own, other := task.NewScheduler(process.NewExecutor()), task.NewScheduler(process.NewExecutor())
	own.Post(func() { own.Go(func(main *task.Task) { body(main, own, other); isDone = true }) })
	require.True(t, w.RunUntil(time.Hour, func() bool { return isDone }), "the task never ended")
}

func TestWaitsReturnTheirResults(t *testing.T) {
	runTask(t, func(main *task.Task, own, other *task.Scheduler) {
		main.Await(func(resume func()) { resume() })
		require.Equal(t, errTest, main.Offload(func() error { return errTest }))
		startedAt := own.Now()
		require.Equal(t, errTest, main.Call(other, func(remote *task.Task) error {
			other.Defer(func() {}) // The world panics unless this runs on the other executor.
			remote.Sleep(time.Second)
			return errTest
		}))
		own.Defer(func() {})
		require.GreaterOrEqual(t, own.Now()-startedAt, time.Second)
	})
}

func TestMutexExcludesAcrossWaits(t *testing.T) {
	runTask(t, func(main *task.Task, _, _ *task.Scheduler) {
		var mutex task.Mutex
		counter := 0
		require.NoError(t, task.ForEach(main, make([]int, 20), 20, func(child *task.Task, _ int) error {
			mutex.Lock(child)
			defer mutex.Unlock()
			previous := counter
			child.Sleep(time.Millisecond)
			counter = previous + 1
			return nil
		}))
		require.Equal(t, 20, counter)
	})
}

func TestForEachLimitsParallelismAndStopsAtFirstError(t *testing.T) {
	runTask(t, func(main *task.Task, _, _ *task.Scheduler) {
		var started []int
		runningCount, maxRunningCount := 0, 0
		err := task.ForEach(main, []int{1, 9, 2, 4, 5}, 2, func(child *task.Task, seconds int) error {
			started, runningCount = append(started, seconds), runningCount+1
			maxRunningCount = max(maxRunningCount, runningCount)
			child.Sleep(time.Duration(seconds) * time.Second)
			runningCount--
			return map[int]error{2: errTest, 9: errors.New("a later error")}[seconds]
		})
		require.Equal(t, errTest, err)
		require.Equal(t, []int{1, 9, 2}, started)
		require.Equal(t, [2]int{0, 2}, [2]int{runningCount, maxRunningCount})
	})
}

func TestAbandonUnwindsWaitingTask(t *testing.T) {
	scheduler, isUnwound := task.NewScheduler(nil), false
	scheduler.Go(func(waiter *task.Task) {
		defer func() { isUnwound = true }()
		waiter.Await(func(func()) {})
		t.Error("an abandoned task continued")
	})
	scheduler.Abandon()
	require.True(t, isUnwound)
}

func raisePanic(value any) { panic(value) }

func TestPanicReachesCallerWithTheStackOfItsTask(t *testing.T) {
	for _, value := range []any{errTest, "text", 7} {
		var recovered any
		func() {
			defer func() { recovered = recover() }()
			scheduler := task.NewScheduler(nil)
			scheduler.Go(func(*task.Task) { scheduler.Go(func(*task.Task) { raisePanic(value) }) })
		}()
		failure, isPanicError := recovered.(*task.PanicError)
		require.True(t, isPanicError)
		require.Equal(t, value, failure.Value)
		require.ErrorContains(t, failure, "task_test.raisePanic")
	}
}
