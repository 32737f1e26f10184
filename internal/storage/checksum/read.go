package checksum

import (
	"cmp"
	"errors"
	"slices"

	"twindisk/internal/platform/store"
)

var errInvalidPage = errors.New("checksum page is damaged, misplaced or outdated")

// pageWaiter is an operation that needs the content of a stored page.
type pageWaiter interface {
	// resume continues the operation. If content is nil, the page's state may have changed.
	// With isUnreadable, content is all Lost in place of a page that may be readable later.
	resume(content page, isUnreadable bool)
}

// lostPage is never modified.
var lostPage = func() page {
	content := make(page, pageSize)
	content.fillSums(0, sumsPerPage, Lost)
	return content
}()

// pageRead is one read of a page, shared by all of its waiters. It reads the second
// file unless the first holds the version that the page's state names.
type pageRead struct {
	ops       [fileCount]store.Op
	table     *Table
	pageIndex int
	waiters   []pageWaiter
	next      *pageRead
}

// fetchPage resumes waiter after reading a stored page, or after its segment's write-back.
func (t *Table) fetchPage(pageIndex int, waiter pageWaiter) {
	target := t.segments[pageIndex/pagesPerSegment]
	if t.isRewriting(target) {
		t.rewrite.addWaiter(pageIndex, waiter)
		return
	}
	for read := target.reads; read != nil; read = read.next {
		if read.pageIndex == pageIndex {
			read.waiters = append(read.waiters, waiter)
			return
		}
	}
	read, isReused := t.cache.pageReads.Get().(*pageRead)
	if !isReused {
		read = &pageRead{}
		for index, onDone := range []func(){read.checkFirstCopy, read.checkBothCopies} {
			read.ops[index] = store.Op{Kind: store.Read, Length: pageSize, Data: allocatePages(1), OnDone: onDone}
		}
	}
	read.table, read.pageIndex, read.waiters = t, pageIndex, append(read.waiters, waiter)
	read.next, target.reads = target.reads, read
	t.operationCount++
	read.submitRead(0)
}

func (r *pageRead) submitRead(fileIndex int) {
	op := &r.ops[fileIndex]
	op.Offset, op.Err = int64(r.pageIndex)*pageSize, nil
	r.table.files[fileIndex].Submit(op)
}

func (r *pageRead) getTarget() (*segment, pageState) {
	target := r.table.segments[r.pageIndex/pagesPerSegment]
	return target, target.getPageState(r.pageIndex % pagesPerSegment)
}

// getValidCopy returns the page that was read from a file, or nil if it is unusable.
func (r *pageRead) getValidCopy(fileIndex int, state pageState) page {
	if op := &r.ops[fileIndex]; op.Err == nil && page(op.Data).isValid(r.table.tableID, r.pageIndex, state.generation) {
		return op.Data
	}
	return nil
}

func (r *pageRead) checkFirstCopy() {
	_, state := r.getTarget()
	if content := r.getValidCopy(0, state); content != nil && content.getGeneration() == state.generation {
		r.finishRead(content, false)
	} else {
		r.submitRead(1)
	}
}

func (r *pageRead) checkBothCopies() {
	target, state := r.getTarget()
	content, mirror := r.getValidCopy(0, state), r.getValidCopy(1, state)
	if mirror != nil && (content == nil || state.prefers(mirror, content)) {
		content = mirror
	}
	switch {
	case content != nil:
		if content.getGeneration() > state.generation {
			r.acceptLaterVersion(content)
		}
		r.table.requestRepair(target)
		r.finishRead(content, false)
	case cmp.Or(r.ops[0].Err, r.ops[1].Err) != nil:
		r.finishRead(lostPage, true)
	default:
		r.table.discardPage(target, r.pageIndex%pagesPerSegment, errInvalidPage)
		r.finishRead(nil, false)
	}
}

// acceptLaterVersion handles a page that was written before a crash, or by a failed
// write-back. The state keeps its generation, because that version may not be durable.
func (r *pageRead) acceptLaterVersion(content page) {
	target, state := r.getTarget()
	r.table.generation = max(r.table.generation, content.getGeneration())
	if later := content.computeState(content.getGeneration()); later.unknownEnd > 0 {
		state.unknownFirst, state.unknownEnd = min(state.unknownFirst, later.unknownFirst), min(max(state.unknownEnd, later.unknownEnd), sumsPerPage)
		target.setPageState(r.pageIndex%pagesPerSegment, state)
	}
	if !content.isDerivedFrom(state.generation) {
		target.dropConditionalRuns()
	}
	r.table.recordSegment(int(target.index))
}

func (r *pageRead) finishRead(content page, isUnreadable bool) {
	table, target := r.table, r.table.segments[r.pageIndex/pagesPerSegment]
	// The read stays linked while waiters run, so that their callbacks cannot change
	// the page's state. They may add waiters.
	for index := 0; index < len(r.waiters); index++ {
		r.waiters[index].resume(content, isUnreadable)
	}
	link := &target.reads
	for *link != r {
		link = &(*link).next
	}
	*link = r.next
	r.table, r.next, r.waiters = nil, nil, slices.Delete(r.waiters, 0, len(r.waiters))
	table.cache.pageReads.Put(r)
	table.finishOperation()
}
