package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEarlierTimerInterruptsTheWaitForALaterOne(t *testing.T) {
	group, err := NewGroup()
	require.NoError(t, err)
	defer group.Close()
	loop, err := group.NewLoop()
	require.NoError(t, err)
	defer loop.Close()

	fired := make(chan time.Duration, 4)
	for _, delay := range []time.Duration{never, time.Hour} {
		loop.After(delay, func() { fired <- delay })
	}
	for _, delay := range []time.Duration{20 * time.Millisecond, 0} {
		require.Eventually(t, func() bool {
			group.mutex.Lock()
			defer group.mutex.Unlock()
			return group.isPollerAsleep
		}, time.Minute, time.Millisecond)
		startedAt := time.Now()
		loop.After(delay, func() { fired <- delay })
		require.Equal(t, delay, <-fired)
		require.GreaterOrEqual(t, time.Since(startedAt), delay)
	}
}
