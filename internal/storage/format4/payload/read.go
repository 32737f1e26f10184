package payload

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/platform/store"
)

// Submit starts op on the file. A read also sees the payloads.
func (m *Image) Submit(op *store.Op) {
	if op.Kind == store.Read && len(m.queue.newest) > 0 && !faultpoint.IsActive("read-ignores-payloads") {
		blocks := rangeset.Range{First: op.Offset / block.Size, Count: int64(len(op.Data)) / block.Size}
		if m.queue.overlaps(blocks) {
			m.readWithPayloads(op)
			return
		}
	}
	m.File.Submit(op)
}

// overlayRead is a read of blocks of which some have a payload. It is reused.
type overlayRead struct {
	image *Image
	op    *store.Op
	// sources has an element for each block, which is nil if the file has its content.
	sources  []*payload
	fileRead store.Op
}

// readWithPayloads selects the payloads before the read, because they may be released while the disk returns the earlier content.
func (m *Image) readWithPayloads(op *store.Op) {
	r, needsFile := m.getFreeRead(), op.Process != nil
	for offset := range int64(len(op.Data) / block.Size) {
		index := op.Offset/block.Size + offset
		p := m.queue.newest[index]
		if m.isWithheld(index) {
			p = nil
		}
		r.sources = append(r.sources, p)
		if p == nil {
			needsFile = true
		} else {
			p.readerCount++
		}
	}
	r.op, r.fileRead = op, store.Op{Kind: store.Read, Offset: op.Offset, Data: op.Data, OnDone: r.fileRead.OnDone}
	if op.Process != nil {
		r.fileRead.Process = func() {
			r.copyPayloads()
			op.Process()
		}
	}
	if needsFile {
		m.File.Submit(&r.fileRead)
	} else {
		m.options.Scheduler.Defer(r.fileRead.OnDone)
	}
}

func (m *Image) getFreeRead() *overlayRead {
	if last := len(m.freeReads) - 1; last >= 0 {
		r := m.freeReads[last]
		m.freeReads = m.freeReads[:last]
		return r
	}
	r := &overlayRead{image: m}
	r.fileRead.OnDone = r.handleFileRead
	return r
}

func (r *overlayRead) copyPayloads() {
	for offset, p := range r.sources {
		if p != nil {
			copy(r.op.Data[offset*block.Size:], p.getBlock(r.op.Offset/block.Size+int64(offset)))
		}
	}
}

func (r *overlayRead) handleFileRead() {
	op := r.op
	if op.Process == nil {
		r.copyPayloads()
	}
	for _, p := range r.sources {
		if p != nil {
			p.readerCount--
		}
	}
	clear(r.sources)
	op.Err, r.op, r.fileRead.Data, r.sources = r.fileRead.Err, nil, nil, r.sources[:0]
	r.image.freeReads = append(r.image.freeReads, r)
	op.OnDone()
}
