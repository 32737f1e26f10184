package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// applyLoad feeds policy periods with turnCount turns of turnTime each, spread over loopCount loops.
func applyLoad(policy *spinPolicy, periodCount, loopCount, turnCount int, turnTime time.Duration) {
	countedPeriodStarts := make([]time.Duration, loopCount)
	for range periodCount {
		for index := range turnCount {
			policy.addTurn(turnTime, &countedPeriodStarts[index%loopCount])
		}
		policy.update(policy.periodStart + spinPeriod)
	}
}

func TestSpinPolicyFollowsTheLoad(t *testing.T) {
	for name, test := range map[string]struct {
		turnCount, runnableCount int
		expectedWindow           time.Duration
		expectedWorkerCount      int
	}{
		"idle":      {1, 1, 0, 1},
		"light":     {10, 1, replyWindow, 1},
		"dense":     {100, 1, denseWindow, 1},
		"heavy":     {250, 1, denseWindow, 2},
		"contended": {100, 28, 0, 1},
		"pinned":    {100, 16, denseWindow, 1},
		"saturated": {5000, 1, denseWindow, 8},
	} {
		policy := spinPolicy{workerCount: 1, cpuCount: 8, sharedCPUCount: 32, countRunnable: func() int { return test.runnableCount }}
		applyLoad(&policy, 500, 40, test.turnCount, 9*time.Microsecond)
		require.Equal(t, test.expectedWindow, policy.window, name)
		require.Equal(t, test.expectedWorkerCount, policy.workerCount, name)
	}
}

func TestBurstAddsAWorkerAtOnceAndNotForLong(t *testing.T) {
	policy := spinPolicy{workerCount: 1, cpuCount: 8, sharedCPUCount: 32, countRunnable: func() int { return 1 }}
	applyLoad(&policy, 10, 40, 20, 10*time.Microsecond)
	applyLoad(&policy, 1, 40, 200, 10*time.Microsecond)
	require.Equal(t, 2, policy.workerCount)
	applyLoad(&policy, 30, 40, 20, 10*time.Microsecond)
	require.Equal(t, 1, policy.workerCount)
}

func TestWorkersDoNotOutnumberBusyLoops(t *testing.T) {
	for _, loopCount := range []int{1, 2} {
		policy := spinPolicy{workerCount: 1, cpuCount: 8, sharedCPUCount: 32, countRunnable: func() int { return 1 }}
		applyLoad(&policy, 500, loopCount, 20*loopCount, 100*time.Microsecond)
		require.Equal(t, loopCount, policy.workerCount)
	}
}
