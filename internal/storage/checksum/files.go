package checksum

import (
	"errors"
	"fmt"

	"twindisk/internal/platform/store"
)

// fileCount is the number of files that hold every page.
const fileCount = 2

// pageCopies is a range of pages within one segment, as one file holds them. The
// arrays are indexed by the page's index in the segment.
type pageCopies struct {
	buffer     []byte
	readErrors [pagesPerSegment]error
}

func (c *pageCopies) getPage(pageInSegment int) page {
	return c.buffer[pageInSegment*pageSize:][:pageSize]
}

// pageSpan is the pages [first, end) of the segment with the index segmentIndex.
type pageSpan struct{ segmentIndex, first, end int }

// submitTransfer reads or writes span with buffer, which holds a whole segment.
func submitTransfer(file store.File, kind store.Kind, span pageSpan, buffer []byte, done func(error)) {
	data := buffer[span.first*pageSize : span.end*pageSize]
	op := &store.Op{Kind: kind, Offset: int64(span.segmentIndex*pagesPerSegment+span.first) * pageSize, Length: int64(len(data)), Data: data}
	op.OnDone = func() { done(op.Err) }
	file.Submit(op)
}

func submitSync(file store.File, done func(error)) {
	op := &store.Op{Kind: store.Sync}
	op.OnDone = func() { done(op.Err) }
	file.Submit(op)
}

// readSpan reads span from file. After an error it reads each page by itself, so
// that one bad sector affects one page. An unreadable page is zeroed.
func (c *pageCopies) readSpan(file store.File, span pageSpan, done func()) {
	submitTransfer(file, store.Read, span, c.buffer, func(err error) {
		if err == nil {
			clear(c.readErrors[span.first:span.end])
			done()
			return
		}
		if span.end-span.first == 1 {
			c.readErrors[span.first] = err
			clear(c.getPage(span.first))
			done()
			return
		}
		finishPage := joinCallbacks(span.end-span.first, done)
		for index := span.first; index < span.end; index++ {
			c.readSpan(file, pageSpan{span.segmentIndex, index, index + 1}, finishPage)
		}
	})
}

// joinCallbacks returns a function whose call number callCount calls done.
func joinCallbacks(callCount int, done func()) func() {
	return func() {
		if callCount--; callCount == 0 {
			done()
		}
	}
}

// writeSpan writes and syncs span in the files with the indexes fileIndexes, one
// after the other, so that a power loss can tear only one copy of a page. It passes
// to done the errors, and the number of files that hold the pages durably.
func (t *Table) writeSpan(fileIndexes []int, span pageSpan, buffer []byte, intents [fileCount]page, done func(durableCount int, err error)) {
	if len(fileIndexes) == 0 {
		done(0, nil)
		return
	}
	file := t.files[fileIndexes[0]]
	writeOthers := func(err error) {
		t.writeSpan(fileIndexes[1:], span, buffer, intents, func(durableCount int, otherErr error) {
			if err == nil {
				done(durableCount+1, otherErr)
			} else {
				done(durableCount, errors.Join(fmt.Errorf("write copy %d of the checksum table: %w", fileIndexes[0], err), otherErr))
			}
		})
	}
	t.writeIntent(fileIndexes[0], intents[fileIndexes[0]], func() {
		submitTransfer(file, store.Write, span, buffer, func(err error) {
			if err != nil {
				writeOthers(err)
			} else {
				submitSync(file, writeOthers)
			}
		})
	})
}

// syncInheritedWrites syncs both files before the first write-back. A process that
// crashed may have left a page unsynced in one of them, which a power loss can still tear.
func (t *Table) syncInheritedWrites(done func()) {
	if t.hasSyncedFiles {
		done()
		return
	}
	t.hasSyncedFiles = true
	finishSync := joinCallbacks(fileCount, done)
	for _, file := range t.files {
		// After an error the unsynced page is outdated or invalid, which the next read detects.
		submitSync(file, func(error) { finishSync() })
	}
}
