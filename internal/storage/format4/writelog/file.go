package writelog

import (
	"cmp"
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/platform/store"
)

// slotCount is the number of blocks at the start of a file that take the open page in turn,
// so that a torn write never destroys an earlier commit. The ring of closed pages follows.
const slotCount = 2

// logFile commits the tail to one file.
type logFile struct {
	log      *Log
	file     store.File
	stall    *store.StallMeter
	nextSlot int64
	// committed is durable, running is being committed, and requested is what the next commit must reach.
	committed, running, requested Offset
	isBusy                        bool
	// hasCommitted means that the file has a page of this process.
	hasCommitted bool
	stallToken   uint32

	openPage page
	// writes has one operation on each side of the ring's end, and one for the open page.
	writes       [3]store.Op
	sync         store.Op
	pendingCount int
	err          error
}

func newLogFile(log *Log, file store.File, stall *store.StallMeter, buffer []byte) *logFile {
	f := &logFile{log: log, file: file, stall: stall, openPage: buffer}
	for index := range f.writes {
		op := &f.writes[index]
		op.Kind, op.OnDone = store.Write, func() { f.handleWrite(op.Err) }
	}
	f.sync = store.Op{Kind: store.Sync, OnDone: func() { f.finishCommit(f.sync.Err) }}
	return f
}

func (f *logFile) getFileOffset(index int64) int64 {
	return (slotCount + index%f.log.layout.PageCount) * block.Size
}

func (f *logFile) setCommitted(offset Offset) {
	f.committed = offset
	f.log.committedByBoth = min(f.log.files[0].committed, f.log.files[1].committed)
}

func (f *logFile) request(offset Offset) {
	if f.requested = max(f.requested, offset); !f.isBusy && f.requested > f.committed {
		f.isBusy, f.stallToken = true, f.stall.Begin()
		f.writePages()
	}
}

func (f *logFile) writePages() {
	current, writes := f.log.current, f.writes[:0]
	for index := f.committed.getPageIndex(); index < current.getIndex(); {
		count := min(current.getIndex()-index, tailPageCount-index%tailPageCount)
		writes = writes[:len(writes)+1]
		op := &writes[len(writes)-1]
		op.Offset, op.Data = f.getFileOffset(index), f.log.tail[index%tailPageCount*block.Size:][:count*block.Size]
		index += count
	}
	copy(f.openPage, current[:current.getLength()])
	f.log.storeCommitted(f.openPage)
	f.openPage.updateCRC()
	writes = writes[:len(writes)+1]
	writes[len(writes)-1].Offset, writes[len(writes)-1].Data = f.nextSlot*block.Size, f.openPage
	f.running, f.pendingCount, f.err = current.getEnd(), len(writes), nil
	for index := range writes {
		writes[index].PrecedesSync = len(writes) == 1 // Several writes share one sync.
		f.file.Submit(&writes[index])
	}
}

func (f *logFile) handleWrite(err error) {
	f.err = cmp.Or(f.err, err)
	switch f.pendingCount--; {
	case f.pendingCount > 0:
	case f.err != nil || faultpoint.IsActive("commit-without-sync"):
		f.finishCommit(f.err)
	default:
		f.file.Submit(&f.sync)
	}
}

func (f *logFile) finishCommit(err error) {
	f.stall.End(f.stallToken)
	if f.isBusy = false; err != nil {
		f.requested, err = f.committed, fmt.Errorf("commit the write log: %w", err)
	} else {
		f.setCommitted(f.running)
		f.nextSlot, f.hasCommitted = (f.nextSlot+1)%slotCount, true
	}
	f.log.handleCommit(f, err)
	f.request(0)
}
