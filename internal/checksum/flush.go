package checksum

import (
	"fmt"

	"twindisk/internal/envelope"
	"twindisk/internal/store"
)

// encodeStepSize is the number of summary bytes after which encoding yields to the loop.
const encodeStepSize = 16 << 10

// flush is one call of Flush. It encodes the segments one by one, so each is
// consistent by itself, and then syncs the pages that their states refer to.
type flush struct {
	table        *Table
	done         func(summary []byte, err error)
	content      []byte
	nextSegment  int
	segmentCount int
	op           store.Op
}

// Flush passes to done a summary for Open. Every earlier update is durable once
// the caller has stored it atomically. Flush writes no pages: the summary contains
// the pending updates, so its size can reach five eighths of the cache's budget.
// Concurrent flushes complete in order. After an error the stored pages are
// Unknown, and the table remains usable.
func (t *Table) Flush(done func(summary []byte, err error)) {
	t.operationCount++
	t.flushes = append(t.flushes, &flush{table: t, done: done})
	if len(t.flushes) == 1 {
		t.flushes[0].allocateContent()
	}
}

func (f *flush) allocateContent() {
	f.segmentCount = len(f.table.segments)
	const typicalSegmentSize = segmentHeaderSize + 6*pagesPerSegment
	capacity := summaryHeaderSize + f.segmentCount*typicalSegmentSize + int(f.table.runBytes.Load())*9/8
	f.table.executor.Offload(func() {
		f.content = make([]byte, summaryHeaderSize, capacity)
		for offset := 0; offset < capacity; offset += pageSize {
			f.content[:capacity][offset] = 0 // Takes the page faults outside the loop.
		}
	}, f.encodeSegments)
}

func (f *flush) encodeSegments() {
	limit, endSegment := len(f.content)+encodeStepSize, min(f.segmentCount, f.nextSegment+maxListSteps)
	for ; f.nextSegment < endSegment && len(f.content) < limit; f.nextSegment++ {
		f.content = appendSegment(f.content, f.nextSegment, f.table.segments[f.nextSegment])
	}
	if f.nextSegment < f.segmentCount {
		f.table.executor.Post(f.encodeSegments)
		return
	}
	f.table.putSummaryHeader(f.content)
	f.op = store.Op{Kind: store.Sync, OnDone: f.sealContent}
	f.table.file.Submit(&f.op)
}

func (f *flush) sealContent() {
	if f.op.Err != nil {
		f.table.discardStoredPages(f.op.Err)
		f.finishFlush(nil, fmt.Errorf("sync checksum table: %w", f.op.Err))
		return
	}
	f.table.executor.Offload(
		func() { f.content = envelope.Encode(summaryMagic, f.content) },
		func() { f.finishFlush(f.content, nil) })
}

func (f *flush) finishFlush(summary []byte, err error) {
	table := f.table
	table.flushes[0], table.flushes = nil, table.flushes[1:]
	if len(table.flushes) > 0 {
		table.flushes[0].allocateContent()
	}
	f.done(summary, err)
	table.finishOperation()
}

// discardStoredPages handles a failed Sync, after which any write may have been dropped.
func (t *Table) discardStoredPages(cause error) {
	if t.writeBack != nil {
		t.writeBack.syncErr = cause
	}
	for _, target := range t.segments {
		if target.pages == nil {
			continue
		}
		for index, state := range target.pages {
			if state.isStored() {
				target.pages[index] = makeUniformState(Unknown)
			}
		}
		target.dropConditionalRuns()
	}
	t.logLoss(cause)
}
