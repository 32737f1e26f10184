package checksum

import (
	"cmp"
	"slices"

	"twindisk/internal/store"
)

const (
	// maxVictimCandidates bounds the search for a segment of at least the mean size.
	maxVictimCandidates = 16
	// denseRunCount is the number of runs in a page at which write-back caches the whole page.
	denseRunCount = 64
)

// writeBack merges the runs of one segment into its pages: one read, a merge
// outside the loop, and one write. The runs stay in the segment until it is complete.
type writeBack struct {
	table  *Table
	target *segment
	// waiters need a page of target.
	waiters []pageWaiter
	// syncErr is the error of a Sync that may have dropped this write.
	syncErr error

	// The remaining fields belong to mergePages while it runs.
	op                 store.Op
	buffer             []byte
	runs               []run
	generation         uint64
	firstPage, endPage int
	states             [pagesPerSegment]pageState
	isChanged          [pagesPerSegment]bool
	needsRead          bool
	// lossErr is why a stored page was unusable.
	lossErr error
	// dropsConditional means that a page may have lost entries since FillUnknown.
	dropsConditional bool

	onRead, onMerge, onMerged, onWritten func()
}

// IsCongested reports whether the caller should delay updates, because write-back
// has not kept the node within its memory budget. Updates are accepted regardless.
func (t *Table) IsCongested() bool {
	return t.cache.runBytes.Load() > t.cache.hardLimit && t.runBytes.Load() > 0
}

// OnRelief calls callback once, when the table is not congested.
func (t *Table) OnRelief(callback func()) {
	t.reliefCallbacks = append(t.reliefCallbacks, callback)
	t.startWriteBack()
}

func (t *Table) isWritingBack(target *segment) bool {
	return t.writeBack != nil && t.writeBack.target == target
}

func (t *Table) handleRequest() {
	t.hasRequest = true
	t.startWriteBack()
}

func (t *Table) finishRequest() {
	if t.hasRequest {
		t.hasRequest = false
		t.cache.finishRequest(t)
	}
}

// startWriteBack starts a write-back if one is due and none is in progress.
func (t *Table) startWriteBack() {
	if !t.IsCongested() {
		for _, callback := range t.reliefCallbacks {
			t.executor.Post(func() {
				if !t.isClosing {
					callback()
				}
			})
		}
		t.reliefCallbacks = nil
	}
	if t.writeBack != nil {
		return
	}
	target := t.selectVictim()
	if target == nil {
		t.finishRequest()
		return
	}
	job, isReused := t.cache.writeBacks.Get().(*writeBack)
	if !isReused {
		job = &writeBack{buffer: allocatePages(pagesPerSegment)}
		job.onRead, job.onMerge, job.onMerged, job.onWritten = job.startMerge, job.mergePages, job.writePages, job.finishWriteBack
	}
	job.table, job.target, t.writeBack = t, target, job
	t.operationCount++
	if target.reads == nil {
		job.readPages()
	}
}

// selectVictim returns an urgent segment, or under memory pressure the oldest large one, or nil.
func (t *Table) selectVictim() *segment {
	if t.isClosing {
		return nil
	}
	for len(t.urgent) > 0 {
		target := t.urgent[0]
		t.urgent, target.isUrgent = t.urgent[1:], false
		if len(target.runs) > urgentRunCount {
			return target
		}
	}
	if !t.hasRequest && len(t.reliefCallbacks) == 0 {
		return nil
	}
	for candidateCount := 0; len(t.dirty) > 0; {
		target := t.dirty[0]
		t.dirty = t.dirty[1:]
		if cap(target.runs) == 0 {
			target.isQueued = false
			continue
		}
		t.dirty = append(t.dirty, target)
		if candidateCount++; candidateCount == maxVictimCandidates || int64(cap(target.runs))*runSize >= t.getMeanRunBytes() {
			return target
		}
	}
	return nil
}

