package checksum

import (
	"errors"
	"slices"

	"twindisk/internal/store"
)

var errInvalidPage = errors.New("checksum page is damaged, misplaced or outdated")

// pageWaiter is an operation that needs the content of a stored page.
type pageWaiter interface {
	// resume continues the operation. If content is nil, the page's state has changed.
	resume(content page)
}

// pageRead is one read of a page, shared by all of its waiters.
type pageRead struct {
	op        store.Op
	table     *Table
	pageIndex int
	waiters   []pageWaiter
	next      *pageRead
}

// fetchPage resumes waiter after reading a stored page, or after its segment's write-back.
func (t *Table) fetchPage(pageIndex int, waiter pageWaiter) {
	target := t.segments[pageIndex/pagesPerSegment]
	if t.isWritingBack(target) {
		t.writeBack.waiters = append(t.writeBack.waiters, waiter)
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
		read.op = store.Op{Kind: store.Read, Length: pageSize, Data: allocatePages(1), OnDone: read.finishRead}
	}
	read.table, read.pageIndex, read.waiters = t, pageIndex, append(read.waiters, waiter)
	read.next, target.reads = target.reads, read
	read.op.Offset, read.op.Err = int64(pageIndex)*pageSize, nil
	t.operationCount++
	t.file.Submit(&read.op)
}

func (r *pageRead) finishRead() {
	table, target := r.table, r.table.segments[r.pageIndex/pagesPerSegment]
	content := r.validatePage(target)
	// The read stays linked while waiters run, so that their callbacks cannot change
	// the page's state. They may add waiters.
	for index := 0; index < len(r.waiters); index++ {
		r.waiters[index].resume(content)
	}
	link := &target.reads
	for *link != r {
		link = &(*link).next
	}
	*link = r.next
	r.table, r.next, r.waiters = nil, nil, slices.Delete(r.waiters, 0, len(r.waiters))
	table.cache.pageReads.Put(r)
	if target.reads == nil && table.isWritingBack(target) {
		table.writeBack.readPages()
	}
	table.finishOperation()
}

// validatePage updates the page's state from the read. It returns nil if the page is no longer stored.
func (r *pageRead) validatePage(target *segment) page {
	content, pageInSegment := page(r.op.Data), r.pageIndex%pagesPerSegment
	state := target.getPageState(pageInSegment)
	switch {
	case !state.isStored():
	case r.op.Err != nil:
		r.table.discardPage(target, pageInSegment, r.op.Err)
	case !content.isValid(r.table.volumeID, r.pageIndex, state.generation):
		r.table.discardPage(target, pageInSegment, errInvalidPage)
	case content.getGeneration() > state.generation:
		// The page was written after the summary that Open received.
		r.table.generation = max(r.table.generation, content.getGeneration())
		target.setPageState(pageInSegment, content.computeState(content.getGeneration()))
		if !content.isDerivedFrom(state.generation) {
			target.dropConditionalRuns()
		}
	}
	if !target.getPageState(pageInSegment).isStored() {
		return nil
	}
	return content
}
