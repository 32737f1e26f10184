package divergence

import "slices"

const (
	// reducedReportCount is the size to which an overflowing set shrinks, so that it does so rarely.
	reducedReportCount = MaxReports * 3 / 4
	// maxSpanCount bounds the spans whose separate times a set keeps.
	maxSpanCount = 2 * MaxReports
)

// enforceBound widens ranges, those of repaired reports first, so that every
// reported byte stays covered. Only if that is not enough, because of tens of
// thousands of volumes, are the oldest repaired reports dropped.
func (s *Set) enforceBound() {
	if s.spanCount > maxSpanCount {
		for _, target := range s.listGroups() {
			s.setSpans(target, joinAdjacentSpans(target.spans))
		}
	}
	if s.reportCount <= MaxReports {
		return
	}
	repaired := slices.DeleteFunc(s.listGroups(), func(candidate *group) bool {
		return !candidate.isSettled || len(candidate.spans) == 0
	})
	s.closeSmallestGaps(repaired)
	s.closeSmallestGaps(s.listGroups())
	slices.SortStableFunc(repaired, func(first, second *group) int { return first.spans[0].time.Compare(second.spans[0].time) })
	for ; s.reportCount > reducedReportCount && len(repaired) > 0; repaired = repaired[1:] {
		s.setSpans(repaired[0], nil)
	}
}

// closeSmallestGaps joins reports within groups until the set has reducedReportCount, if possible.
func (s *Set) closeSmallestGaps(groups []*group) {
	var gaps []int64
	for _, source := range groups {
		for index := 1; index < len(source.spans); index++ {
			if gap := source.spans[index].offset - source.spans[index-1].end; gap > 0 {
				gaps = append(gaps, gap)
			}
		}
	}
	closeCount := min(len(gaps), s.reportCount-reducedReportCount)
	if closeCount <= 0 {
		return
	}
	slices.Sort(gaps)
	largestGap := gaps[closeCount-1]
	smallerCount, _ := slices.BinarySearch(gaps, largestGap)
	tieCount := closeCount - smallerCount
	for _, target := range groups {
		s.setSpans(target, joinSpans(target.spans, func(gap int64) bool {
			if gap == largestGap && tieCount > 0 {
				tieCount--
				return true
			}
			return gap < largestGap
		}))
	}
}

func (s *Set) setSpans(target *group, spans []span) {
	s.addCounts(target, -1)
	target.spanList = spanList{spans: spans, reportCount: countReports(spans)}
	s.addCounts(target, 1)
}
