package replica

import (
	"twindisk/internal/block"
	"twindisk/internal/faultpoint"
	"twindisk/internal/store"
)

// imageFile is the image as the guests have written it: its reads see the payloads that it may lack.
type imageFile struct {
	store.File
	replica *Replica
}

func (f *imageFile) Submit(op *store.Op) {
	q := &f.replica.payloads
	if op.Kind == store.Read && len(q.newest) > 0 && !faultpoint.IsActive("read-ignores-payloads") {
		if blocks := FindBlocks(op.Offset, int64(len(op.Data))); q.overlaps(blocks) {
			f.readWithPayloads(op)
			return
		}
	}
	f.File.Submit(op)
}

// readWithPayloads selects the payloads before the read, because they may be released while the disk returns the earlier content.
func (f *imageFile) readWithPayloads(op *store.Op) {
	first, needsDisk := op.Offset/block.Size, op.Process != nil
	sources := make([]*payload, len(op.Data)/block.Size)
	for offset := range sources {
		sources[offset] = f.replica.payloads.newest[first+int64(offset)]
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
		f.File.Submit(read)
	} else {
		f.replica.Defer(read.OnDone)
	}
}
