package eventloop

import (
	"math"
	"time"
)

// journal/flat-worker.md has the measurements behind these values.
var (
	// A turn that announces bulkTurnBytes of work is a bulk turn. From minBulkLoad cores of those, they get workers of their own.
	bulkTurnBytes, minBulkLoad = 48 << 10, 10
	// A turn that announces parallelBytes starts a transfer that two workers share, for transferDuration.
	parallelBytes, transferDuration = 160 << 10, 300 * time.Microsecond
	wakeDelay, spareSpin            = 10 * time.Microsecond, 1000 * time.Microsecond
	heavyBytes, heavyRate           = 512 << 10, 300
	// One worker serves up to workerCapacity cores of other turns.
	workerCapacity = 90
	shrinkMargin   = 115
	// A ready loop that has waited for maxQueueDelay shows a burst, which adds a worker at once.
	maxQueueDelay = 800 * time.Microsecond
	// spareLifetime is how long a worker stays after the latest need for it.
	spareLifetime = 10 * time.Millisecond
	// While turns follow each other within denseGap on average, a worker without work spins for up to denseSpin.
	denseGap, denseSpin = 35 * time.Microsecond, 500 * time.Microsecond
	sparseSpin          = 0 * time.Microsecond
	// From a mean gap of idleGap, sleeping threads park in the Go runtime.
	idleGap = 2 * time.Millisecond
	// contentionBackoff is how long no worker spins after one has lost its CPU on a crowded machine.
	contentionBackoff = time.Second
)

const (
	// The load is measured in each loadPeriod. Loads and gaps are averaged over smoothingCount samples.
	loadPeriod, smoothingCount = time.Millisecond, 64
)

// policy decides how many workers are awake, and how long one without work spins. The group's mutex guards it.
//
// Waking a thread costs more than a small request, and in a virtual machine it can take the waker's CPU for
// milliseconds. So workers follow the load over tens of milliseconds, and never a single request.
type policy struct {
	cpuCount int

	// loadedCount is the number of workers that the load needs. A burst needs burstCount until burstEnd.
	loadedCount, burstCount int
	burstEnd, transferEnd   time.Duration
	small, bulk             loadMeter
	periodStart             time.Duration
	// meanGap is the average time from activeAt, the latest start or end of a turn, to the start of the next.
	meanGap, activeAt time.Duration
	contendedUntil    time.Duration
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
	return policy{cpuCount: cpuCount, loadedCount: 1, meanGap: idleGap}
}

func (p *policy) recordTurnStart(now time.Duration) {
	gap := min(max(now-p.activeAt, 0), smoothingCount*idleGap)
	p.meanGap += (gap - p.meanGap) / smoothingCount
	p.activeAt = max(p.activeAt, now)
	if elapsed := now - p.periodStart; elapsed >= loadPeriod {
		p.small.endPeriod(elapsed)
		p.bulk.endPeriod(elapsed)
		p.periodStart = now
		p.loadedCount = min(max(p.loadedCount, p.countWorkers(1)), p.countWorkers(float64(shrinkMargin)/100))
	}
}

// recordTurnEnd limits duration, so that a preemption does not look like load.
func (p *policy) recordTurnEnd(now, duration time.Duration, isBulk bool) {
	p.activeAt = max(p.activeAt, now)
	meter := &p.small
	if isBulk {
		meter = &p.bulk
	}
	meter.periodTime += min(duration, loadPeriod/2)
}

// countWorkers returns the number of workers for factor times the load.
func (p *policy) countWorkers(factor float64) int {
	smallCount := max(1, math.Ceil(factor*p.small.cores/(float64(workerCapacity)/100)))
	return int(smallCount + math.Ceil(factor*p.bulk.cores-float64(minBulkLoad)/100))
}

// requireForBurst records that workerCount workers are useful now.
func (p *policy) requireForBurst(workerCount int, now time.Duration) {
	if workerCount >= p.burstCount || now >= p.burstEnd {
		p.burstCount, p.burstEnd = workerCount, now+spareLifetime
	}
}

func (p *policy) requireForTransfer(now time.Duration) { p.transferEnd = now + transferDuration }

func (p *policy) getWorkerLimit(now time.Duration) int {
	limit := p.loadedCount
	if now < p.burstEnd {
		limit = max(limit, p.burstCount)
	}
	if now < p.transferEnd {
		limit = max(limit, 2)
	}
	return min(limit, p.cpuCount, tuneMaxWorkers)
}

func (p *policy) isDense() bool { return p.meanGap < denseGap }

// isIdle reports that events are too rare for their latency to be worth any CPU time.
func (p *policy) isIdle(now time.Duration) bool {
	return p.meanGap >= idleGap || now-p.activeAt > 8*idleGap
}

// getSpinDeadline returns the time until which a worker without work spins.
func (p *policy) getSpinDeadline(now time.Duration) time.Duration {
	switch {
	case p.cpuCount <= 2 || now < p.contendedUntil || p.isIdle(now):
		return 0
	case p.isDense():
		return max(p.activeAt+denseSpin, p.transferEnd)
	}
	return max(p.activeAt+sparseSpin, p.transferEnd)
}
