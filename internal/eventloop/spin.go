package eventloop

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"runtime"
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

	// busyLoad is the load, in cores, from which a few long turns count as busy too.
	busyLoad = 0.175

	// A load of L cores gets L + spareFactor*sqrt(L) workers, which keeps the share of
	// events that find them all in a turn about constant.
	spareFactor = 0.55
	// A worker is also added when they all spend saturatedLoad of a single period in turns.
	saturatedLoad = 0.95
	// shrinkMargin keeps the number of workers from oscillating.
	shrinkMargin = 0.85
)

// spinPolicy decides how many workers run, and how long one without work spins
// before it blocks. It adapts once per spinPeriod. The group's mutex guards it.
type spinPolicy struct {
	// cpuCount bounds the workers, and sharedCPUCount is what the runnable threads compete for.
	cpuCount, sharedCPUCount int
	// countRunnable returns the number of runnable threads on the machine.
	countRunnable func() int

	workerCount int
	window      time.Duration
	// isContended means that spinning would take a CPU from a thread that has work.
	isBusy, isContended bool
	// load is the average number of cores that turns occupy, and turnRate their average number per second.
	load, turnRate float64
	// loopCount is the recent average of the distinct loops that run in a period.
	loopCount float64
	// runnableCount is the average of countRunnable.
	runnableCount float64

	// The measurements of the current period.
	periodStart, sampledAt, turnTime time.Duration
	turnCount, periodLoopCount       int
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
	p.loopCount += (float64(p.periodLoopCount) - p.loopCount) / 4
	p.periodStart, p.turnTime, p.turnCount, p.periodLoopCount = now, 0, 0, 0

	p.isBusy = p.turnRate >= busyTurnRate || p.load > busyLoad
	if p.isBusy && now-p.sampledAt >= contentionPeriod {
		p.sampledAt = now
		p.runnableCount += (float64(min(p.countRunnable(), 2*p.sharedCPUCount)) - p.runnableCount) / 4
	}
	p.isContended = 4*p.runnableCount > 3*float64(p.sharedCPUCount)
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
	if periodLoad > float64(p.workerCount)*saturatedLoad {
		// The average catches up with a burst, and decays again if the burst was short.
		p.load = max(p.load, getCapacity(p.workerCount))
	}
	if p.load >= getCapacity(p.workerCount) {
		p.workerCount++
	}
	for p.load < getCapacity(p.workerCount-1)*shrinkMargin {
		p.workerCount--
	}
	// A loop runs on one worker at a time. More workers than loops would only pass it between their caches.
	p.workerCount = max(1, min(p.workerCount, p.cpuCount, int(p.loopCount+0.3)))
}

// getCapacity returns the highest load, in cores, for which workerCount workers suffice.
func getCapacity(workerCount int) float64 {
	root := (math.Sqrt(spareFactor*spareFactor+4*float64(workerCount)) - spareFactor) / 2
	return root * root
}

// addTurn records a turn of the loop that owns countedPeriodStart. Clamping keeps a preemption from looking like load.
func (p *spinPolicy) addTurn(duration time.Duration, countedPeriodStart *time.Duration) {
	if *countedPeriodStart != p.periodStart {
		*countedPeriodStart = p.periodStart
		p.periodLoopCount++
	}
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

// countSharedCPUs returns the machine's CPUs, also for a process that is pinned to a few: the
// runnable count covers them all. Under a CPU quota, which spinning uses up, it returns the quota.
func countSharedCPUs() int {
	if quota := runtime.GOMAXPROCS(0); quota < runtime.NumCPU() {
		return quota
	}
	cpus, _ := filepath.Glob("/sys/devices/system/cpu/cpu[0-9]*") // The pattern is valid.
	return max(len(cpus), runtime.NumCPU())
}
