package simulation

import (
	"errors"
	"flag"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/test/simulation/world"
)

// Simulated time stands still while a callback runs, so no timeout notices a long one. This file measures them in CPU time.

var maxTurnTime = flag.Duration("max-turn", 50*time.Millisecond, "the CPU time that one batch of an event loop's callbacks may take")

// sampleInterval keeps the system call for the thread's CPU time out of most turns.
const sampleInterval = 2 * time.Millisecond

// turnMeter finds the turns of one run that exceed maxTurnTime. The run must be locked to its thread.
type turnMeter struct {
	sampledAt time.Time
	cpuTime   time.Duration
	// longTurns describes each such turn, by the number of its event.
	longTurns map[uint64]string
}

func getThreadTime() time.Duration {
	var now unix.Timespec
	requireNoError(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

func (m *turnMeter) noteTurn(w *world.World, hasEnded bool) {
	if time.Since(m.sampledAt) < sampleInterval {
		return
	}
	cpuTime := getThreadTime()
	if turnTime := cpuTime - m.cpuTime - sampleInterval; hasEnded && turnTime > *maxTurnTime {
		m.longTurns[w.EventCount()] = fmt.Sprintf("at %v: a turn took %v of CPU time, and may take %v", w.Now(), turnTime, *maxTurnTime)
	}
	m.sampledAt, m.cpuTime = time.Now(), cpuTime
}

// runSeed runs scenario. A long turn fails it only if the same turn is long in three runs, which rules out the
// garbage collector and a busy machine.
func runSeed(seed uint64, scenario func(s *simulation)) (traceHash uint64, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	longCounts := map[uint64]int{}
	for runCount := 1; ; runCount++ {
		meter := &turnMeter{sampledAt: time.Now(), cpuTime: getThreadTime(), longTurns: map[uint64]string{}}
		traceHash, err = runOnce(seed, scenario, meter)
		isRepeated := false
		for eventNumber, description := range meter.longTurns {
			longCounts[eventNumber]++
			if longCounts[eventNumber] == 3 {
				return traceHash, errors.New(description)
			}
			isRepeated = isRepeated || longCounts[eventNumber] == runCount
		}
		if err != nil || !isRepeated || *isTracing || *tracedBlock != "" {
			return traceHash, err
		}
	}
}

func TestLongTurnFailsTheRun(t *testing.T) {
	_, err := runSeed(1, func(s *simulation) {
		s.Hosts[nodeA].StartProcess().NewExecutor().Post(func() {
			for startedAt := getThreadTime(); getThreadTime() < startedAt+2**maxTurnTime; {
			}
		})
		s.RunFor(time.Second)
	})
	if err == nil || !strings.Contains(err.Error(), "a turn took") {
		t.Errorf("got the error %v, expected one about a long turn", err)
	}
}
