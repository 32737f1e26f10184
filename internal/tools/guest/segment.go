package guest

import (
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// SegmentResult holds the requests that were scheduled between two SIGUSR2.
type SegmentResult struct {
	Seconds    float64 `json:"seconds"`
	Write      Latency `json:"write"`
	Read       Latency `json:"read"`
	WriteFlush Latency `json:"write_flush"`
}

// segmentKindCount covers latencyWrite, latencyRead and latencyWriteFlush.
const segmentKindCount = latencyWriteFlush + 1

type segmentHistograms [segmentKindCount]*hdrhistogram.Histogram

// newSegmentHistograms uses two significant digits, so that a run can have hundreds of segments.
func newSegmentHistograms() (result segmentHistograms) {
	for kind := range result {
		result[kind] = hdrhistogram.New(100, int64(maxLatency), 2)
	}
	return result
}

// recordInSegment adds latency to the segment in which its request was scheduled.
func (l *eventLoop) recordInSegment(kind latencyKind, scheduled, latency time.Duration) {
	index, _ := slices.BinarySearch(l.window.SegmentEnds, scheduled)
	for len(l.segments) <= index {
		l.segments = append(l.segments, newSegmentHistograms())
	}
	recordDuration(l.segments[index][kind], latency)
}

func (l *eventLoop) exportSegments() {
	for _, segment := range l.segments {
		var snapshots [segmentKindCount]*hdrhistogram.Snapshot
		for kind, histogram := range segment {
			snapshots[kind] = histogram.Export()
		}
		l.summary.Segments = append(l.summary.Segments, snapshots)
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
			Seconds: (end - start).Seconds(), Write: summarizeLatency(merged[latencyWrite]),
			Read: summarizeLatency(merged[latencyRead]), WriteFlush: summarizeLatency(merged[latencyWriteFlush]),
		})
		start = end
	}
	return results
}
