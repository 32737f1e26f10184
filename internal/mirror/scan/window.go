package scan

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/latency"
)

// journal/design/resync.md has the measurements behind these values.
const (
	// The window grows while scans raise the guests' median and p99 by less than growthRatio, and shrinks once they
	// raise either by more than limitRatio. The nth change in one direction is by n times stepShare, up to maxStreak.
	growthRatio, limitRatio = 1.15, 1.3
	stepShare, maxStreak    = 0.05, 5
	maxWindow               = 128
	// From saturationDepth guest requests in flight, the node has no spare capacity, however little scans change its latency.
	saturationDepth = 64
	// However it affects the guests, an urgent scan may run for minShare of the time, or have one chunk in flight for each
	// requestsPerChunk guest requests. Chunks that take less than fastChunkTime show a disk with room for up to maxFloor.
	minShare, requestsPerChunk, fastChunkTime, maxFloor = 1.0 / 3, 2, 2500 * time.Microsecond, 8

	// A sample lasts until it has sampleRequestCount requests, or for sparseSampleDuration if they are rare. On a slow
	// disk it lasts for twice the guests' p99.
	sampleRequestCount                                         = 500
	minSampleDuration, sparseSampleDuration, maxSampleDuration = 20 * time.Millisecond, 200 * time.Millisecond, time.Second
	// Scans pause for one of pausePeriod samples. The latest historyLength samples of each kind are compared.
	pausePeriod, historyLength = 8, 5
	// The guests' queue is still draining if a sample's depth is below drainRatio times that of the previous one.
	drainRatio = 0.9
)

// windowControl chooses how many chunks may be in flight beside guests. It compares the guests' latency during scans with
// that during pauses, and so needs no knowledge of the disks, the link or the load.
type windowControl struct {
	// window is the average number of chunks in flight that the guests' latency allows. Below 1, a gap follows each chunk.
	window float64
	// floor is the one that the scans get in any case.
	floor float64
	// pauseDepths holds the average number of the guests' requests in flight in each of the latest samples without scans.
	pauseDepths [historyLength]float64
	// streak counts the consecutive increases of the window, or if it is negative the decreases.
	streak int

	// isPaused means that no chunk may start.
	isPaused bool
	sample   sample
	// drainingDepth is that of the previous sample if the pause has been prolonged, and otherwise 0.
	drainingDepth float64
	// scanSampleCount counts the samples since the last one without scans.
	scanSampleCount         int
	withScans, withoutScans history
}

// sample is the guests' requests in one interval.
type sample struct {
	latency.Histogram
	startedAt time.Duration
	// hasChunks means that a chunk was in flight, and wasLimited that one waited for the window.
	hasChunks, wasLimited bool
}

// getWindow returns the average number of chunks that may be in flight.
func (c *windowControl) getWindow() float64 {
	return min(max(c.window, c.floor), maxWindow)
}

// noteChunk follows a chunk that took duration, of a scan that needs no more of that minimum than for rate bytes per second.
func (c *windowControl) noteChunk(duration time.Duration, rate float64) {
	const newestShare = 1.0 / 8
	speed := float64(fastChunkTime) / float64(max(duration, 1))
	// A pause inherits the queue that scans have caused, so only a lasting one may raise their floor by much.
	guestDepth := min(c.pauseDepths[0], slices.Min(c.pauseDepths[:])+maxFloor)
	floor := max(minShare, min(speed*speed, maxFloor), guestDepth/requestsPerChunk)
	floor = min(floor, rate*max(duration, 1).Seconds()/block.MaxChunkSize)
	c.floor += (min(floor, maxWindow) - c.floor) * newestShare
}

func (c *windowControl) isSampleComplete(now time.Duration) bool {
	elapsed := now - c.sample.startedAt
	if elapsed < min(max(minSampleDuration, 2*c.withoutScans.p99.typical), maxSampleDuration) {
		return false
	}
	return c.sample.Count >= sampleRequestCount || elapsed >= sparseSampleDuration && (c.sample.Count > 0 || c.isPaused)
}

// finishSample starts the next sample.
func (c *windowControl) finishSample(now time.Duration) {
	depth := float64(c.sample.GetSum()) / float64(now-c.sample.startedAt)
	if c.isQueueInherited(depth) {
		c.drainingDepth, c.sample = depth, sample{startedAt: now}
		return
	}
	if c.drainingDepth = 0; c.sample.hasChunks {
		c.scanSampleCount++
		c.withScans.add(&c.sample.Histogram)
		c.adjustWindow(depth >= saturationDepth)
	} else {
		copy(c.pauseDepths[1:], c.pauseDepths[:])
		c.scanSampleCount, c.pauseDepths[0] = 0, depth
		c.withoutScans.add(&c.sample.Histogram)
	}
	c.isPaused, c.sample = c.scanSampleCount >= pausePeriod-1, sample{startedAt: now}
}

// isQueueInherited reports that a pause, whose latest sample has depth, must go on because it may still show the
// scans' effect. That queue would raise the floor, which would lengthen the queue.
func (c *windowControl) isQueueInherited(depth float64) bool {
	isDeep := depth > slices.Min(c.pauseDepths[:])+maxFloor
	return c.isPaused && !c.sample.hasChunks && isDeep && (c.drainingDepth == 0 || depth < drainRatio*c.drainingDepth)
}

func (c *windowControl) adjustWindow(isSaturated bool) {
	c.window = c.getWindow()
	// The window changes only if the latest sample agrees with the typical one.
	typical, latest := c.withScans.compare(&c.withoutScans)
	// A sample says nothing about a window that the scans have not filled.
	isUnused := !c.sample.wasLimited && c.window > 1
	switch {
	case isSaturated:
		c.window, c.streak = c.window/2, 0
	case min(typical, latest) > limitRatio || isUnused:
		c.streak = max(min(c.streak, 0)-1, -maxStreak)
		c.window /= 1 - stepShare*float64(c.streak)
	case max(typical, latest) <= growthRatio:
		c.streak = min(max(c.streak, 0)+1, maxStreak)
		c.window *= 1 + stepShare*float64(c.streak)
	}
}

// history holds the latest samples of one kind.
type history struct{ median, p99 series }

func (h *history) add(histogram *latency.Histogram) {
	if histogram.Count > 0 {
		h.median.add(histogram.GetQuantile(0.5))
		h.p99.add(histogram.GetQuantile(0.99))
	}
}

// compare returns the ratios of the typical and of the latest sample to the typical one of baseline. They include
// the median, which shows queueing even where stalls of the host hide it in the p99.
func (h *history) compare(baseline *history) (typical, latest float64) {
	divide := func(median, p99 time.Duration) float64 {
		return max(float64(median)/float64(max(baseline.median.typical, 1)), float64(p99)/float64(max(baseline.p99.typical, 1)))
	}
	return divide(h.median.typical, h.p99.typical), divide(h.median.latest, h.p99.latest)
}

// series holds one quantile of the latest samples. Their median is typical, so a stall with another cause changes nothing.
type series struct {
	values          []time.Duration
	typical, latest time.Duration
}

func (s *series) add(value time.Duration) {
	if len(s.values) == historyLength {
		s.values = slices.Delete(s.values, 0, 1)
	}
	s.values = append(s.values, value)
	s.typical, s.latest = slices.Sorted(slices.Values(s.values))[(len(s.values)-1)/2], value
}
