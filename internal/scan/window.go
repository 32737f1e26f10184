package scan

import (
	"slices"
	"time"

	"twindisk/internal/latency"
)

// journal/resync.md has the measurements behind these values.
const (
	// The window grows while the guests' p99 is below growthRatio times their usual one without scans, and shrinks above limitRatio.
	growthRatio, limitRatio = 1.2, 1.35
	// The nth change in one direction is by n times stepShare, up to maxStreak. If even the guests' median is above the
	// limit, the window is divided by overloadDivisor.
	stepShare, maxStreak, overloadDivisor = 0.08, 5, 4
	// minWindow lets scans run for an eighth of the time under any load, so guests cannot keep one from finishing.
	minWindow, maxWindow = 1.0 / 8, 128

	// A sample lasts until it has sampleRequestCount requests, or for sparseSampleDuration if they are rare. On a slow
	// disk it lasts for twice the guests' p99.
	sampleRequestCount                                         = 500
	minSampleDuration, sparseSampleDuration, maxSampleDuration = 20 * time.Millisecond, 200 * time.Millisecond, time.Second
	// Scans pause for one of pausePeriod samples. The last baselineCount samples without scans set the limit.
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
	// baselines holds the p99 of the latest such samples, usual their median, and limit the highest one that scans may cause.
	baselines    []time.Duration
	usual, limit time.Duration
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
	if elapsed < min(max(minSampleDuration, 2*c.limit), maxSampleDuration) {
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
		c.updateLimit()
	}
	c.isPaused, c.sample = c.scanSampleCount >= pausePeriod-1, sample{startedAt: now}
}

func (c *windowControl) updateLimit() {
	if c.sample.Count == 0 {
		return
	}
	if len(c.baselines) == baselineCount {
		c.baselines = slices.Delete(c.baselines, 0, 1)
	}
	c.baselines = append(c.baselines, c.sample.GetQuantile(0.99))
	// Where the p99 varies by itself, a limit within its usual range would blame the scans for that.
	sorted, last := slices.Sorted(slices.Values(c.baselines)), len(c.baselines)-1
	c.usual = sorted[last/2]
	c.limit = max(time.Duration(limitRatio*float64(c.usual)), sorted[last*7/8])
}

func (c *windowControl) adjustWindow() {
	switch p99 := c.sample.GetQuantile(0.99); {
	case c.sample.GetQuantile(0.5) > c.limit:
		c.window, c.streak = c.window/overloadDivisor, 0
	// A sample says nothing about a window that the scans have not filled.
	case p99 > c.limit || !c.sample.wasLimited && c.window > 1:
		c.streak = max(min(c.streak, 0)-1, -maxStreak)
		c.window /= 1 - stepShare*float64(c.streak)
	case float64(p99) <= growthRatio*float64(c.usual):
		c.streak = min(max(c.streak, 0)+1, maxStreak)
		c.window *= 1 + stepShare*float64(c.streak)
	}
	c.window = min(max(c.window, minWindow), maxWindow)
}
