package checksum

import (
	"bytes"
	"cmp"
)

// denseRunCount is the number of runs in a page at which write-back caches the whole page.
const denseRunCount = 64

// merge builds the next version of a span of pages from both files' copies and
// from runs. It runs outside the loop, and changes no state of the table.
type merge struct {
	lines   *lineCache
	tableID uint64
	cacheID uint32
	span    pageSpan
	runs    []run
	copies  [fileCount]pageCopies
	// discardsUnreadable treats a page that cannot be read as one that is invalid.
	discardsUnreadable bool
	// generation is the lowest generation to assign, and afterwards the one that was assigned.
	generation uint64
	// states holds the pages' states, and afterwards their next ones.
	states [pagesPerSegment]pageState

	// output holds the next version of the pages.
	output  pageCopies
	intents [fileCount]page
	mergeResult
}

type mergeResult struct {
	isChanged [pagesPerSegment]bool
	// hasNewVersion means that the next states refer to pages that no file holds yet.
	hasNewVersion bool
	// isDeficient marks each file that lacks a usable copy of a stored page.
	isDeficient [fileCount]bool
	// isOnlyInMirror marks each stored page whose only usable copy is in the second file.
	isOnlyInMirror [pagesPerSegment]bool
	// readErr means that a page may exist in a copy that is unreadable now. There is no output.
	readErr error
	// lossErr is why a stored page was unusable in both files.
	lossErr error
	// dropsConditional means that a page may have lost entries since FillUnknown.
	dropsConditional bool
}

func newMerge() any {
	m := &merge{intents: [fileCount]page{allocatePages(1), allocatePages(1)}}
	for _, copies := range []*pageCopies{&m.copies[0], &m.copies[1], &m.output} {
		copies.buffer = allocatePages(pagesPerSegment)
	}
	return m
}

func (m *merge) getPageIndex(pageInSegment int) int {
	return m.span.segmentIndex*pagesPerSegment + pageInSegment
}

// findVersion returns a copy of a page that was read with exactly generation, or nil.
func (m *merge) findVersion(pageInSegment int, generation uint64) page {
	if pageInSegment < m.span.first || pageInSegment >= m.span.end {
		return nil
	}
	for fileIndex := range m.copies {
		content := m.copies[fileIndex].getPage(pageInSegment)
		if content.getGeneration() == generation && content.isValid(m.tableID, m.getPageIndex(pageInSegment), generation) {
			return content
		}
	}
	return nil
}

func (m *merge) mergePages() {
	m.mergeResult = mergeResult{}
	var hasCopy [pagesPerSegment]bool
	for index := m.span.first; index < m.span.end; index++ {
		hasCopy[index] = m.loadPage(index)
		readErr := cmp.Or(m.copies[0].readErrors[index], m.copies[1].readErrors[index])
		if m.states[index].isStored() && !hasCopy[index] && readErr != nil && !m.discardsUnreadable {
			m.readErr = readErr
			return
		}
	}
	for index := m.span.first; index < m.span.end; index++ {
		low, high := findRuns(m.runs, index*sumsPerPage, (index+1)*sumsPerPage)
		state := m.states[index]
		if low < high || state.isStored() && m.output.getPage(index).getGeneration() != state.generation {
			m.mergePage(index, hasCopy[index], m.runs[low:high])
		}
	}
	m.buildIntents()
}

// loadPage copies the preferred copy of a page to output, or zeros if there is none. It
// raises generation above that of both copies, so that a copy whose write fails is outdated.
func (m *merge) loadPage(pageInSegment int) (hasCopy bool) {
	state := m.states[pageInSegment]
	var selected page
	for fileIndex := range m.copies {
		content := m.copies[fileIndex].getPage(pageInSegment)
		if !content.isValid(m.tableID, m.getPageIndex(pageInSegment), state.generation) {
			m.isDeficient[fileIndex] = m.isDeficient[fileIndex] || state.isStored()
			continue
		}
		m.generation = max(m.generation, content.getGeneration()+1)
		m.isOnlyInMirror[pageInSegment] = fileIndex == 1 && selected == nil && state.isStored()
		if selected == nil || state.prefers(content, selected) {
			selected = content
		}
	}
	output := m.output.getPage(pageInSegment)
	clear(output[copy(output, selected):])
	return selected != nil
}

func (m *merge) mergePage(pageInSegment int, hasCopy bool, runs []run) {
	state, pageIndex, content := m.states[pageInSegment], m.getPageIndex(pageInSegment), m.output.getPage(pageInSegment)
	isLossless := true
	switch {
	case !state.isStored():
		content.initializeSums(state.getUniformSum(), m.generation)
	case !hasCopy:
		content.initializeSums(Lost, m.generation)
		m.lossErr = cmp.Or(m.copies[0].readErrors[pageInSegment], m.copies[1].readErrors[pageInSegment], errInvalidPage)
		isLossless = false
	case !content.isDerivedFrom(state.generation):
		isLossless = false
	}
	m.dropsConditional = m.dropsConditional || !isLossless
	pageStart := pageInSegment * sumsPerPage
	for _, update := range runs {
		if update.sum == zeroIfUnknown && !isLossless {
			continue
		}
		for entry := max(int(update.first)-pageStart, 0); entry < min(int(update.end)-pageStart, sumsPerPage); entry++ {
			content.setSum(entry, update.applyTo(content.getSum(entry)))
		}
	}
	content.writeHeader(m.tableID, pageIndex, m.generation)
	merged := content.computeState(m.generation)
	if merged.isStored() {
		var inserted uint32
		if len(runs) >= denseRunCount {
			inserted = allLines
		}
		merged.cachedLines = m.lines.storeLines(m.cacheID, pageIndex, content, inserted, state.cachedLines)
		m.hasNewVersion = true
	}
	m.states[pageInSegment], m.isChanged[pageInSegment] = merged, true
}

// listFilesToWrite returns the indexes of the files that lack a stored page of output.
// A deficient file comes first, so that the only usable copy is overwritten last.
func (m *merge) listFilesToWrite() (fileIndexes []int) {
	order := [fileCount]int{0, 1}
	if m.isDeficient[1] {
		order = [fileCount]int{1, 0}
	}
	for _, fileIndex := range order {
		for index := m.span.first; index < m.span.end; index++ {
			if m.states[index].isStored() && !bytes.Equal(m.copies[fileIndex].getPage(index), m.output.getPage(index)) {
				fileIndexes = append(fileIndexes, fileIndex)
				break
			}
		}
	}
	return fileIndexes
}
