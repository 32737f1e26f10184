package checksum

import (
	"fmt"
	"log/slog"
	"slices"
	"time"
)

const (
	// maxVictimCandidates bounds the search for a segment of at least the mean size.
	maxVictimCandidates = 16
	// retryDelay is the time for which no write-back starts after one has failed.
	retryDelay = 250 * time.Millisecond
	// maxReadFailures is the number of consecutive write-backs of a segment that may fail
	// on an unreadable page without a usable copy. The next one makes its entries Lost.
	maxReadFailures = uint8(time.Minute / retryDelay)
)

// writeBack merges the runs of one segment into its pages: it reads both files,
// merges outside the loop, and writes and syncs both files. The runs stay in the
// segment until a file holds them durably.
type writeBack struct {
	table  *Table
	target *segment
	merge  *merge
	// onRepaired is not nil for a repair, which merges only the runs of FillUnknown.
	onRepaired func(error)
	// waiters need a page of target.
	waiters []writeBackWaiter
	// hasCopies means that the loop may read merge.copies.
	hasCopies bool
}

type writeBackWaiter struct {
	pageWaiter
	pageIndex int
}

func (w *writeBack) addWaiter(pageIndex int, waiter pageWaiter) {
	w.waiters = append(w.waiters, writeBackWaiter{waiter, pageIndex})
	if w.hasCopies {
		w.table.executor.Post(w.serveWaiters)
	}
}

// serveWaiters passes on the pages that the write-back has read, so that no guest waits for its writes and syncs.
func (w *writeBack) serveWaiters() {
	waiters := w.waiters
	w.waiters = nil
	for _, waiter := range waiters {
		pageInSegment := waiter.pageIndex % pagesPerSegment
		if content := w.merge.findVersion(pageInSegment, w.target.getPageState(pageInSegment).generation); content != nil {
			waiter.resume(content, false)
		} else {
			w.waiters = append(w.waiters, waiter)
		}
	}
}

// IsCongested reports whether the caller should delay updates, because write-back
// has not kept the node within its memory budget. Updates are accepted regardless.
func (t *Table) IsCongested() bool {
	runBytes := t.runBytes.Load()
	return t.cache.runBytes.Load() > t.cache.hardLimit && runBytes > 0 || runBytes > t.runLimit+t.runLimit/4
}

// LimitSummary bounds the runs, so that the table is congested before its summary exceeds GetMaxSummarySize.
func (t *Table) LimitSummary(shareCount int64) { t.runLimit = getRunLimit(shareCount) }

func (t *Table) exceedsRunLimit() bool { return t.runBytes.Load() > t.runLimit }

// ObserveProgress returns a function that reports whether, since its last call, the table has finished a write-back or the
// node's runs have reached a new minimum. Other tables' write-backs thus cannot hide a hung one without end.
func (t *Table) ObserveProgress() (hasProgress func() bool) {
	writeBackCount, minRunBytes := t.writeBackCount, t.cache.runBytes.Load()
	return func() bool {
		runBytes := t.cache.runBytes.Load()
		hasProgress := t.writeBackCount != writeBackCount || runBytes < minRunBytes
		writeBackCount, minRunBytes = t.writeBackCount, min(minRunBytes, runBytes)
		return hasProgress
	}
}

// GetWriteBackError returns why the latest write-back kept its runs in memory, or nil.
// Write-back is retried, and the table stays congested for as long as it fails.
func (t *Table) GetWriteBackError() error { return t.writeBackErr }

// OnCongestionCleared calls callback once, when the table is not congested.
func (t *Table) OnCongestionCleared(callback func()) {
	t.congestionCallbacks = append(t.congestionCallbacks, callback)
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
		for _, callback := range t.congestionCallbacks {
			t.executor.Post(func() {
				if !t.isClosing {
					callback()
				}
			})
		}
		t.congestionCallbacks = nil
	}
	if t.writeBack != nil {
		return
	}
	// Repairs and write-backs alternate, so that neither starves the other.
	job := &writeBack{table: t}
	if len(t.repairs) == 0 || t.wasRepairing {
		job.target = t.selectVictim()
	}
	if len(t.repairs) > 0 && job.target == nil {
		job.target, job.onRepaired, t.repairs = t.repairs[0].target, t.repairs[0].done, t.repairs[1:]
	}
	if job.target == nil {
		if !t.awaitsRetry || t.isClosing {
			t.finishRequest()
		}
		return
	}
	t.writeBack, t.wasRepairing = job, job.onRepaired != nil
	t.operationCount++
	if job.target.reads == nil {
		job.start()
	}
}

