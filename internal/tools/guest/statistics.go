package guest

import (
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// counter indexes the counts that are visible during a run.
type counter int

const (
	countWrites counter = iota
	countReads
	countFlushes
	countWriteBytes
	countReadBytes
	countPrefillBytes
	countReadBackBytes
	countErrors
	countMismatches
	countInterrupted
	countReconnects
	countRestarts
	counterCount
)

type counts [counterCount]int64

func (c *counts) add(other *counts) {
	for index, value := range other {
		c[index] += value
	}
}

// liveCounts is written by one event loop, and read by any goroutine.
type liveCounts [counterCount]atomic.Int64

func (c *liveCounts) load() (result counts) {
	for index := range c {
		result[index] = c[index].Load()
	}
	return result
}

// latencyKind indexes the histograms.
type latencyKind int

const (
	latencyWrite latencyKind = iota
	latencyRead
	latencyWriteFlush
	latencyQuietWrite
	// latencyLag is the time from an arrival's schedule to its submission.
	latencyLag
	latencyKindCount
)

const maxLatency = time.Hour

type histograms [latencyKindCount]*hdrhistogram.Histogram

func newHistograms() (result histograms) {
	for kind := range result {
		result[kind] = hdrhistogram.New(100, int64(maxLatency), 3)
	}
	return result
}

func recordDuration(histogram *hdrhistogram.Histogram, latency time.Duration) {
	_ = histogram.RecordValue(int64(min(max(latency, 0), maxLatency))) // Fails only out of range.
}

// maxProblemCount bounds the descriptions of errors and mismatches.
const maxProblemCount = 10

// loopSummary is an event loop's contribution to the result.
type loopSummary struct {
	// Measured counts the completions within the measured window.
	Measured     counts
	Histograms   [latencyKindCount]*hdrhistogram.Snapshot
	Segments     [][segmentKindCount]*hdrhistogram.Snapshot
	SlowRequests []SlowRequest
	Guests       []GuestResult
	Problems     []string
}
