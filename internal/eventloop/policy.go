package eventloop

import (
	"math"
	"time"
)

// Polling trades CPU time against latency. journal/flat-worker.md has the measurements behind the values in this file.
type Polling struct {
	// While turns follow each other within DenseGap on average, a worker without work spins for up to SpinDuration.
	DenseGap, SpinDuration time.Duration
	// WorkerCapacity is the share of a core that small turns may take of one worker.
	WorkerCapacity float64
}

// The presets of Polling.
var (
	BalancedPolling = Polling{DenseGap: 35 * time.Microsecond, SpinDuration: 500 * time.Microsecond, WorkerCapacity: 0.9}
	// LowestLatencyPolling also spins under light load, and starts a second worker early.
	LowestLatencyPolling = Polling{DenseGap: 500 * time.Microsecond, SpinDuration: 5 * time.Millisecond, WorkerCapacity: 0.4}
	// NoPolling never spins.
	NoPolling = Polling{DenseGap: 35 * time.Microsecond, WorkerCapacity: 0.9}
)

const (
	// A turn that announces bulkTurnBytes is a bulk turn. From minBulkLoad cores of those, they get workers of their own.
	bulkTurnBytes, minBulkLoad = 48 << 10, 0.1
	// The load is measured in each loadPeriod. Loads and gaps are averaged over smoothingCount samples.
	loadPeriod, smoothingCount = time.Millisecond, 64
	// A worker leaves only if the others would suffice for shrinkMargin times the load.
	shrinkMargin = 1.15
	// burstDuration is how long the workers of a burst stay after the latest need for them.
	burstDuration = 10 * time.Millisecond
	// From a mean gap of idleGap, sleeping threads park in the Go runtime.
	idleGap = 2 * time.Millisecond
)

// policy decides how many workers are awake, and how long one without work spins. The group's mutex guards it.
//
// Waking a thread costs more than a small request, and in a virtual machine it can take the waker's CPU for
// milliseconds. So workers follow the load over tens of milliseconds, and only a burst adds one at once.
type policy struct {
	Polling
	cpuCount int

	small, bulk loadMeter
	periodStart time.Duration
	// loadedCount is the number of workers that the load needs. A burst needs burstCount until burstEnd.
	loadedCount, burstCount int
	burstEnd                time.Duration
	// meanGap is the average time from activeAt, the latest start or end of a turn, to the start of the next.
	meanGap, activeAt time.Duration
}

// loadMeter measures one kind of turn.
type loadMeter struct {
	// cores is the average load, and periodTime the sum of the current period's turns.
	cores      float64
	periodTime time.Duration
}

func (m *loadMeter) endPeriod(elapsed time.Duration) {
	weight := min(1, float64(elapsed)/float64(smoothingCount*loadPeriod))
	m.cores += weight * (float64(m.periodTime)/float64(elapsed) - m.cores)
	m.periodTime = 0
}

func newPolicy(cpuCount int) policy {
	return policy{Polling: BalancedPolling, cpuCount: cpuCount, loadedCount: 1, meanGap: idleGap}
}

func (p *policy) recordTurnStart(now time.Duration) {
	gap := min(max(now-p.activeAt, 0), smoothingCount*idleGap)
	p.meanGap += (gap - p.meanGap) / smoothingCount
	p.activeAt = max(p.activeAt, now)
	if elapsed := now - p.periodStart; elapsed >= loadPeriod {
		p.small.endPeriod(elapsed)
		p.bulk.endPeriod(elapsed)
		p.periodStart = now
		p.loadedCount = min(max(p.loadedCount, p.countWorkers(1)), p.countWorkers(shrinkMargin))
	}
}

// recordTurnEnd limits duration, so that a preemption does not look like load.
func (p *policy) recordTurnEnd(now, duration time.Duration, announcedBytes int) {
	p.activeAt = max(p.activeAt, now)
	meter := &p.small
	if announcedBytes >= bulkTurnBytes {
		meter = &p.bulk
	}
	meter.periodTime += min(duration, maxQueueDelay)
}

// countWorkers returns the number of workers for factor times the load.
func (p *policy) countWorkers(factor float64) int {
	smallCount := max(1, math.Ceil(factor*p.small.cores/p.WorkerCapacity))
	return int(smallCount + math.Ceil(factor*p.bulk.cores-minBulkLoad))
}

// recordBurst notes that workerCount workers are useful now.
func (p *policy) recordBurst(workerCount int, now time.Duration) {
	if workerCount >= p.burstCount || now >= p.burstEnd {
		p.burstCount, p.burstEnd = workerCount, now+burstDuration
	}
}

func (p *policy) getWorkerLimit(now time.Duration) int {
	if now < p.burstEnd {
		return min(max(p.loadedCount, p.burstCount), p.cpuCount)
	}
	return min(p.loadedCount, p.cpuCount)
}

func (p *policy) isDense() bool { return p.meanGap < p.DenseGap }

// isIdle reports that events are too rare for their latency to be worth any CPU time.
func (p *policy) isIdle(now time.Duration) bool {
	return p.meanGap >= idleGap || now-p.activeAt > 8*idleGap
}

// getSpinDeadline returns the time until which a worker without work spins. With isCrowded, or
// on two CPUs, that would take the CPU from a thread that has work.
func (p *policy) getSpinDeadline(isCrowded bool) time.Duration {
	if isCrowded || p.cpuCount <= 2 || !p.isDense() {
		return 0
	}
	return p.activeAt + p.SpinDuration
}
