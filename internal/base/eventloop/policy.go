package eventloop

import (
	"math"
	"time"

	"twindisk/internal/base/cpu"
)

// Polling trades CPU time against latency.
// journal/design/scheduler.md and workers-and-the-tail.md have the measurements behind the values in this file.
type Polling struct {
	// While turns follow each other within DenseGap on average, a worker without work spins for up to SpinDuration.
	DenseGap, SpinDuration time.Duration
	// WorkerCapacity is the share of a core up to which a worker is loaded before a further one stays awake.
	WorkerCapacity float64
}

// The presets of Polling.
var (
	BalancedPolling = Polling{DenseGap: 35 * time.Microsecond, SpinDuration: time.Millisecond, WorkerCapacity: 0.9}
	// BalancedSecondaryPolling sleeps in the longer gaps between requests. If both nodes did, one request would wait for two wake-ups: see journal/design/cheaper-write.md.
	BalancedSecondaryPolling = Polling{DenseGap: 35 * time.Microsecond, SpinDuration: 80 * time.Microsecond, WorkerCapacity: 0.9}
	// LowestLatencyPolling also spins under light load, and starts a second worker early.
	LowestLatencyPolling = Polling{DenseGap: 500 * time.Microsecond, SpinDuration: 5 * time.Millisecond, WorkerCapacity: 0.4}
	// NoPolling never spins.
	NoPolling = Polling{DenseGap: 35 * time.Microsecond, WorkerCapacity: 0.9}
)

const (
	// standbyDuration is how long a worker spins after a transfer or a queue has needed it.
	standbyDuration = 150 * time.Microsecond
	// briefSpinDuration bounds SpinDuration until a dense load is sustained.
	briefSpinDuration = 60 * time.Microsecond
	// After the start of a bulk turn, the first and second worker of a sustained load spin for these durations.
	firstBulkStandby, secondBulkStandby = time.Millisecond, 200 * time.Microsecond
	// submissionStandby covers a write to a fast disk. See journal/design/limits-of-the-write-path.md.
	submissionStandby = 200 * time.Microsecond
	// The mean gap covers about gapSampleCount turns, and the load loadSampleCount.
	gapSampleCount, loadSampleCount = 64, 1024
	// Small turns count as at most maxSmallLoad cores. Beyond that, spinning workers only make batches smaller and
	// cache misses more frequent, so further ones need a queue. See journal/design/many-volumes.md.
	maxSmallLoad = 2.6
	// From minMixedBulkLoad cores of bulk turns, small ones often find every worker in one of those. So a worker is then loaded only up
	// to mixedCapacity, for up to maxMixedWorkerCount workers with cpusPerMixedWorker CPUs each. See journal/design/main-job-on-disks.md.
	minMixedBulkLoad, mixedCapacity         = 0.3, 0.65
	maxMixedWorkerCount, cpusPerMixedWorker = 4, 4
	// From a mean gap of idleGap, the worker sleeps without a CPU or a Go processor of its own.
	idleGap = time.Millisecond
)

// policy decides how long each worker spins without work. The group's mutex guards it.
type policy struct {
	Polling
	// isCrowded reports that spinning would take a CPU from a thread that has work.
	isCrowded func() bool
	// standbyDeadlines has an element for each CPU. The worker with that index spins until then, whatever the load.
	standbyDeadlines []time.Duration

	// startedAt is the latest start of a turn, and activeAt the latest start or end.
	startedAt, activeAt time.Duration
	// meanGap is the average time from activeAt to the start of a turn.
	meanGap time.Duration
	// These are averages over all turns. A duration divided by meanInterval, the time between two starts, is a load in cores.
	meanSmallDuration, meanBulkDuration, meanInterval float64
}

func newPolicy(cpuCount int) policy {
	return policy{
		Polling: BalancedPolling, isCrowded: cpu.IsCrowded, standbyDeadlines: make([]time.Duration, cpuCount),
		meanGap: idleGap, meanInterval: float64(maxQueueDelay),
	}
}

