package divergence

import (
	"slices"
	"sort"
	"time"
)

// span is the bytes [offset, end), last observed at time.
type span struct {
	offset, end int64
	time        time.Time
	isCoarse    bool
}

// spanList holds sorted, disjoint spans. Adjacent spans form one report, but keep
// their own times, which decide what a repair supersedes.
type spanList struct {
	spans       []span
	reportCount int
}

// findSpans returns the index range of the spans that overlap [offset, end).
func findSpans(spans []span, offset, end int64) (low, high int) {
	low = sort.Search(len(spans), func(index int) bool { return spans[index].end > offset })
	high = sort.Search(len(spans), func(index int) bool { return spans[index].offset >= end })
	return low, high
}

// updateRange divides [offset, end) into the parts of existing spans and the gaps
// between them. It replaces each part by the span that update returns with true.
func (l *spanList) updateRange(offset, end int64, update func(part span, isPresent bool) (span, bool)) {
	// The neighbors are included, because adjacency determines reportCount.
	low, high := findSpans(l.spans, offset, end)
	low, high = max(low-1, 0), min(high+1, len(l.spans))
	var result []span
	appendPart := func(part span, partOffset, partEnd int64, isInside, isPresent bool) {
		if part.offset, part.end = partOffset, partEnd; partOffset >= partEnd {
			return
		}
		if isInside {
			part, isPresent = update(part, isPresent)
		}
		if isPresent {
			result = appendSpan(result, part)
		}
	}
	next := offset
	for _, old := range l.spans[low:high] {
		appendPart(old, old.offset, min(old.end, offset), false, true)
		appendPart(span{}, next, min(old.offset, end), true, false)
		appendPart(old, max(old.offset, offset), min(old.end, end), true, true)
		appendPart(old, max(old.offset, end), old.end, false, true)
		next = max(next, old.end)
	}
	appendPart(span{}, next, end, true, false)
	l.reportCount += countReports(result) - countReports(l.spans[low:high])
	l.spans = slices.Replace(l.spans, low, high, result...)
}

// appendSpan appends next to spans, extending the last span if that loses no information.
func appendSpan(spans []span, next span) []span {
	if last := len(spans) - 1; last >= 0 && spans[last].end == next.offset &&
		spans[last].time.Equal(next.time) && spans[last].isCoarse == next.isCoarse {
		spans[last].end = next.end
		return spans
	}
	return append(spans, next)
}

func countReports(spans []span) (count int) {
	for index := range spans {
		if index == 0 || spans[index-1].end != spans[index].offset {
			count++
		}
	}
	return count
}

// joinSpans returns a copy of spans in which neighbors are joined if they are
// adjacent, or if closesGap accepts the length of the gap between them.
func joinSpans(spans []span, closesGap func(length int64) bool) (joined []span) {
	for _, next := range spans {
		if len(joined) > 0 {
			last := &joined[len(joined)-1]
			if gap := next.offset - last.end; gap == 0 || closesGap(gap) {
				last.end, last.time = next.end, getLaterTime(last.time, next.time)
				last.isCoarse = last.isCoarse || next.isCoarse || gap > 0
				continue
			}
		}
		joined = append(joined, next)
	}
	return joined
}

func joinAdjacentSpans(spans []span) []span {
	return joinSpans(spans, func(int64) bool { return false })
}

func getLaterTime(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}
