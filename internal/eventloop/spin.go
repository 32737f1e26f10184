package eventloop

import (
	"bytes"
	"os"
	"strconv"
	"time"
)

const (
	spinPeriod     = 10 * time.Millisecond
	spinWindowStep = 10 * time.Microsecond
	// minBusyTurnCount is the number of turns per period below which a group is idle.
	minBusyTurnCount = 20
	// shrinkMargin keeps the number of workers from oscillating.
	shrinkMargin = 0.85
)

var (
	maxSpinWindow = time.Duration(tune("WINDOW", 500)) * time.Microsecond
	// spinBudget is the share of the time for which the polling worker may be awake.
	spinBudget = tune("BUDGET", 80) / 100
	// workerLoad is the share of its time that a worker may spend in turns before another is added.
	workerLoad = tune("LOAD", 70) / 100
	minWorkers = int(tune("WORKERS", 1))
)

func tune(name string, value float64) float64 {
	if parsed, err := strconv.ParseFloat(os.Getenv("TUNE_"+name), 64); err == nil {
		return parsed
	}
	return value
}

// spinPolicy decides how long a worker without work spins before it blocks.
// It adapts once per spinPeriod. The group's mutex guards it.
type spinPolicy struct {
	cpuCount int
	// countRunnable returns the number of runnable threads on the machine.
	countRunnable func() int

	window time.Duration
	// workerCount is the number of workers that the load needs.
	workerCount int
	// isContended means that spinning would take a CPU from a thread that has work.
	isBusy, isContended bool
	// load is the moving average of the number of cores that turns occupy.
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
	p.isContended = p.isBusy && 4*p.countRunnable() > 3*p.cpuCount
	if capacity := float64(p.workerCount) * workerLoad; p.load > capacity {
		p.workerCount = min(p.workerCount+1, p.cpuCount)
	} else if p.load < (capacity-workerLoad)*shrinkMargin && p.workerCount > minWorkers {
		p.workerCount--
	}
	p.workerCount = max(p.workerCount, minWorkers)
	switch {
	case !p.isBusy:
		p.window = 0
	case p.isContended:
		p.window /= 2
	case p.workerCount == 1 && float64(elapsed-p.sleepTime) > spinBudget*float64(elapsed):
		p.window = max(p.window-spinWindowStep, 0)
	default:
		p.window = min(p.window+spinWindowStep, maxSpinWindow)
	}
	p.periodStart, p.sleepTime, p.turnTime, p.turnCount = now, 0, 0, 0
}

// addTurn records a turn. Clamping keeps a preemption from looking like load.
func (p *spinPolicy) addTurn(duration time.Duration) {
	p.turnCount++
	p.turnTime += min(duration, stallTimeout)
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
