package checksum

import (
	"fmt"
	"math/bits"

	"twindisk/internal/base/block"
)

const (
	// MaxLookupCount bounds len(Lookup.Sums).
	MaxLookupCount = 32
	// localityLineCount is the number of cached lines of a page at which a further
	// miss caches the whole page.
	localityLineCount = 3
	// maxListSteps bounds the segments, pages and runs that one listing visits.
	maxListSteps = 4096
)

// Lookup asks for the sums of len(Sums) blocks from First. It is reusable once complete.
type Lookup struct {
	First  int64
	Sums   []Sum
	OnDone func()
	// HasReadError is a result. It means that a page could not be read, so a later lookup may find the sums that are Lost.
	HasReadError bool

	table       *Table
	filledCount int
}

// Lookup returns true if it has filled lookup.Sums. Otherwise it calls OnDone once
// it has; the caller does not update those blocks meanwhile. It cannot fail: the
// entries of a page that is unusable in both files are Lost.
func (t *Table) Lookup(lookup *Lookup) bool {
	checkRange(lookup.First, int64(len(lookup.Sums)))
	if len(lookup.Sums) > MaxLookupCount {
		panic(fmt.Sprintf("checksum: Lookup of %d sums exceeds the limit of %d", len(lookup.Sums), MaxLookupCount))
	}
	t.applyOverlappingBatch(lookup.First, int64(len(lookup.Sums)))
	lookup.table, lookup.filledCount, lookup.HasReadError = t, 0, false
	return lookup.fillSums(nil, false)
}

func (l *Lookup) resume(content page, isUnreadable bool) {
	l.HasReadError = l.HasReadError || isUnreadable
	if l.fillSums(content, isUnreadable) {
		l.OnDone()
	}
}

// fillSums proceeds page by page until it must wait. If content is not nil, it is the next page.
func (l *Lookup) fillSums(content page, isUnreadable bool) bool {
	table := l.table
	for l.filledCount < len(l.Sums) {
		first := l.First + int64(l.filledCount)
		pageIndex, entry, offset := int(first/sumsPerPage), int(first%sumsPerPage), int(first%blocksPerSegment)
		sums := l.Sums[l.filledCount:min(len(l.Sums), l.filledCount+sumsPerPage-entry)]
		target := table.getSegment(pageIndex / pagesPerSegment)
		state := target.getPageState(pageIndex % pagesPerSegment)
		if content != nil {
			content.copySums(sums, entry)
			if !isUnreadable {
				table.cacheLines(pageIndex, content, entry, entry+len(sums))
			}
		} else if !state.isStored() {
			for index := range sums {
				sums[index] = state.getUniformSum()
			}
		} else if needsPage, isConditional := target.inspectRuns(offset, offset+len(sums)); needsPage {
			// During a write-back the cache may hold the next version of the page. Applying
			// the runs to it again is harmless, except for zeroIfUnknown.
			if isConditional && table.isRewriting(target) ||
				!table.cache.lines.readSums(table.cacheID, pageIndex, state.generation, sums, entry) {
				table.fetchPage(pageIndex, l)
				return false
			}
		}
		target.applyRuns(sums, offset, isUnreadable)
		l.filledCount, content, isUnreadable = l.filledCount+len(sums), nil, false
	}
	return true
}

// cacheLines caches the entries [first, end) of a page, or all of them if its accesses show locality.
func (t *Table) cacheLines(pageIndex int, content page, first, end int) {
	state := &t.segments[pageIndex/pagesPerSegment].pages[pageIndex%pagesPerSegment]
	lines := uint32(1)<<(first/sumsPerLine) | uint32(1)<<((end-1)/sumsPerLine)
	state.cachedLines = t.cache.lines.storeLines(t.cacheID, pageIndex, content, lines, state.cachedLines)
	if bits.OnesCount32(state.cachedLines) >= localityLineCount {
		state.cachedLines |= t.cache.lines.storeLines(t.cacheID, pageIndex, content, allLines&^state.cachedLines, 0)
	}
}

// listing is one call of ListPossibleData.
type listing struct {
	table            *Table
	first, next, end int64
	limit            int
	extents          []block.Extent
	done             func(extents []block.Extent, end int64)
}

// ListPossibleData passes to done at most limit sorted byte extents of the blocks whose sum is neither
// Zero nor Unknown. They are complete for the blocks [first, end), where first < end <= first+count.
// It reads at most one page, and caches nothing. count and limit must be positive.
func (t *Table) ListPossibleData(first, count int64, limit int, done func(extents []block.Extent, end int64)) {
	checkRange(first, count)
	if count == 0 || limit <= 0 {
		panic(fmt.Sprintf("checksum: a listing requires a positive count and limit, got %d and %d", count, limit))
	}
	list := &listing{table: t, first: first, next: first, end: first + count, limit: limit, done: done}
	t.operationCount++
	t.scheduler.Post(func() { list.resume(nil, false) })
}

func (l *listing) resume(content page, _ bool) {
	l.table.applyOverlappingBatch(l.next, l.end-l.next)
	for steps := 0; l.next < l.end && steps < maxListSteps; steps++ {
		pageIndex, offset := int(l.next/sumsPerPage), int(l.next%blocksPerSegment)
		target := l.table.getSegment(pageIndex / pagesPerSegment)
		if target.pages == nil && len(target.runs) == 0 {
			l.next = min(l.end, l.next+int64(blocksPerSegment-offset))
			continue
		}
		count := int(min(l.end-l.next, sumsPerPage-l.next%sumsPerPage))
		if content != nil {
			l.addPage(target, content, offset, count)
			break
		}
		if needsPage, _ := target.inspectRuns(offset, offset+count); needsPage && target.getPageState(pageIndex%pagesPerSegment).isStored() {
			if l.next > l.first {
				break
			}
			l.table.fetchPage(pageIndex, l)
			return
		}
		uniformSum := target.getPageState(pageIndex % pagesPerSegment).getUniformSum()
		for part, isRun := range target.iterateParts(offset, offset+count) {
			if !isRun {
				part.sum = uniformSum
			} else if part.sum == zeroIfUnknown {
				part.sum = Zero
			}
			l.addBlocks(int64(part.end-part.first), part.sum)
			steps++
		}
	}
	l.done(l.extents, l.next)
	l.table.finishOperation()
}

func (l *listing) addPage(target *segment, content page, offset, count int) {
	var buffer [sumsPerPage]Sum
	sums := buffer[:count]
	content.copySums(sums, offset%sumsPerPage)
	target.applyRuns(sums, offset, false)
	for _, sum := range sums {
		l.addBlocks(1, sum)
	}
}

// addBlocks advances over count blocks with the given sum, or ends the listing at its limit.
func (l *listing) addBlocks(count int64, sum Sum) {
	if l.next == l.end {
		return
	}
	if sum != Zero && sum != Unknown {
		last := len(l.extents) - 1
		switch {
		case last >= 0 && l.extents[last].Offset+l.extents[last].Length == l.next*block.Size:
			l.extents[last].Length += count * block.Size
		case len(l.extents) == l.limit:
			l.end = l.next
			return
		default:
			l.extents = append(l.extents, block.Extent{Offset: l.next * block.Size, Length: count * block.Size})
		}
	}
	l.next += count
}
