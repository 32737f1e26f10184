package verify

import (
	"slices"
	"time"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/mirror/divergence"
)

// maxListedUnverifiable bounds the unverifiable ranges in a status.
const maxListedUnverifiable = 8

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
