package payload

import (
	"twindisk/internal/block"
	"twindisk/internal/faultpoint"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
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

// readWithPayloads selects the payloads before the read, because they may be released while the disk returns the earlier content.
func (m *Image) readWithPayloads(op *store.Op) {
	first, needsDisk := op.Offset/block.Size, op.Process != nil
	sources := make([]*payload, len(op.Data)/block.Size)
	for offset := range sources {
		sources[offset] = m.queue.newest[first+int64(offset)]
		if sources[offset] == nil {
			needsDisk = true
		} else {
			sources[offset].readerCount++
		}
	}
	copyPayloads := func() {
		for offset, p := range sources {
			if p != nil {
				copy(op.Data[offset*block.Size:], p.getBlock(first+int64(offset)))
			}
		}
	}
	read := &store.Op{Kind: store.Read, Offset: op.Offset, Data: op.Data}
	if op.Process != nil {
		read.Process = func() {
			copyPayloads()
			op.Process()
		}
	}
	read.OnDone = func() {
		if op.Process == nil {
			copyPayloads()
		}
		for _, p := range sources {
			if p != nil {
				p.readerCount--
			}
		}
		op.Err = read.Err
		op.OnDone()
	}
	if needsDisk {
		m.File.Submit(read)
	} else {
		m.options.Scheduler.Defer(read.OnDone)
	}
}
