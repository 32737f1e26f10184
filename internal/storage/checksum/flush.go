package checksum

// encodeStepSize is the number of summary bytes after which encoding yields to the loop.
const encodeStepSize = 16 << 10

// flush is one call of Flush. It encodes the segments one by one, so each is consistent by itself.
type flush struct {
	table        *Table
	done         func(summary []byte)
	content      []byte
	nextSegment  int
	segmentCount int
}

// Flush passes to done a summary for Open. Every earlier update is durable once
// the caller has stored it atomically, with a checksum. Flush performs no I/O: the
// pages that the summary names are durable already, and it contains the pending updates,
// so its size can reach five eighths of the cache's budget. Concurrent flushes complete in order.
func (t *Table) Flush(done func(summary []byte)) {
	t.applyBatch()
	t.operationCount++
	t.flushes = append(t.flushes, &flush{table: t, done: done})
	if len(t.flushes) == 1 {
		t.flushes[0].allocateContent()
	}
}

func (f *flush) allocateContent() {
	f.segmentCount = len(f.table.segments)
	capacity := summaryHeaderSize
	for _, source := range f.table.segments {
		capacity += estimateSegmentSize(source)
	}
	capacity += capacity / 8 // Updates continue meanwhile.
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
	table := f.table
	table.putSummaryHeader(f.content)
	table.flushes[0], table.flushes = nil, table.flushes[1:]
	if len(table.flushes) > 0 {
		table.flushes[0].allocateContent()
	}
	f.done(f.content)
	table.finishOperation()
}
