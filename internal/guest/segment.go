package guest

import (
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// SegmentResult holds the requests that were scheduled between two SIGUSR2.
type SegmentResult struct {
	Seconds float64 `json:"seconds"`
	Write   Latency `json:"write"`
	Read    Latency `json:"read"`
}

// segmentHistograms holds the histograms of latencyWrite and latencyRead. It is exported to gob as snapshots.
type segmentHistograms [latencyRead + 1]*hdrhistogram.Histogram

// newSegmentHistograms uses two significant digits, so that a run can have hundreds of segments.
func newSegmentHistograms() (result segmentHistograms) {
	for kind := range result {
		result[kind] = hdrhistogram.New(100, int64(maxLatency), 2)
	}
	return result
}

// recordInSegment adds the latency of a write or read to the segment in which it was scheduled.
func (l *eventLoop) recordInSegment(kind latencyKind, scheduled, latency time.Duration) {
	index, _ := slices.BinarySearch(l.window.SegmentEnds, scheduled)
	for len(l.segments) <= index {
		l.segments = append(l.segments, newSegmentHistograms())
	}
	recordDuration(l.segments[index][kind], latency)
}

func (l *eventLoop) exportSegments() {
	for _, segment := range l.segments {
		l.summary.Segments = append(l.summary.Segments, [...]*hdrhistogram.Snapshot{segment[latencyWrite].Export(), segment[latencyRead].Export()})
	}
}

// summarizeSegments returns nil if the run was not divided.
func summarizeSegments(schedule window, summaries []loopSummary) (results []SegmentResult) {
	if len(schedule.SegmentEnds) == 0 {
		return nil
	}
	start := schedule.MeasureStart
	for index, end := range append(slices.Clone(schedule.SegmentEnds), schedule.End) {
		merged := newSegmentHistograms()
		for _, summary := range summaries {
			for kind := 0; index < len(summary.Segments) && kind < len(merged); kind++ {
				merged[kind].Merge(hdrhistogram.Import(summary.Segments[index][kind]))
			}
		}
		results = append(results, SegmentResult{
			Seconds: (end - start).Seconds(), Write: summarizeLatency(merged[latencyWrite]), Read: summarizeLatency(merged[latencyRead]),
		})
		start = end
	}
	return results
}