// readPages copies the segment's runs and states, and reads the pages that the runs span.
func (w *writeBack) readPages() {
	w.table.generation++
	w.generation, w.runs = w.table.generation, append(w.runs[:0], w.target.runs...)
	w.syncErr, w.lossErr, w.dropsConditional, w.needsRead = nil, nil, false, false
	w.firstPage, w.endPage, w.isChanged = 0, 0, [pagesPerSegment]bool{}
	if len(w.runs) > 0 {
		w.firstPage, w.endPage = int(w.runs[0].first)/sumsPerPage, int(w.runs[len(w.runs)-1].end-1)/sumsPerPage+1
	}
	for index := w.firstPage; index < w.endPage; index++ {
		w.states[index] = w.target.getPageState(index)
		w.needsRead = w.needsRead || w.states[index].isStored()
	}
	data := w.buffer[w.firstPage*pageSize : w.endPage*pageSize]
	offset := int64(w.getPageIndex(w.firstPage)) * pageSize
	w.op = store.Op{Kind: store.Read, Offset: offset, Length: int64(len(data)), Data: data, OnDone: w.onRead}
	if w.needsRead {
		w.table.file.Submit(&w.op)
	} else {
		w.startMerge()
	}
}

func (w *writeBack) getPageIndex(pageInSegment int) int {
	return int(w.target.index)*pagesPerSegment + pageInSegment
}

func (w *writeBack) startMerge() { w.table.executor.Offload(w.onMerge, w.onMerged) }

// mergePages runs outside the loop. Pages without runs are written back as they were read.
func (w *writeBack) mergePages() {
	if !w.needsRead || w.op.Err != nil {
		clear(w.op.Data)
	}
	for index := w.firstPage; index < w.endPage; index++ {
		low, high := findRuns(w.runs, index*sumsPerPage, (index+1)*sumsPerPage)
		if low < high || w.op.Err != nil {
			w.mergePage(index, w.runs[low:high])
		}
	}
}

func (w *writeBack) mergePage(pageInSegment int, runs []run) {
	table, state, pageIndex := w.table, w.states[pageInSegment], w.getPageIndex(pageInSegment)
	content := page(w.buffer[pageInSegment*pageSize:][:pageSize])
	isLossless := true
	switch {
	case !state.isStored():
		content.initializeSums(state.getUniformSum(), w.generation)
	case !content.isValid(table.volumeID, pageIndex, state.generation):
		content.initializeSums(Unknown, w.generation)
		w.lossErr, isLossless = cmp.Or(w.op.Err, errInvalidPage), false
	case !content.isDerivedFrom(state.generation):
		isLossless = false
	}
	w.dropsConditional = w.dropsConditional || !isLossless
	pageStart := pageInSegment * sumsPerPage
	for _, update := range runs {
		if update.sum == zeroIfUnknown && !isLossless {
			continue
		}
		for entry := max(int(update.first)-pageStart, 0); entry < min(int(update.end)-pageStart, sumsPerPage); entry++ {
			content.setSum(entry, update.applyTo(content.getSum(entry)))
		}
	}
	content.writeHeader(table.volumeID, pageIndex, w.generation)
	merged := content.computeState(w.generation)
	if merged.isStored() {
		var inserted uint32
		if len(runs) >= denseRunCount {
			inserted = allLines
		}
		merged.cachedLines = table.cache.lines.storeLines(table.id, pageIndex, content, inserted, state.cachedLines)
	}
	w.states[pageInSegment], w.isChanged[pageInSegment] = merged, true
}

func (w *writeBack) writePages() {
	w.op.Kind, w.op.Err, w.op.OnDone = store.Write, nil, w.onWritten
	for index, isChanged := range w.isChanged {
		if isChanged && w.states[index].isStored() {
			w.table.file.Submit(&w.op)
			return
		}
	}
	w.finishWriteBack()
}

func (w *writeBack) finishWriteBack() {
	table, target, writeErr := w.table, w.target, cmp.Or(w.op.Err, w.syncErr)
	target.dropMergedRuns(w.runs)
	for index, isChanged := range w.isChanged {
		if isChanged && writeErr != nil && w.states[index].isStored() {
			table.discardPage(target, index, writeErr)
		} else if isChanged {
			target.setPageState(index, w.states[index])
		}
	}
	if w.dropsConditional {
		target.dropConditionalRuns()
	}
	if w.lossErr != nil {
		table.logLoss(w.lossErr)
	}
	table.shrinkRuns(target)
	table.writeBack = nil
	for _, waiter := range w.waiters {
		waiter.resume(nil)
	}
	w.table, w.target, w.waiters = nil, nil, slices.Delete(w.waiters, 0, len(w.waiters))
	table.cache.writeBacks.Put(w)
	table.finishRequest()
	table.startWriteBack()
	table.finishOperation()
}
