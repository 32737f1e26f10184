package checksum

import (
	"twindisk/internal/base/task"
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

func runOp(current *task.Task, file store.File, op store.Op) error {
	current.Await(func(resume func()) {
		op.OnDone = resume
		file.Submit(&op)
	})
	return op.Err
}

func (c *pageCopies) transferSpan(current *task.Task, file store.File, kind store.Kind, span pageSpan) error {
	offset, data := int64(span.segmentIndex*pagesPerSegment+span.first)*pageSize, c.buffer[span.first*pageSize:span.end*pageSize]
	return runOp(current, file, store.Op{Kind: kind, Offset: offset, Length: int64(len(data)), Data: data})
}

// readSpan reads span from file. After an error it reads each page by itself, so
// that one bad sector affects one page. An unreadable page is zeroed.
func (c *pageCopies) readSpan(current *task.Task, file store.File, span pageSpan) {
	switch err := c.transferSpan(current, file, store.Read, span); {
	case err == nil:
		clear(c.readErrors[span.first:span.end])
	case span.end-span.first == 1:
		c.readErrors[span.first] = err
		clear(c.getPage(span.first))
	default:
		for index := span.first; index < span.end; index++ {
			c.readSpan(current, file, pageSpan{span.segmentIndex, index, index + 1})
		}
	}
}

// writeSpan writes span to file, and syncs it.
func (c *pageCopies) writeSpan(current *task.Task, file store.File, span pageSpan) error {
	if err := c.transferSpan(current, file, store.Write, span); err != nil {
		return err
	}
	return runOp(current, file, store.Op{Kind: store.Sync})
}

// syncInheritedWrites syncs both files once. A process that crashed may have left a page
// unsynced in one of them, which a power loss can still tear.
func (t *Table) syncInheritedWrites(current *task.Task) {
	if t.hasSyncedFiles {
		return
	}
	t.hasSyncedFiles = true
	for _, file := range t.files {
		// After an error the unsynced page is outdated or invalid, which the next read detects.
		_ = runOp(current, file, store.Op{Kind: store.Sync})
	}
}
