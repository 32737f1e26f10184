package eventloop

import (
	"math"
	"time"
)

// journal/shards.md has the measurements behind these values.
const (
	policyPeriod = 2 * time.Millisecond
	// contentionPeriod is how often the machine's load is read.
	contentionPeriod = 20 * time.Millisecond
	// loadSmoothing is the number of periods over which load and turn rate are averaged.
	loadSmoothing = 32

	// From busyTurnRate turns per second or a load of busyLoad cores, a worker spins for replyWindow, which
	// spans a round trip to the peer. From denseTurnRate or denseLoad it spins for denseWindow, and so hardly ever sleeps.
	busyTurnRate, denseTurnRate = 1_000, 12_000
	busyLoad, denseLoad         = 0.175, 0.45
	replyWindow, denseWindow    = 100 * time.Microsecond, 500 * time.Microsecond

	// A load of L cores gets L + spareFactor*sqrt(L) workers, which keeps the share of
	// events that find them all in a turn about constant. One worker serves half a core.
	spareFactor = 0.7
	// With savesCPU, one worker serves up to singleWorkerCapacity cores.
	singleWorkerCapacity = 0.7
	// A worker is also added when they all spend saturatedLoad of saturatedPeriodCount periods in turns.
	saturatedLoad, saturatedPeriodCount = 0.95, 2
	// shrinkMargin keeps the number of workers from oscillating.
	shrinkMargin = 0.9
)

// policy decides how many workers run, and how long one without work spins
// before it blocks. It adapts once per policyPeriod. The group's mutex guards it.
type policy struct {
	// cpuCount bounds the workers, and sharedCPUCount is what the runnable threads compete for.
	cpuCount, sharedCPUCount int
	// countRunnable returns the number of runnable threads on the machine.
	countRunnable func() int
	savesCPU      bool

	workerCount int
	window      time.Duration
	// isContended means that spinning would take a CPU from a thread that has work.
	isBusy, isContended bool
	// load is the average number of cores that turns occupy, and turnRate their average number per second.
	load, turnRate float64
	// loopCount is the recent average of the distinct loops that run in a period.
	loopCount float64
	// runnableCount is the average of countRunnable.
	runnableCount  float64
	saturatedCount int

	// The measurements of the current period.
	periodStart, sampledAt, turnTime time.Duration
	turnCount, periodLoopCount       int
}

// update reports whether a period has ended.
func (p *policy) update(now time.Duration) bool {
	elapsed := now - p.periodStart
	if elapsed < policyPeriod {
		return false
	}
	weight := min(1, float64(elapsed)/float64(loadSmoothing*policyPeriod))
	periodLoad := float64(p.turnTime) / float64(elapsed)
	p.load += weight * (periodLoad - p.load)
	p.turnRate += weight * (float64(p.turnCount)/elapsed.Seconds() - p.turnRate)
	p.loopCount += (float64(p.periodLoopCount) - p.loopCount) / 4
	p.periodStart, p.turnTime, p.turnCount, p.periodLoopCount = now, 0, 0, 0

	p.isBusy = p.turnRate >= busyTurnRate || p.load > busyLoad
	if p.isBusy && now-p.sampledAt >= contentionPeriod {
		p.sampledAt = now
		p.runnableCount += (float64(min(p.countRunnable(), 2*p.sharedCPUCount)) - p.runnableCount) / 3
	}
	p.isContended = 4*p.runnableCount > 3*float64(p.sharedCPUCount)
	p.adaptWorkerCount(periodLoad)
	switch {
	case !p.isBusy || p.isContended:
		p.window = 0
	case p.turnRate >= denseTurnRate || p.load >= denseLoad:
		p.window = denseWindow
	case p.savesCPU:
		p.window = 0
	default:
		p.window = replyWindow
	}
	return true
}

func (p *policy) adaptWorkerCount(periodLoad float64) {
	if p.saturatedCount++; periodLoad < float64(p.workerCount)*saturatedLoad {
		p.saturatedCount = 0
	}
	if p.saturatedCount >= saturatedPeriodCount {
		// The average catches up with a burst, and decays again if the burst was short.
		p.load = max(p.load, p.getCapacity(p.workerCount))
	}
	if p.load >= p.getCapacity(p.workerCount) {
		p.workerCount++
	}
	for p.load < p.getCapacity(p.workerCount-1)*shrinkMargin {
		p.workerCount--
	}
	// A loop runs on one worker at a time. More workers than loops would only pass it between their caches.
	p.workerCount = max(1, min(p.workerCount, p.cpuCount, int(p.loopCount+0.3)))
}

// getCapacity returns the highest load, in cores, for which workerCount workers suffice.
func (p *policy) getCapacity(workerCount int) float64 {
	if workerCount == 1 && p.savesCPU {
		return singleWorkerCapacity
	}
	root := (math.Sqrt(spareFactor*spareFactor+4*float64(workerCount)) - spareFactor) / 2
	return root * root
}

// addTurn records a turn of the loop that owns countedPeriodStart. Clamping keeps a preemption from looking like load.
func (p *policy) addTurn(duration time.Duration, countedPeriodStart *time.Duration) {
	if *countedPeriodStart != p.periodStart {
		*countedPeriodStart = p.periodStart
		p.periodLoopCount++
	}
	p.turnCount++
	p.turnTime += min(duration, policyPeriod/2)
}
