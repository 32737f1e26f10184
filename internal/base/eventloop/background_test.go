package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyGroupRunsOnlyUrgentBackgroundLoopsOnWorkers(t *testing.T) {
	for _, isUrgent := range []bool{false, true} {
		group := newLoops(t, 1)[0].group
		group.SetPolling(Polling{DenseGap: time.Hour, WorkerCapacity: 1}) // The group always counts as busy.
		loop := group.NewBackgroundLoop()
		t.Cleanup(loop.Close)
		loop.SetUrgent(isUrgent)
		var isOnWorker bool
		loop.Call(func() {
			group.mutex.Lock()
			defer group.mutex.Unlock()
			isOnWorker = group.detachedTurnCount == 0
		})
		require.Equal(t, isUrgent, isOnWorker)
	}
}

// The loop moves between its thread and the workers while timers of both are pending.
func TestBackgroundLoopLosesNoTimerOrPost(t *testing.T) {
	group := newLoops(t, 1)[0].group
	group.SetPolling(Polling{DenseGap: time.Hour, WorkerCapacity: 1})
	loop := group.NewBackgroundLoop()
	t.Cleanup(loop.Close)
	loop.After(time.Hour, func() {})
	const roundCount = 2000
	callCount, done := 0, make(chan struct{})
	countCall := func() {
		callCount++
		if callCount == 2*roundCount {
			close(done)
		}
	}
	for round := range roundCount {
		delay := time.Duration(round%50) * 20 * time.Microsecond
		loop.SetUrgent(round%7 < 2)
		loop.After(delay, countCall)
		loop.Call(func() { loop.After(delay, countCall) })
	}
	receive(t, done)
}
