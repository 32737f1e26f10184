package checksum

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"twindisk/internal/base/task"
)

// maxReadFailures is the number of consecutive write-backs of a segment that may fail
// on an unreadable page without a usable copy. The next one makes its entries Lost.
const maxReadFailures = uint8(time.Minute / retryDelay)

// rewrite is one write-back or repair of a segment: it reads both files, merges outside the loop,
// and writes and syncs both files. The runs stay in the segment until a file holds them durably.
type rewrite struct {
	table  *Table
	target *segment
	merge  *merge
	// waiters need a page of target.
	waiters []rewriteWaiter
	// hasCopies means that the loop may read merge.copies.
	hasCopies bool
}

type rewriteWaiter struct {
	pageWaiter
	pageIndex int
}

func (t *Table) isRewriting(target *segment) bool {
	return t.rewrite != nil && t.rewrite.target == target
}

// rewriteSegment merges the runs of target into its pages. A repair merges only the runs of FillUnknown, but makes both
// files hold every stored page. If only one file fails, the result is durable in spite of err.
func (t *Table) rewriteSegment(current *task.Task, target *segment, isRepair bool) (isDurable bool, err error) {
	current.Yield() // Repairs and write-backs then alternate, so that neither starves the other.
	t.rewriteLock.Lock(current)
	defer t.rewriteLock.Unlock()
	if t.BeforeWriteBack != nil && !isRepair {
		if err := t.BeforeWriteBack(current, int64(target.index)); err != nil {
			return false, err
		}
	}
	w := &rewrite{table: t, target: target, merge: t.cache.merges.Get().(*merge)}
	t.rewrite = w
	current.WaitUntil(&t.changed, func() bool { return target.reads == nil })
	if err = w.mergeRuns(current, isRepair); err == nil {
		isDurable, err = w.writePages(current)
	}
	w.finish(isDurable, err)
	return isDurable, err
}

// mergeRuns reads both copies of the pages that the runs span, and builds their next version.
func (w *rewrite) mergeRuns(current *task.Task, isRepair bool) error {
	table, target, m := w.table, w.target, w.merge
	m.lines, m.tableID, m.cacheID, m.generation = &table.cache.lines, table.tableID, table.cacheID, table.generation+1
	m.discardsUnreadable = target.readFailureCount >= maxReadFailures
	m.span, m.runs = target.selectWork(m.runs[:0], isRepair)
	for index := m.span.first; index < m.span.end; index++ {
		m.states[index] = target.getPageState(index)
	}
	if m.span.first < m.span.end {
		table.syncInheritedWrites(current)
		_ = task.ForEach(current, []int{0, 1}, fileCount, func(current *task.Task, index int) error {
			m.copies[index].readSpan(current, table.files[index], m.span)
			return nil
		})
	}
	_ = current.Offload(func() error { m.mergePages(); return nil })
	if m.readErr != nil {
		if !isRepair {
			target.readFailureCount++
		}
		return fmt.Errorf("read a checksum page of segment %d: %w", target.index, m.readErr)
	}
	table.generation, target.readFailureCount, w.hasCopies = max(table.generation, m.generation), 0, true
	w.serveWaiters()
	return nil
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

// writePages writes one file after the other, so that a power loss can tear only one copy of a page.
func (w *rewrite) writePages(current *task.Task) (isDurable bool, err error) {
	table, m := w.table, w.merge
	// A deficient mirror is written first, so the first file needs each page of which that has the only usable copy.
	for index := m.span.first; index < m.span.end && m.isDeficient[1]; index++ {
		if m.isOnlyInMirror[index] {
			// After an error the write-back goes on, as it does when a whole file fails. It writes this page again.
			_ = m.copies[1].writeSpan(current, table.files[0], pageSpan{m.span.segmentIndex, index, index + 1})
		}
	}
	isDurable = !m.hasNewVersion
	for _, fileIndex := range m.listFilesToWrite() {
		table.writeIntent(current, table.files[fileIndex], m.intents[fileIndex])
		if writeErr := m.output.writeSpan(current, table.files[fileIndex], m.span); writeErr != nil {
			err = errors.Join(err, fmt.Errorf("write copy %d of the checksum table: %w", fileIndex, writeErr))
		} else {
			isDurable = true
		}
	}
	return isDurable, err
}

// finish applies the merge if isDurable. Otherwise the states still name the
// previous versions, and the runs still cover every difference from the next ones.
func (w *rewrite) finish(isDurable bool, err error) {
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
		table.hasLoggedIOError = true
	}
	table.cache.merges.Put(m)
	table.resizeRuns(target, len(target.runs))
	table.rewrite = nil
	for _, waiter := range w.waiters {
		waiter.resume(nil, false)
	}
	w.waiters = nil // A call of serveWaiters may still be posted.
}

func (w *rewrite) addWaiter(pageIndex int, waiter pageWaiter) {
	w.waiters = append(w.waiters, rewriteWaiter{waiter, pageIndex})
	if w.hasCopies {
		w.table.scheduler.Post(w.serveWaiters)
	}
}

// serveWaiters passes on the pages that have been read, so that no guest waits for the writes and syncs.
func (w *rewrite) serveWaiters() {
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
