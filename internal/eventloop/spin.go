package eventloop

import (
	"bytes"
	"os"
	"strconv"
	"time"
)

// journal/event-loop.md has the measurements behind these values.
const (
	spinPeriod = 2 * time.Millisecond
	// contentionPeriod is how often the machine's load is read.
	contentionPeriod = 10 * time.Millisecond
	// loadSmoothing is the number of periods over which load and turn rate are averaged.
	loadSmoothing = 32

	// From busyTurnRate turns per second, a worker spins for replyWindow, which spans a round
	// trip to the peer. From denseTurnRate it spins for denseWindow, and so hardly ever sleeps.
	busyTurnRate, denseTurnRate = 2_000, 12_000
	replyWindow, denseWindow    = 100 * time.Microsecond, 500 * time.Microsecond

	// A worker is added when the workers spend workerLoad of their time in turns on
	// average, or saturatedLoad in a single period.
	workerLoad, saturatedLoad = 0.7, 0.95
	// shrinkMargin keeps the number of workers from oscillating.
	shrinkMargin = 0.85
)

// spinPolicy decides how many workers run, and how long one without work spins
// before it blocks. It adapts once per spinPeriod. The group's mutex guards it.
type spinPolicy struct {
	cpuCount int
	// countRunnable returns the number of runnable threads on the machine.
	countRunnable func() int

	workerCount int
	window      time.Duration
	// isContended means that spinning would take a CPU from a thread that has work.
	isBusy, isContended bool
	// load is the average number of cores that turns occupy, and turnRate their average number per second.
	load, turnRate float64
	// runnableCount is the average of countRunnable.
	runnableCount float64

	// The measurements of the current period.
	periodStart, sampledAt, turnTime time.Duration
	turnCount                        int
}

func (p *spinPolicy) update(now time.Duration) {
	elapsed := now - p.periodStart
	if elapsed < spinPeriod {
		return
	}
	weight := min(1, float64(elapsed)/float64(loadSmoothing*spinPeriod))
	periodLoad := float64(p.turnTime) / float64(elapsed)
	p.load += weight * (periodLoad - p.load)
	p.turnRate += weight * (float64(p.turnCount)/elapsed.Seconds() - p.turnRate)
	p.periodStart, p.turnTime, p.turnCount = now, 0, 0

	p.isBusy = p.turnRate >= busyTurnRate || p.load > workerLoad/4
	if p.isBusy && now-p.sampledAt >= contentionPeriod {
		p.sampledAt = now
		p.runnableCount += (float64(min(p.countRunnable(), 2*p.cpuCount)) - p.runnableCount) / 4
	}
	p.isContended = 4*p.runnableCount > 3*float64(p.cpuCount)
	p.adaptWorkerCount(periodLoad)
	switch {
	case !p.isBusy || p.isContended:
		p.window = 0
	case p.turnRate < denseTurnRate:
		p.window = replyWindow
	default:
		p.window = denseWindow
	}
}

func (p *spinPolicy) adaptWorkerCount(periodLoad float64) {
	count := float64(p.workerCount)
	switch {
	case p.load > count*workerLoad || periodLoad > count*saturatedLoad:
		// The average catches up with a burst, and decays again if the burst was short.
		p.workerCount, p.load = min(p.workerCount+1, p.cpuCount), max(p.load, count*workerLoad)
	case p.load < (count-1)*workerLoad*shrinkMargin:
		p.workerCount = max(1, int(p.load/workerLoad/shrinkMargin)+1)
	}
}

// addTurn records a turn. Clamping keeps a preemption from looking like load.
func (p *spinPolicy) addTurn(duration time.Duration) {
	p.turnCount++
	p.turnTime += min(duration, spinPeriod/2)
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
