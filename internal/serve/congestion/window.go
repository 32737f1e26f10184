package congestion

import "time"

const (
	// minWindow admits four small requests, or one large one. maxWindow exceeds the quota of a volume in the buffer pool.
	minWindow, maxWindow = 64 << 10, 8 << 20
	// The window grows by 1/stepDivisor after a sample within maxLatencyRatio of the base latency, and otherwise shrinks by as much.
	maxLatencyRatio, stepDivisor = 1.25, 8
	// A sample lasts for minSampleCount requests, and for a whole window.
	minSampleCount = 16
	// One of probePeriod samples uses minWindow, and measures the base latency.
	probePeriod = 16
)

// window finds the largest cost in flight at which a volume's requests do not queue, by comparing their latency with
// that at minWindow, as TCP Vegas does. So a distant peer or a parallel disk gets a large window, and a serial resource a small one.
type window struct {
	// isSampling means that sample is valid. Only a window that was full is sampled, and so can grow.
	isSampling bool
	// extraCost is the size of the window beyond minWindow.
	extraCost int64
	// baseLatency is in nanoseconds.
	baseLatency float64
	sampleCount int
	sample      sample
}

// sample sums the requests that were admitted from startedAt, and have ended.
type sample struct {
	startedAt, latencySum time.Duration
	count, cost           int64
}

func (w *window) isProbing() bool { return w.sampleCount%probePeriod == 0 }

func (w *window) getLimit() int64 {
	if w.isProbing() {
		return minWindow
	}
	return minWindow + w.extraCost
}

// startSample precedes the admission of a request that has waited.
func (w *window) startSample(now time.Duration) {
	if !w.isSampling {
		w.isSampling, w.sample = true, sample{startedAt: now}
	}
}

// recordRequest follows the end of a request during a sample.
func (w *window) recordRequest(cost int64, admittedAt, now time.Duration) {
	s := &w.sample
	if admittedAt < s.startedAt {
		return
	}
	s.count, s.cost, s.latencySum = s.count+1, s.cost+cost, s.latencySum+now-admittedAt
	if s.count >= minSampleCount && s.cost >= w.getLimit() {
		w.finishSample(float64(s.latencySum) / float64(s.count))
	}
}

func (w *window) finishSample(latency float64) {
	const newestShare = 0.25
	step := w.getLimit() / stepDivisor
	switch {
	case w.baseLatency == 0:
		w.baseLatency = latency
	case w.isProbing():
		// The bound keeps a stall with another cause from opening the window.
		w.baseLatency += newestShare * (min(latency, 2*w.baseLatency) - w.baseLatency)
		w.baseLatency = min(w.baseLatency, maxLatencyRatio*latency)
	case latency > maxLatencyRatio*w.baseLatency:
		w.extraCost = max(w.extraCost-step, 0)
	default:
		w.extraCost = min(w.extraCost+step, maxWindow-minWindow)
	}
	w.isSampling = false
	w.sampleCount++
}
