package eventloop

import (
	"bytes"
	"os"
	"strconv"
	"time"
)

// journal/event-loop.md gives the measurements behind these values.
const (
	spinPeriod     = 10 * time.Millisecond
	spinWindowStep = 10 * time.Microsecond
	maxSpinWindow  = 200 * time.Microsecond
	// minBusyTurnCount is the number of turns per period below which a group is idle.
	minBusyTurnCount = 20
	// spinBudget is the share of the time for which the polling worker may be awake.
	spinBudget = 0.8
	// standbyLoad is the load, in cores, above which a second worker spins and spinBudget no longer applies.
	standbyLoad = 0.7
	// longTurn is the duration of a loop's average turn, or of the queued turns per
	// available worker, that justifies waking another worker.
	longTurn = 150 * time.Microsecond
)

// spinPolicy decides how long a worker without work spins before it blocks.
// It adapts once per spinPeriod. The group's mutex guards it.
type spinPolicy struct {
	cpuCount int
	// countRunnable returns the number of runnable threads on the machine.
	countRunnable func() int

	window time.Duration
	isBusy bool
	// load is the moving average of the number of cores that short turns occupy.
	load float64

	// The measurements of the current period.
	periodStart, sleepTime, turnTime time.Duration
	turnCount                        int
}

func (p *spinPolicy) update(now time.Duration) {
	elapsed := now - p.periodStart
	if elapsed < spinPeriod {
		return
	}
	p.isBusy = time.Duration(p.turnCount)*spinPeriod >= minBusyTurnCount*elapsed
	p.load += (float64(p.turnTime)/float64(elapsed) - p.load) / 8
	switch {
	case !p.isBusy:
		p.window, p.load = 0, 0
	case 4*p.countRunnable() > 3*p.cpuCount:
		p.window /= 2 // Spinning would take a CPU from a thread that has work.
	case !p.needsStandby() && float64(elapsed-p.sleepTime) > spinBudget*float64(elapsed):
		p.window = max(p.window-spinWindowStep, 0)
	default:
		p.window = min(p.window+spinWindowStep, maxSpinWindow)
	}
	p.periodStart, p.sleepTime, p.turnTime, p.turnCount = now, 0, 0, 0
}

// needsStandby reports whether one worker is so loaded that events would queue behind its turns.
func (p *spinPolicy) needsStandby() bool { return p.load > standbyLoad }

// getHandOffCost returns the amount of work above which another worker is woken.
// It is lower once the load has made latency matter more than the CPU budget.
func (p *spinPolicy) getHandOffCost() time.Duration {
	if p.needsStandby() && p.window > 0 {
		return longTurn / 2
	}
	return longTurn
}

// countRunnable parses the fourth field of /proc/loadavg, "runnable/total". If
// that fails, it returns a count high enough to disable spinning.
func countRunnable(loadAverage *os.File) int {
	var buffer [128]byte
	length, _ := loadAverage.ReadAt(buffer[:], 0)
	text, _, _ := bytes.Cut(buffer[:length], []byte("/"))
	count, err := strconv.Atoi(string(text[bytes.LastIndexByte(text, ' ')+1:]))
	if err != nil {
		return 1 << 20
	}
	return count
}
