package eventloop

import (
	"testing"
	"time"
)

// recordTurns records one second of turns from start, one in each interval, and returns the end time.
func recordTurns(p *policy, start, interval, duration time.Duration, byteCount int) time.Duration {
	for now := start; now < start+time.Second; now += interval {
		p.recordTurnStart(now)
		p.recordTurnEnd(now+duration, duration)
	}
	return start + time.Second
}

func TestWorkersFollowTheLoad(t *testing.T) {
	const microsecond = time.Microsecond
	for name, test := range map[string]struct {
		interval, duration       time.Duration
		byteCount, expectedCount int
	}{
		"half a core of small turns": {20 * microsecond, 10 * microsecond, 4096, 1},
		"saturated by short turns":   {10 * microsecond, 10 * microsecond, 4096, 2},
		"saturated by long turns":    {2000 * microsecond, 2000 * microsecond, 4096, 2},
		"rare bulk turns":            {5000 * microsecond, 100 * microsecond, bulkTurnBytes, 1},
		"frequent bulk turns":        {400 * microsecond, 100 * microsecond, bulkTurnBytes, 2},
		"two cores of bulk turns":    {50 * microsecond, 100 * microsecond, bulkTurnBytes, 3},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPolicy(16)
			now := recordTurns(&p, 0, test.interval, test.duration, test.byteCount)
			if count := p.countLoadedWorkers(); count != test.expectedCount {
				t.Errorf("the worker limit is %d, expected %d", count, test.expectedCount)
			}
			recordTurns(&p, now, time.Millisecond, 10*microsecond, 4096)
			if count := p.countLoadedWorkers(); count != 1 {
				t.Errorf("the worker limit is %d after the load, expected 1", count)
			}
		})
	}
}

func TestWorkersSpinOnlyBesideUnusedCPUs(t *testing.T) {
	for _, test := range []struct {
		cpuCount                  int
		isCrowded, isSpinExpected bool
	}{{16, false, true}, {16, true, false}, {2, false, false}} {
		p := newPolicy(test.cpuCount)
		recordTurns(&p, 0, 20*time.Microsecond, 10*time.Microsecond, 4096)
		if spins := p.getSpinDeadline(0, test.isCrowded) > 0; spins != test.isSpinExpected {
			t.Errorf("spins is %t for %+v", spins, test)
		}
	}
}
