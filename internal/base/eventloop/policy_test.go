package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const microsecond = time.Microsecond

// recordTurns records one second of turns from start, one in each interval, and returns the end time.
func recordTurns(p *policy, start, interval, duration time.Duration, isBulk bool) time.Duration {
	for now := start; now < start+time.Second; now += interval {
		p.recordTurnStart(now)
		p.recordTurnEnd(now+duration, duration, isBulk)
	}
	return start + time.Second
}

func TestWorkersFollowTheLoad(t *testing.T) {
	for name, test := range map[string]struct {
		interval, duration time.Duration
		isBulk             bool
		expectedCount      int
	}{
		"half a core of small turns": {20 * microsecond, 10 * microsecond, false, 1},
		"saturated by short turns":   {10 * microsecond, 10 * microsecond, false, 2},
		"five cores of small turns":  {2 * microsecond, 10 * microsecond, false, 3},
		"rare bulk turns":            {5000 * microsecond, 100 * microsecond, true, 1},
		"frequent bulk turns":        {400 * microsecond, 100 * microsecond, true, 1},
		"two cores of bulk turns":    {50 * microsecond, 100 * microsecond, true, 4},
		"five cores of bulk turns":   {20 * microsecond, 100 * microsecond, true, 6},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPolicy(16)
			now := recordTurns(&p, 0, test.interval, test.duration, test.isBulk)
			require.Equal(t, test.expectedCount, p.countLoadedWorkers())
			recordTurns(&p, now, time.Millisecond, 10*microsecond, false)
			require.Equal(t, 1, p.countLoadedWorkers(), "after the load")
		})
	}
}

func TestBulkTurnsAddWorkersOnlyBesideManyUnusedCPUs(t *testing.T) {
	for _, test := range []struct {
		cpuCount      int
		isCrowded     bool
		expectedCount int
	}{{32, false, 4}, {32, true, 3}, {8, false, 3}} {
		p := newPolicy(test.cpuCount)
		p.isCrowded = func() bool { return test.isCrowded }
		recordTurns(&p, 0, 50*microsecond, 100*microsecond, true)
		require.Equal(t, test.expectedCount, p.countLoadedWorkers(), "%+v", test)
	}
}

func TestWorkersSpinOnlyBesideUnusedCPUs(t *testing.T) {
	for _, test := range []struct {
		cpuCount                  int
		polling                   Polling
		isCrowded, isSpinExpected bool
	}{{16, BalancedPolling, false, true}, {16, BalancedPolling, true, false}, {2, BalancedPolling, false, false}, {16, NoPolling, false, false}} {
		p := newPolicy(test.cpuCount)
		p.Polling, p.isCrowded = test.polling, func() bool { return test.isCrowded }
		p.recordDemand(2, recordTurns(&p, 0, 20*microsecond, 10*microsecond, false))
		for index := range 2 {
			require.Equal(t, test.isSpinExpected, p.getSpinDeadline(index) > 0, "worker %d of %+v", index, test)
		}
	}
}

func TestOnlyDemandedWorkersSpinUnderLightLoad(t *testing.T) {
	p := newPolicy(16)
	now := recordTurns(&p, 0, 500*microsecond, 10*microsecond, false)
	require.Zero(t, p.getSpinDeadline(0))
	p.recordDemand(2, now+standbyDuration)
	for index, expected := range []time.Duration{now + standbyDuration, now + standbyDuration, 0} {
		require.Equal(t, expected, p.getSpinDeadline(index), "worker %d", index)
	}
}

func TestOnlyASustainedLoadSpinsForLong(t *testing.T) {
	p := newPolicy(16)
	now := recordTurns(&p, 0, 500*microsecond, 10*microsecond, false)
	for ; !p.isDense(); now += 20 * microsecond {
		p.recordTurnStart(now)
	}
	require.Equal(t, p.activeAt+briefSpinDuration, p.getSpinDeadline(0))
	recordTurns(&p, now, 20*microsecond, 10*microsecond, false)
	require.Equal(t, p.activeAt+p.SpinDuration, p.getSpinDeadline(0))
}

func TestOnlyASustainedLoadSpinsForTheDisk(t *testing.T) {
	p := newPolicy(16)
	p.Polling, p.isCrowded = BalancedSecondaryPolling, func() bool { return false }
	now := recordTurns(&p, 0, 500*microsecond, 10*microsecond, false)
	p.recordSubmission(now)
	require.Zero(t, p.getSpinDeadline(0))
	now = recordTurns(&p, now, 20*microsecond, 10*microsecond, false)
	p.recordSubmission(now)
	require.Equal(t, now+submissionStandby, p.getSpinDeadline(0))
	require.Zero(t, p.getSpinDeadline(1))
}
