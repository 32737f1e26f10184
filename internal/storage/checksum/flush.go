package checksum

import "twindisk/internal/base/rangeset"

// encodeStepSize is the number of summary bytes after which encoding yields to the loop.
const encodeStepSize = 16 << 10

// flush is one call of Flush or FlushChanges. It encodes the segments one by one, so each is consistent by itself.
type flush struct {
	table *Table
	done  func(content []byte)
	// prefix is the content between the header and the segments.
	prefix []byte
	// segments holds the indexes of the segments that remain to be encoded.
	segments rangeset.Set
	// isPartial means that an omitted segment is unchanged, and not Zero.
	isPartial bool
	content   []byte
}

// Flush passes to done a summary for Open. Every earlier update is durable once
// the caller has stored it atomically, with a checksum. Flush performs no I/O: the
// pages that the summary names are durable already, and it contains the pending updates,
// so its size can reach five eighths of the cache's budget. Concurrent flushes complete in order.
func (t *Table) Flush(done func(summary []byte)) {
	t.takeChanges()
	f := &flush{done: done}
	f.segments.Add(rangeset.Range{Count: int64(len(t.segments))})
	t.startFlush(f)
}

func (t *Table) startFlush(f *flush) {
	f.table = t
	t.operationCount++
	t.flushes = append(t.flushes, f)
	if len(t.flushes) == 1 {
		f.allocateContent()
	}
}

func (f *flush) allocateContent() {
	capacity := summaryHeaderSize + len(f.prefix)
	for indexes := range f.segments.Runs(rangeset.Range{Count: maxSegmentCount}) {
		for _, source := range f.table.segments[indexes.First:indexes.End()] {
			capacity += estimateSegmentSize(source)
		}
	}
	capacity += capacity / 8 // Updates continue meanwhile.
	f.table.executor.Offload(func() {
		f.content = make([]byte, summaryHeaderSize, capacity)
		for offset := 0; offset < capacity; offset += pageSize {
			f.content[:capacity][offset] = 0 // Takes the page faults outside the loop.
		}
		f.content = append(f.content, f.prefix...)
	}, f.encodeSegments)
}

func (f *flush) encodeSegments() {
	table, limit := f.table, len(f.content)+encodeStepSize
	for step := 0; step < maxListSteps && len(f.content) < limit && !f.segments.IsEmpty(); step++ {
		next := f.segments.FindRun(0, 1)
		f.segments.Remove(next)
		if source := table.segments[next.First]; f.isPartial || !source.isZero() {
			f.content = appendSegment(f.content, int(next.First), source)
		}
	}
	if !f.segments.IsEmpty() {
		table.executor.Post(f.encodeSegments)
		return
	}
	table.putSummaryHeader(f.content)
	table.flushes[0], table.flushes = nil, table.flushes[1:]
	if len(table.flushes) > 0 {
		table.flushes[0].allocateContent()
	}
	f.done(f.content)
	table.finishOperation()
}
