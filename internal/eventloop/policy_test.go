package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// applyLoad feeds subject periods with turnCount turns of turnTime each, spread over loopCount loops.
func applyLoad(subject *policy, periodCount, loopCount, turnCount int, turnTime time.Duration) {
	countedPeriodStarts := make([]time.Duration, loopCount)
	for range periodCount {
		for index := range turnCount {
			subject.addTurn(turnTime, &countedPeriodStarts[index%loopCount])
		}
		subject.update(subject.periodStart + policyPeriod)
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
		subject := policy{workerCount: 1, cpuCount: 8, sharedCPUCount: 32, countRunnable: func() int { return test.runnableCount }}
		applyLoad(&subject, 500, 40, test.turnCount, 9*time.Microsecond)
		require.Equal(t, test.expectedWindow, subject.window, name)
		require.Equal(t, test.expectedWorkerCount, subject.workerCount, name)
	}
}

func TestSavingCPUDelaysSpinningAndTheSecondWorker(t *testing.T) {
	for savesCPU, expected := range map[bool]policy{false: {window: replyWindow, workerCount: 2}, true: {workerCount: 1}} {
		subject := policy{savesCPU: savesCPU, workerCount: 1, cpuCount: 8, sharedCPUCount: 32, countRunnable: func() int { return 1 }}
		applyLoad(&subject, 500, 40, 10, 10*time.Microsecond)
		require.Equal(t, expected.window, subject.window)
		applyLoad(&subject, 500, 40, 120, 10*time.Microsecond)
		require.Equal(t, expected.workerCount, subject.workerCount)
	}
}

func TestBurstAddsAWorkerAtOnceAndNotForLong(t *testing.T) {
	subject := policy{workerCount: 1, cpuCount: 8, sharedCPUCount: 32, countRunnable: func() int { return 1 }}
	applyLoad(&subject, 10, 40, 20, 10*time.Microsecond)
	applyLoad(&subject, saturatedPeriodCount, 40, 200, 10*time.Microsecond)
	require.Equal(t, 2, subject.workerCount)
	applyLoad(&subject, 30, 40, 20, 10*time.Microsecond)
	require.Equal(t, 1, subject.workerCount)
}

func TestWorkersDoNotOutnumberBusyLoops(t *testing.T) {
	for _, loopCount := range []int{1, 2} {
		subject := policy{workerCount: 1, cpuCount: 8, sharedCPUCount: 32, countRunnable: func() int { return 1 }}
		applyLoad(&subject, 500, loopCount, 20*loopCount, 100*time.Microsecond)
		require.Equal(t, loopCount, subject.workerCount)
	}
}