func (p *policy) getMaxWorkerCount() int { return len(p.standbyDeadlines) }

// addLoadSample limits sample, so that neither a preemption nor a pause outweighs the other turns.
func addLoadSample(mean *float64, sample time.Duration) {
	*mean += (float64(min(max(sample, 0), idleGap)) - *mean) / loadSampleCount
}

func (p *policy) recordTurnStart(now time.Duration) {
	gap := min(max(now-p.activeAt, 0), gapSampleCount*idleGap)
	p.meanGap += (gap - p.meanGap) / gapSampleCount
	addLoadSample(&p.meanInterval, now-p.startedAt)
	p.startedAt, p.activeAt = max(p.startedAt, now), max(p.activeAt, now)
}

func (p *policy) recordTurnEnd(now, duration time.Duration, isBulk bool) {
	var bulkDuration time.Duration
	if isBulk {
		bulkDuration = duration
	}
	addLoadSample(&p.meanSmallDuration, duration-bulkDuration)
	addLoadSample(&p.meanBulkDuration, bulkDuration)
	p.activeAt = max(p.activeAt, now)
}

// countLoadedWorkers returns the number of workers that the average load needs. Below one core,
// bulk turns count the less the rarer they are, because each then wakes a worker anyway.
func (p *policy) countLoadedWorkers() int {
	interval := max(p.meanInterval, 1)
	smallLoad, bulkLoad := min(p.meanSmallDuration/interval, maxSmallLoad), p.meanBulkDuration/interval
	count := max(1, int(math.Ceil((smallLoad+bulkLoad*min(bulkLoad, 1))/p.WorkerCapacity)))
	if bulkLoad < minMixedBulkLoad || !p.maySpin() {
		return count
	}
	mixedCount := int(math.Ceil((smallLoad + bulkLoad) / mixedCapacity))
	return max(count, min(mixedCount, maxMixedWorkerCount, p.getMaxWorkerCount()/cpusPerMixedWorker))
}

// isStreaming reports that bulk turns take more than one core.
func (p *policy) isStreaming() bool { return p.meanBulkDuration > p.meanInterval }

// recordDemand makes the first workerCount workers spin until deadline.
func (p *policy) recordDemand(workerCount int, deadline time.Duration) {
	for index := range min(workerCount, p.getMaxWorkerCount()) {
		p.standbyDeadlines[index] = max(p.standbyDeadlines[index], deadline)
	}
}

// recordSubmission lets the first worker of a sustained load spin for the completion of a disk operation that has started at now.
func (p *policy) recordSubmission(now time.Duration) {
	if p.isSustained() {
		p.recordDemand(1, now+submissionStandby)
	}
}

func (p *policy) isDense() bool { return p.meanGap < p.DenseGap }

// isSustained reports that turns have been dense for long. A light load has short dense periods too.
func (p *policy) isSustained() bool {
	return p.isDense() && p.meanInterval-p.meanSmallDuration-p.meanBulkDuration < float64(p.DenseGap)
}

// isIdle reports that events are too rare for their latency to be worth any CPU time.
func (p *policy) isIdle() bool { return p.meanGap >= idleGap }

func (p *policy) maySpin() bool {
	return p.SpinDuration > 0 && p.getMaxWorkerCount() > 2 && !p.isCrowded()
}

// getSpinDeadline returns the time until which the worker with index spins if it has no work.
func (p *policy) getSpinDeadline(index int) time.Duration {
	switch {
	case !p.maySpin() || index >= p.getMaxWorkerCount():
		return 0
	case p.isSustained() && index < p.countLoadedWorkers():
		return max(p.activeAt+p.SpinDuration, p.standbyDeadlines[index])
	case p.isDense() && index < p.countLoadedWorkers():
		return max(p.activeAt+min(p.SpinDuration, briefSpinDuration), p.standbyDeadlines[index])
	}
	return p.standbyDeadlines[index]
}