// selectVictim returns an urgent segment, or under memory pressure the oldest large one, or nil.
func (t *Table) selectVictim() *segment {
	if t.isClosing || t.awaitsRetry {
		return nil
	}
	for len(t.urgent) > 0 {
		target := t.urgent[0]
		t.urgent, target.isUrgent = t.urgent[1:], false
		if len(target.runs) > urgentRunCount {
			return target
		}
	}
	if !t.hasRequest && len(t.congestionCallbacks) == 0 && !t.exceedsRunLimit() {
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

// start follows the last read of the segment's pages. It copies the segment's runs and states.
func (w *writeBack) start() {
	table := w.table
	m, isReused := table.cache.merges.Get().(*merge)
	if !isReused {
		m = newMerge()
	}
	w.merge = m
	m.lines, m.tableID, m.cacheID, m.generation = &table.cache.lines, table.tableID, table.cacheID, table.generation+1
	m.discardsUnreadable = w.target.readFailureCount >= maxReadFailures
	m.span, m.runs = w.target.selectWork(m.runs[:0], w.onRepaired != nil)
	for index := m.span.first; index < m.span.end; index++ {
		m.states[index] = w.target.getPageState(index)
	}
	if table.BeforeWriteBack == nil || w.onRepaired != nil {
		w.readPages(nil)
	} else {
		table.BeforeWriteBack(int64(w.target.index), w.readPages)
	}
}

// readPages reads both copies of the pages that the runs span, unless BeforeWriteBack has failed with err.
func (w *writeBack) readPages(err error) {
	table, m := w.table, w.merge
	if err != nil {
		m.mergeResult = mergeResult{}
		w.finishWriteBack(false, err)
		return
	}
	startMerge := func() { table.executor.Offload(m.mergePages, w.writePages) }
	if m.span.first == m.span.end {
		startMerge()
		return
	}
	table.syncInheritedWrites(func() {
		finishRead := joinCallbacks(fileCount, startMerge)
		for index, file := range table.files {
			m.copies[index].readSpan(file, m.span, finishRead)
		}
	})
}

// selectWork appends to runs those that a write-back merges, and returns the pages that it
// reads, which may be none. A repair reads every stored page. It merges only the runs of
// FillUnknown, all of which the discovery of one lost page would cancel.
func (s *segment) selectWork(runs []run, isRepair bool) (pageSpan, []run) {
	span := pageSpan{int(s.index), pagesPerSegment, 0}
	for _, update := range s.runs {
		if !isRepair || update.sum == zeroIfUnknown {
			runs = append(runs, update)
			span.first, span.end = min(span.first, int(update.first)/sumsPerPage), int(update.end-1)/sumsPerPage+1
		}
	}
	for index := range pagesPerSegment {
		if isRepair && s.getPageState(index).isStored() {
			span.first, span.end = min(span.first, index), max(span.end, index+1)
		}
	}
	span.first = min(span.first, span.end)
	return span, runs
}

func (w *writeBack) writePages() {
	table, m := w.table, w.merge
	if m.readErr != nil {
		if w.onRepaired == nil {
			w.target.readFailureCount++
		}
		w.finishWriteBack(false, fmt.Errorf("read a checksum page of segment %d: %w", w.target.index, m.readErr))
		return
	}
	table.generation, w.target.readFailureCount = max(table.generation, m.generation), 0
	w.hasCopies = true
	w.serveWaiters()
	w.copyFromMirror(m.span.first, func() {
		table.writeSpan(m.listFilesToWrite(), m.span, m.output.buffer, m.intents, func(durableCount int, err error) {
			w.finishWriteBack(durableCount > 0 || !m.hasNewVersion, err)
		})
	})
}

// copyFromMirror gives the first file each page, from the index first on, that only a deficient mirror holds.
// That mirror is written first, and a power loss would otherwise tear the page's only usable copy.
func (w *writeBack) copyFromMirror(first int, done func()) {
	m := w.merge
	offset := slices.Index(m.isOnlyInMirror[first:], true)
	if offset < 0 || !m.isDeficient[1] {
		done()
		return
	}
	span := pageSpan{m.span.segmentIndex, first + offset, first + offset + 1}
	// After an error the write-back goes on, as it does when a whole file fails. It writes this page again.
	w.table.writeSpan([]int{0}, span, m.copies[1].buffer, [fileCount]page{}, func(int, error) { w.copyFromMirror(span.end, done) })
}

// finishWriteBack applies the merge if isDurable. Otherwise the states still name the
// previous versions, and the runs still cover every difference from the next ones.
func (w *writeBack) finishWriteBack(isDurable bool, err error) {
	table, target, m := w.table, w.target, w.merge
	if isDurable {
		target.dropMergedRuns(m.runs)
		for index, isChanged := range m.isChanged {
			if isChanged {
				target.setPageState(index, m.states[index])
			}
		}
	}
	if m.dropsConditional {
		target.dropConditionalRuns()
	}
	if isDurable && (len(m.runs) > 0 || slices.Contains(m.isChanged[:], true)) || m.dropsConditional {
		table.recordSegment(int(target.index))
	}
	if m.lossErr != nil {
		table.logLoss(m.lossErr)
	}
	if err != nil && !table.hasLoggedIOError {
		slog.Warn("checksum pages cannot be stored in both files", "table_id", table.tableID, "error", err)
	}
	table.hasLoggedIOError = table.hasLoggedIOError || err != nil
	table.cache.merges.Put(m)
	table.shrinkRuns(target)
	table.writeBack = nil
	switch {
	case w.onRepaired != nil:
		table.operationCount++
		table.executor.Post(func() { w.onRepaired(err); table.finishOperation() })
	case isDurable:
		table.writeBackErr = nil
		table.writeBackCount++
		if err != nil { // Only one file holds the pages, and no lookup reads the second.
			table.executor.After(retryDelay, func() { table.requestRepair(target) })
		}
	default:
		table.scheduleRetry(err)
	}
	for _, waiter := range w.waiters {
		waiter.resume(nil, false)
	}
	w.waiters = nil // A call of serveWaiters may still be posted.
	if !table.awaitsRetry {
		table.finishRequest()
	}
	table.startWriteBack()
	table.finishOperation()
}

// SuspendWriteBack keeps other tables' updates from starting a write-back of this one, until resume is called.
func (t *Table) SuspendWriteBack() (resume func()) {
	t.awaitsRetry = true
	return func() {
		t.awaitsRetry = false
		t.startWriteBack()
	}
}

// scheduleRetry suspends write-back for retryDelay. A request of the cache stays
// unfinished meanwhile, or the cache would repeat it at once.
func (t *Table) scheduleRetry(cause error) {
	t.writeBackErr, t.awaitsRetry = cause, true
	t.executor.After(retryDelay, func() {
		if t.awaitsRetry = false; !t.isClosing {
			t.startWriteBack()
		}
	})
}
