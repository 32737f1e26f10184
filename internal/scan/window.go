package scan

import (
	"slices"
	"time"

	"twindisk/internal/latency"
)

// journal/resync.md has the measurements behind these values.
const (
	// The window grows while the guests' median and p99 are below growthRatio times their usual
	// values without scans, and shrinks once either is above limitRatio.
	growthRatio, limitRatio = 1.2, 1.35
	// The nth change in one direction is by n times stepShare, up to maxStreak. If even the guests' median is above the
	// limit of their p99, the window is divided by overloadDivisor.
	stepShare, maxStreak, overloadDivisor = 0.08, 5, 4
	// minWindow lets scans run for an eighth of the time under any load, so guests cannot keep one from finishing.
	minWindow, maxWindow = 1.0 / 8, 128

	// A sample lasts until it has sampleRequestCount requests, or for sparseSampleDuration if they are rare. On a slow
	// disk it lasts for twice the guests' p99.
	sampleRequestCount                                         = 500
	minSampleDuration, sparseSampleDuration, maxSampleDuration = 20 * time.Millisecond, 200 * time.Millisecond, time.Second
	// Scans pause for one of pausePeriod samples. The last baselineCount samples without scans are the baseline.
	pausePeriod, baselineCount = 8, 9
)

// windowControl chooses how many chunks may be in flight beside guests. It compares the guests' latency during scans with
// that during pauses, and so needs no knowledge of the disks, the link or the load.
type windowControl struct {
	// window is the average number of chunks in flight. Below 1, a gap follows each chunk.
	window float64
	// isPaused means that no chunk may start, so that the sample becomes a baseline.
	isPaused bool
	// streak counts the consecutive increases of the window, or if it is negative the decreases.
	streak int
	sample sample
	// scanSampleCount counts the samples since the last one without scans.
	scanSampleCount int
	// The median shows queueing even where stalls of the host hide it in the p99.
	median, tail baseline
}

// sample is the guests' requests in one interval.
type sample struct {
	latency.Histogram
	startedAt time.Duration
	// hasChunks means that a chunk was in flight, and wasLimited that one waited for the window.
	hasChunks, wasLimited bool
}

func (c *windowControl) isSampleComplete(now time.Duration) bool {
	elapsed := now - c.sample.startedAt
	if elapsed < min(max(minSampleDuration, 2*c.tail.limit), maxSampleDuration) {
		return false
	}
	return c.sample.Count >= sampleRequestCount || elapsed >= sparseSampleDuration && (c.sample.Count > 0 || c.isPaused)
}

// finishSample adjusts the window or the limit, and starts the next sample.
func (c *windowControl) finishSample(now time.Duration) {
	if c.sample.hasChunks {
		c.scanSampleCount++
		c.adjustWindow()
	} else {
		c.scanSampleCount = 0
		if c.sample.Count > 0 {
			c.median.add(c.sample.GetQuantile(0.5))
			c.tail.add(c.sample.GetQuantile(0.99))
		}
	}
	c.isPaused, c.sample = c.scanSampleCount >= pausePeriod-1, sample{startedAt: now}
}

func (c *windowControl) adjustWindow() {
	median, p99 := c.sample.GetQuantile(0.5), c.sample.GetQuantile(0.99)
	switch {
	case median > c.tail.limit:
		c.window, c.streak = c.window/overloadDivisor, 0
	// A sample says nothing about a window that the scans have not filled.
	case median > c.median.limit || p99 > c.tail.limit || !c.sample.wasLimited && c.window > 1:
		c.streak = max(min(c.streak, 0)-1, -maxStreak)
		c.window /= 1 - stepShare*float64(c.streak)
	case median <= c.median.growthLimit && p99 <= c.tail.growthLimit:
		c.streak = min(max(c.streak, 0)+1, maxStreak)
		c.window *= 1 + stepShare*float64(c.streak)
	}
	c.window = min(max(c.window, minWindow), maxWindow)
}

// baseline is what the latest samples without scans say about one quantile of the guests' latency.
type baseline struct {
	values             []time.Duration
	growthLimit, limit time.Duration
}

func (b *baseline) add(value time.Duration) {
	if len(b.values) == baselineCount {
		b.values = slices.Delete(b.values, 0, 1)
	}
	b.values = append(b.values, value)
	sorted, last := slices.Sorted(slices.Values(b.values)), len(b.values)-1
	usual := float64(sorted[last/2])
	// Where the latency varies by itself, a limit within its usual range would blame the scans for that.
	b.growthLimit, b.limit = time.Duration(growthRatio*usual), max(time.Duration(limitRatio*usual), sorted[last*7/8])
}
