package eventloop

import (
	"math"
	"time"

	"twindisk/internal/tune"
)

var (
	tSpin         = tune.Int("spin", 500)
	tLinger       = tune.Int("linger", 150)
	tSpare        = tune.Int("spare", 99)
	tQD           = tune.Int("qd", 200)
	tStick        = tune.Int("stick", 0)
	tHand         = tune.Int("hand", 10)
	tBulk         = tune.Int("bulk", 48)
	tUnit         = tune.Int("unit", 128)
	tMeter        = tune.Int("meter", 0)
	tCap          = tune.Int("cap", 90)
	tHeavy        = tune.Int("heavy", 0)
	tCrowd        = tune.Int("crowd", 1)
	tExpect       = tune.Int("expect", 150)
	tDense        = tune.Int("dense", 35)
	tPlus         = tune.Int("plus", 1)
	tHome, tSteal = tune.Int("home", 0), tune.Int("steal", 0)
	tOwn          = tune.Int("own", 1)
	tPrio         = tune.Int("prio", 0)
	tFirst        = tune.Int("first", 0)
)

// Polling trades CPU time against latency. journal/scheduler.md has the measurements behind the values in this file.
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
	// The averages cover about smoothingCount turns.
	smoothingCount = 1024
	// From a mean gap of idleGap, the worker sleeps without a CPU or a Go processor of its own.
	idleGap = time.Millisecond
)

var tSmooth = tune.Int("smooth", 1024)

// policy decides how long each worker stays awake without work. The group's mutex guards it.
type policy struct {
	Polling
	// spinDeadlines has an element for each CPU. The awake worker with that index spins until then, whatever the load.
	spinDeadlines []time.Duration

	// These are averages for each turn: the time from activeAt to its start, the time
	// from startedAt to its start, and its duration, which is 0 for a bulk turn.
	meanGap                         time.Duration
	meanInterval, meanSmallDuration float64
	// startedAt is the latest start of a turn, and activeAt the latest start or end.
	startedAt, activeAt time.Duration
}

func newPolicy(cpuCount int) policy {
	return policy{Polling: BalancedPolling, spinDeadlines: make([]time.Duration, cpuCount), meanGap: idleGap, meanInterval: 1000}
}

func (p *policy) getMaxWorkerCount() int { return len(p.spinDeadlines) }

// addSample limits sample, so that neither a preemption nor a pause outweighs the other turns.
func addSample(mean *float64, sample time.Duration) {
	*mean += (float64(min(max(sample, 0), 2*idleGap)) - *mean) / float64(tSmooth.Get())
}

func (p *policy) recordTurnStart(now time.Duration) {
	p.meanGap += (min(max(now-p.activeAt, 0), 64*idleGap) - p.meanGap) / 64
	addSample(&p.meanInterval, now-p.startedAt)
	p.startedAt, p.activeAt = max(p.startedAt, now), max(p.activeAt, now)
}

func (p *policy) recordTurnEnd(now, smallDuration time.Duration) {
	addSample(&p.meanSmallDuration, smallDuration)
	p.activeAt = max(p.activeAt, now)
}

// countLoadedWorkers returns the number of workers that the small turns need on average.
func (p *policy) countLoadedWorkers() int {
	return int(math.Ceil(float64(p.meanSmallDuration+1) / float64(p.meanInterval+1) / (float64(tCap.Get()) / 100)))
}

// recordDemand makes the first workerCount workers spin for SpinDuration.
func (p *policy) recordDemand(workerCount int, now time.Duration) {
	d := tLinger.Us()
	if !p.isDense() {
		d = tExpect.Us()
	}
	for index := range min(workerCount, len(p.spinDeadlines)) {
		p.spinDeadlines[index] = max(p.spinDeadlines[index], now+d)
	}
}

func (p *policy) isDense() bool { return p.meanGap < tDense.Us() }

// isIdle reports that events are too rare for their latency to be worth any CPU time.
func (p *policy) isIdle() bool { return p.meanGap >= idleGap }

// maySpin is false if spinning would take the CPU from a thread that has work.
func (p *policy) maySpin(isCrowded bool) bool {
	return p.SpinDuration > 0 && !(isCrowded && tCrowd.On()) && p.getMaxWorkerCount() > 2
}

// getSpinDeadline returns the time until which the awake worker with index spins if it has no work.
func (p *policy) getSpinDeadline(index int, isCrowded bool) time.Duration {
	switch {
	case !p.maySpin(isCrowded) || index >= p.getMaxWorkerCount():
		return 0
	case p.isDense() && index < p.countLoadedWorkers():
		return p.activeAt + tSpin.Us()
	}
	return p.spinDeadlines[index]
}
