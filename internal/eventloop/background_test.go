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
