package verify

import (
	"slices"
	"time"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
)

const (
	// maxListedUnverifiable bounds the unverifiable ranges in a status.
	maxListedUnverifiable = 8
	// A log of more than maxSmallReportCount reports is summarized summaryDelay after a change, instead of in each batch.
	maxSmallReportCount = 1024
	summaryDelay        = time.Second
)

// recheckRange is a range of adjacent or overlapping unrepaired reports.
type recheckRange struct {
	rangeset.Range
	hasUnverifiable bool
}

// logSummary is what the loop needs to know about the reports. It is immutable.
type logSummary struct {
	// recheckable has sorted, disjoint ranges by volume name.
	recheckable       map[string][]recheckRange
	unverifiable      []divergence.Report
	unverifiableBytes int64
	// repairTimes and acceptanceTimes hold the sorted times of the settled reports.
	repairTimes, acceptanceTimes []time.Time
}

// summarizer keeps the summary of a Reporter's log.
type summarizer struct {
	summary logSummary
	// summarizedChangeCount is the log's CountChanges as of summary.
	summarizedChangeCount uint64
	summaryLock           task.Mutex
	isSummaryScheduled    bool
}

// scheduleSummary follows each batch. Repairs wait for their batch, and a summary lists and sorts all reports.
func (r *Reporter) scheduleSummary(t *task.Task) {
	if total, _ := r.log.Count(); total <= maxSmallReportCount {
		r.refreshSummary(t)
	} else if !r.isSummaryScheduled {
		r.isSummaryScheduled = true
		r.options.Tasks.Go(func(t *task.Task) {
			t.Sleep(summaryDelay)
			r.isSummaryScheduled = false
			r.refreshSummary(t)
		})
	}
}

// refreshSummary returns once the summary has all earlier changes of the log.
func (r *Reporter) refreshSummary(t *task.Task) {
	r.summaryLock.Lock(t)
	defer r.summaryLock.Unlock()
	if changeCount := r.log.CountChanges(); changeCount != r.summarizedChangeCount {
		var summary logSummary
		_ = t.Offload(func() error { summary = summarizeReports(r.log.List()); return nil })
		r.summary, r.summarizedChangeCount = summary, changeCount
	}
}

// summarizeReports requires reports that are sorted by volume and offset.
func summarizeReports(reports []divergence.Report) logSummary {
	summary := logSummary{recheckable: map[string][]recheckRange{}}
	for _, report := range reports {
		if report.Repaired {
			summary.repairTimes = append(summary.repairTimes, report.Time)
		} else if report.IsSettled() {
			summary.acceptanceTimes = append(summary.acceptanceTimes, report.Time)
		}
		// Only an operator or a guest's write changes an undecided block, and the cycle notices the latter.
		if report.IsSettled() || report.Cause == divergence.Undecided {
			continue
		}
		ranges, blocks := summary.recheckable[report.Volume], rangeset.Range{First: report.FirstBlock, Count: report.BlockCount}
		if last := len(ranges) - 1; last >= 0 && ranges[last].End() >= blocks.First {
			ranges[last].Count = max(ranges[last].End(), blocks.End()) - ranges[last].First
		} else {
			ranges = append(ranges, recheckRange{Range: blocks})
			summary.recheckable[report.Volume] = ranges
		}
		if report.Cause == divergence.Unverifiable {
			ranges[len(ranges)-1].hasUnverifiable = true
			summary.unverifiableBytes += report.Length
			if len(summary.unverifiable) < maxListedUnverifiable {
				summary.unverifiable = append(summary.unverifiable, report)
			}
		}
	}
	slices.SortFunc(summary.repairTimes, time.Time.Compare)
	slices.SortFunc(summary.acceptanceTimes, time.Time.Compare)
	return summary
}
