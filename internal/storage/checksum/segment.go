package checksum

import (
	"iter"
	"slices"
)

const (
	pagesPerSegment  = 32
	blocksPerSegment = pagesPerSegment * sumsPerPage
	// SegmentBlockCount is the unit in which Scrub works.
	SegmentBlockCount = blocksPerSegment
	maxBlockCount     = 1 << 32
	maxSegmentCount   = (maxBlockCount + blocksPerSegment - 1) / blocksPerSegment
	runSize           = 8
)

// run assigns sum to the blocks [first, end), counted from the start of a segment.
type run struct {
	first, end uint16
	sum        Sum
}

// segment is a group of consecutive pages, and the unit of write-back. The sum of
// a block is that of the run that contains it, or else that of its page.
type segment struct {
	// runs holds the updates that are not in the pages yet, sorted and disjoint.
	runs []run
	// pages is nil if every page is uniformly background, which is Zero or Unknown.
	pages      *[pagesPerSegment]pageState
	background Sum
	index      int32
	// reads lists the page reads in flight. They never overlap a write-back's I/O.
	reads *pageRead
	// isQueued means that the segment is in Table.dirty, and isUrgent in Table.urgent.
	isQueued, isUrgent bool
	// awaitsRepair means that requestRepair has queued the segment.
	awaitsRepair bool
	// readFailureCount counts the consecutive write-backs that failed on an unreadable page.
	readFailureCount uint8
}

// All tables share these two in place of segments without updates. They are never modified.
var (
	zeroSegment    = &segment{background: Zero}
	unknownSegment = &segment{background: Unknown}
)

func (s *segment) isShared() bool { return s == zeroSegment || s == unknownSegment }

func (s *segment) getPageState(pageInSegment int) pageState {
	if s.pages == nil {
		return makeUniformState(s.background)
	}
	return s.pages[pageInSegment]
}

func (s *segment) setPageState(pageInSegment int, state pageState) {
	if s.pages == nil {
		s.pages = new([pagesPerSegment]pageState)
		for index := range s.pages {
			s.pages[index] = makeUniformState(s.background)
		}
	}
	s.pages[pageInSegment] = state
}

// searchRuns returns the index of the first run that ends after offset. It starts where evenly spread runs
// would have it, and widens its steps from there, since each probe of a plain bisection misses the CPU's cache.
func searchRuns(runs []run, offset int) int {
	low, high := 0, len(runs)
	for probe, step := offset*high/blocksPerSegment, runsPerLine; low <= probe && probe < high; step *= 2 {
		if int(runs[probe].end) > offset {
			high, probe = probe, probe-step
		} else {
			low, probe = probe+1, probe+step
		}
	}
	for low < high {
		if middle := (low + high) / 2; int(runs[middle].end) > offset {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// findRuns returns the index range of the runs that overlap [first, end).
func findRuns(runs []run, first, end int) (low, high int) {
	low = searchRuns(runs, first)
	for high = low; high < len(runs) && int(runs[high].first) < end; {
		high++
	}
	return low, high
}

// iterateParts divides [first, end) into parts of runs, yielded with true, and the
// gaps between them, yielded with false and the sum Zero. No gap crosses a page boundary.
func (s *segment) iterateParts(first, end int) iter.Seq2[run, bool] {
	return func(yield func(run, bool) bool) {
		for next := searchRuns(s.runs, first); first < end; {
			part := run{first: uint16(first), end: uint16(min(end, (first/sumsPerPage+1)*sumsPerPage))}
			isRun := next < len(s.runs) && int(s.runs[next].first) <= first
			if isRun {
				part.end, part.sum = min(uint16(end), s.runs[next].end), s.runs[next].sum
				next++
			} else if next < len(s.runs) {
				part.end = min(part.end, s.runs[next].first)
			}
			if !yield(part, isRun) {
				return
			}
			first = int(part.end)
		}
	}
}

// inspectRuns reports whether the sums of [first, end) depend on the pages, and
// whether any of them depends on a zeroIfUnknown run.
func (s *segment) inspectRuns(first, end int) (needsPage, isConditional bool) {
	for part, isRun := range s.iterateParts(first, end) {
		isConditional = isConditional || part.sum == zeroIfUnknown
		needsPage = needsPage || !isRun
	}
	return needsPage || isConditional, isConditional
}

// applyRuns overlays the runs on sums, the pages' entries for the blocks from first.
// With skipsConditional, it ignores the runs of FillUnknown.
func (s *segment) applyRuns(sums []Sum, first int, skipsConditional bool) {
	low, high := findRuns(s.runs, first, first+len(sums))
	for _, update := range s.runs[low:high] {
		if skipsConditional && update.sum == zeroIfUnknown {
			continue
		}
		for index := max(int(update.first)-first, 0); index < min(int(update.end)-first, len(sums)); index++ {
			sums[index] = update.applyTo(sums[index])
		}
	}
}

// applyTo returns the sum of a block in r whose page entry is stored.
func (r run) applyTo(stored Sum) Sum {
	switch {
	case r.sum != zeroIfUnknown:
		return r.sum
	case stored >= Lost:
		return Zero
	default:
		return stored
	}
}

// mayBeUnknown reports whether a part from iterateParts may contain Unknown entries.
func (s *segment) mayBeUnknown(part run, isRun bool) bool {
	if isRun {
		return part.sum == Unknown
	}
	pageInSegment := part.first / sumsPerPage
	state, pageStart := s.getPageState(int(pageInSegment)), pageInSegment*sumsPerPage
	return part.first < pageStart+state.unknownEnd && pageStart+state.unknownFirst < part.end
}

func (s *segment) hasUnknown(first, end int) bool {
	if s.pages == nil && len(s.runs) == 0 {
		return s.background == Unknown
	}
	for part, isRun := range s.iterateParts(first, end) {
		if s.mayBeUnknown(part, isRun) {
			return true
		}
	}
	return false
}

// dropConditionalRuns cancels FillUnknown after a page lost entries: those entries
// were not Unknown at the time of the call, so they must not become Zero.
func (s *segment) dropConditionalRuns() {
	s.runs = slices.DeleteFunc(s.runs, func(update run) bool { return update.sum == zeroIfUnknown })
}

// dropMergedRuns removes the runs that equal one in merged, an earlier copy of runs.
func (s *segment) dropMergedRuns(merged []run) {
	kept := s.runs[:0]
	for _, update := range s.runs {
		for len(merged) > 0 && merged[0].first < update.first {
			merged = merged[1:]
		}
		if len(merged) == 0 || merged[0] != update {
			kept = append(kept, update)
		}
	}
	s.runs = kept
}

// appendRun appends update to runs, extending the last run if possible.
func appendRun(runs []run, update run) []run {
	if last := len(runs) - 1; last >= 0 && runs[last].end == update.first && runs[last].sum == update.sum {
		runs[last].end = update.end
		return runs
	}
	return append(runs, update)
}

// segmentRange is the blocks [first, end) of the segment with the given index.
type segmentRange struct{ index, first, end int }

// splitRange divides count blocks from first at segment boundaries.
func splitRange(first, count int64) iter.Seq[segmentRange] {
	return func(yield func(segmentRange) bool) {
		index, offset := int(first/blocksPerSegment), first%blocksPerSegment
		for end := offset + count; end > offset; index, offset, end = index+1, 0, end-blocksPerSegment {
			if !yield(segmentRange{index, int(offset), int(min(end, blocksPerSegment))}) {
				return
			}
		}
	}
}
