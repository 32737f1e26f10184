package writelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/metadata"
)

// Storage is where a log is kept.
type Storage struct {
	Files [2]store.File
	// Tail has TailSize bytes.
	Tail  []byte
	Stall *store.StallMeter
	// Executor is that of Files. VolumeID identifies the log in Group.
	Executor eventloop.Executor
	Group    *Group
	VolumeID uint64
}

// Recovered is what Open found.
type Recovered struct {
	// Entries holds the entries from the layout's start, for DecodeEntries.
	Entries []byte
	// HasTail means that Entries lacks no entry that was ever appended.
	HasTail bool
	// HasGap means that entries are missing which were committed.
	HasGap bool
	// ReadErr means that both files have blocks that could not be read, and may hold the missing entries.
	ReadErr error
	// IsRolledBack means that the first file is intact, but older than a commit that the tail remembers.
	IsRolledBack bool
	// End is the highest offset of which any trace was found.
	End Offset
}

// Create writes an empty log, and allocates it so that a full disk cannot fail a commit. It is durable after the first one.
func Create(t *task.Task, storage Storage, layout Layout) (*Log, error) {
	l := newLog(storage, layout)
	clear(l.tail[:peerSyncOffset])
	l.openPage(layout.Start.getPageIndex())
	var err error
	for _, f := range l.files {
		f.setCommitted(layout.Start)
		err = errors.Join(err, f.run(t, &store.Op{Kind: store.WriteZeros, Length: l.getFileSize()}))
	}
	return l, err
}

func newLog(storage Storage, layout Layout) *Log {
	l := &Log{layout: layout, tail: storage.Tail, groupID: int64(storage.Group.header.groupID)}
	l.member = newGroupMember(l, storage)
	buffers := bufferpool.AllocateAligned(len(l.files) * block.Size)
	for index, file := range storage.Files {
		l.files[index] = newLogFile(l, file, storage.Stall, getPage(buffers, int64(index)))
	}
	return l
}

func (f *logFile) run(t *task.Task, op *store.Op) error {
	defer f.stall.End(f.stall.Begin())
	return metadata.RunOp(t, f.file, op)
}

// reader collects the intact pages of one file, of the tail or of the group.
type reader struct {
	file  *logFile
	size  int64
	pages map[int64]page
	slots []page
	// readEnd is the first index whose block of the ring has not been read.
	readEnd         int64
	readErrors      metadata.ReadErrors
	unreadableSlots []int64
}

func (r *reader) add(candidate page) {
	if index := candidate.getIndex(); comparePages(candidate, r.pages[index]) > 0 {
		r.pages[index] = candidate
	}
}

// contradicts reports that r has read entries which the same page of tail lacks.
func (r *reader) contradicts(tail *reader) bool {
	for index, own := range r.pages {
		if other := tail.pages[index]; other != nil && !bytes.HasPrefix(other[headerSize:other.getLength()], own[headerSize:own.getLength()]) {
			return true
		}
	}
	return false
}

// readBlocks returns the intact pages among count blocks at offset. An unreadable block counts as damaged.
func (r *reader) readBlocks(t *task.Task, offset, count int64) []page {
	pages := make([]page, count)
	count = min(count, (r.size-offset)/block.Size)
	if count <= 0 {
		return pages
	}
	buffer := bufferpool.AllocateAligned(int(count) * block.Size)
	hasError := r.file.run(t, &store.Op{Kind: store.Read, Offset: offset, Data: buffer}) != nil
	for index := range count {
		candidate := getPage(buffer, index)
		read := store.Op{Kind: store.Read, Offset: offset + index*block.Size, Data: candidate}
		isUnreadable := hasError && r.readErrors.Retry(func() error { return r.file.run(t, &read) }) != nil
		if isUnreadable && offset == 0 {
			r.unreadableSlots = append(r.unreadableSlots, index)
		}
		if !isUnreadable && candidate.isIntact(r.file.log.layout.ID) {
			pages[index] = candidate
			r.add(candidate)
		}
	}
	return pages
}

// readSlots syncs first, because a crashed process may have left writes that are not durable.
func (r *reader) readSlots(t *task.Task) {
	f, size := r.file, store.Op{Kind: store.GetSize}
	_ = f.run(t, &store.Op{Kind: store.Sync}) // What a failure has dropped is then not read.
	if r.size = f.log.getFileSize(); f.run(t, &size) == nil {
		r.size = size.Offset / block.Size * block.Size
	}
	r.slots = r.readBlocks(t, 0, slotCount)
}

// findFreeSlot returns the slot that holds no committed entry by itself. That may be the newer
// one, because a torn commit can store its open page without the closed page before it.
func (r *reader) findFreeSlot() int64 {
	isNeeded := func(p page) bool {
		return p != nil && p.getIndex() >= r.file.log.layout.Start.getPageIndex() && comparePages(p, r.pages[p.getIndex()]) == 0
	}
	first, second := r.slots[0], r.slots[1]
	if isNeeded(first) && (!isNeeded(second) || first.getIndex() < second.getIndex()) {
		return 1
	}
	return 0
}

func (r *reader) findPage(t *task.Task, index int64) page {
	const readPageCount = 16
	if r.file != nil && index >= r.readEnd {
		r.readEnd = index - index%readPageCount + readPageCount
		r.readBlocks(t, r.file.getFileOffset(index), r.readEnd-index)
	}
	return r.pages[index]
}

// Open reads the log from both files, the tail and the group, and continues it. It commits nothing. minEnd is
// an offset that is known to have been committed. After a gap or read errors it changes nothing, and returns no log.
func Open(t *task.Task, storage Storage, layout Layout, minEnd Offset) (*Log, Recovered) {
	l := newLog(storage, layout)
	readers := []*reader{{file: l.files[0]}, {file: l.files[1]}, {}, {}}
	for _, r := range readers {
		if r.pages = map[int64]page{}; r.file != nil {
			r.readSlots(t)
		}
	}
	tailEnd := l.readTail(readers[2])
	mirroredEnd, groupPages := l.member.loadState(t)
	for _, p := range groupPages {
		readers[3].add(p)
	}
	chain := l.followPages(t, readers)

	// A later log starts above the end of this one, so its tail shows that the layout was rolled back.
	knownEnd := max(mirroredEnd, FindEndOfOtherLogs(l.tail, layout.ID))
	recovered, end := Recovered{End: knownEnd}, getPageOffset(layout.Start.getPageIndex())
	for _, p := range chain {
		recovered.Entries, end = append(recovered.Entries, p[headerSize:p.getLength()]...), p.getEnd()
		p.updateCRC() // An open page of the tail has none.
	}
	recovered.HasTail, recovered.HasGap = tailEnd == end, max(layout.Start, minEnd, knownEnd) > end
	// The tail continues an earlier backup of this log, so it would hide the entries that followed that backup. One file alone may hold a torn commit.
	if tail := readers[2]; readers[3].contradicts(tail) || readers[0].contradicts(tail) && readers[1].contradicts(tail) {
		recovered.HasGap = true
	}
	// Later entries may have been in a group log that is lost, or only in the first files of this log and of the group log.
	hasIntactSlot := slices.ContainsFunc(readers[0].slots, func(slot page) bool { return slot != nil })
	hasLostFirstFiles := storage.Group.hasLostFirstFile && (!hasIntactSlot || len(readers[0].unreadableSlots) > 0)
	if hasLostFirstFiles || len(chain) > 0 && chain[len(chain)-1].getField(groupIDOffset) != l.groupID {
		recovered.HasGap = recovered.HasGap || !recovered.HasTail
	}
	// A torn commit or a backup may hold pages of a process that the chain does not show.
	l.openCount = storage.Group.openCount
	isNotOlder := func(slot page) bool { return slot == nil || slot.getEnd() >= l.loadTailCommitted() }
	recovered.IsRolledBack = recovered.HasTail && !slices.ContainsFunc(readers[0].slots, isNotOlder)
	for _, r := range readers {
		// Any page that the tail held may follow a gap.
		for distance := range int64(tailPageCount) {
			r.findPage(t, end.getPageIndex()+distance)
		}
		for _, p := range r.pages {
			l.openCount = max(l.openCount, p.getField(openCountOffset)+1)
			recovered.End = max(recovered.End, p.getEnd())
			recovered.HasGap = recovered.HasGap || Offset(p.getField(committedOffset)) > end
		}
	}
	// A slot tells where its file ends, so without the tail an unreadable one can hide the last commit.
	checkLoss := func(r *reader) error {
		if recovered.HasGap || len(r.unreadableSlots) > 0 && !recovered.HasTail {
			return r.readErrors.CheckLoss("the write log may lack entries")
		}
		return nil
	}
	if checkLoss(readers[1]) != nil {
		recovered.ReadErr = checkLoss(readers[0])
	}
	if recovered.HasGap || recovered.ReadErr != nil {
		return nil, recovered
	}
	recovered.Entries = recovered.Entries[layout.Start%block.Size:]
	if !recovered.HasTail {
		clear(l.tail[tailPageCount*block.Size : peerSyncOffset])
		clear(l.tail[:peerSyncOffset])
	}
	for _, r := range readers[:len(l.files)] {
		r.continueFile(t, chain, end)
	}
	l.continueTail(chain, end.getPageIndex())
	return l, recovered
}

// readTail gives r copies of the tail's pages, and returns their end, or 0 if the tail was lost.
func (l *Log) readTail(r *reader) (end Offset) {
	if binary.LittleEndian.Uint64(getPage(l.tail, tailPageCount)) != l.layout.ID {
		return 0
	}
	for index := range int64(tailPageCount) {
		if p := getPage(l.tail, index); p.belongsTo(l.layout.ID) {
			r.add(slices.Clone(p))
			end = max(end, p.getEnd())
		}
	}
	return end
}

// FindEndOfOtherLogs returns the end of the pages in tail that belong to another log than logID, or 0.
func FindEndOfOtherLogs(tail []byte, logID uint64) (end Offset) {
	for index := range int64(tailPageCount) {
		p := getPage(tail, index)
		if id := uint64(p.getField(logIDOffset)); id != logID && p.belongsTo(id) {
			end = max(end, p.getEnd())
		}
	}
	return end
}

// followPages returns the consecutive pages from the start. A page of an earlier process than
// its predecessor's is what a torn commit has left.
func (l *Log) followPages(t *task.Task, readers []*reader) (chain []page) {
	var openCount int64
	for index := l.layout.Start.getPageIndex(); ; index++ {
		var newest page
		for _, r := range readers {
			if candidate := r.findPage(t, index); comparePages(candidate, newest) > 0 {
				newest = candidate
			}
		}
		if newest == nil || newest.getField(openCountOffset) < openCount {
			return chain
		}
		if chain, openCount = append(chain, newest), newest.getField(openCountOffset); !newest.isClosed() {
			return chain
		}
	}
}

// continueFile writes the pages of chain that the file lacks, or leaves them to the next commit if the tail has room for them.
func (r *reader) continueFile(t *task.Task, chain []page, end Offset) {
	f, hasWritten := r.file, false
	f.setCommitted(end)
	f.nextSlot = r.findFreeSlot()
	if missingSize := f.log.getFileSize() - r.size; missingSize > 0 {
		_ = f.run(t, &store.Op{Kind: store.WriteZeros, Offset: r.size, Length: missingSize}) // A commit that lacks space fails by itself.
	}
	for _, p := range chain {
		switch index := p.getIndex(); {
		case comparePages(r.pages[index], p) == 0:
		case index > end.getPageIndex()-tailPageCount:
			f.setCommitted(min(f.committed, getPageOffset(index)))
		default:
			buffer := bufferpool.AllocateAligned(block.Size)
			copy(buffer, p)
			hasWritten = true
			_ = f.run(t, &store.Op{Kind: store.Write, Offset: f.getFileOffset(index), Data: buffer}) // The other file has the page.
		}
	}
	for _, index := range r.unreadableSlots {
		// The write makes the disk replace the sector. If the error was transient, the slot has lost nothing.
		buffer := bufferpool.AllocateAligned(block.Size)
		if len(chain) > 0 {
			copy(buffer, chain[len(chain)-1])
		}
		_ = f.run(t, &store.Op{Kind: store.Write, Offset: index * block.Size, Data: buffer})
	}
	if hasWritten {
		_ = f.run(t, &store.Op{Kind: store.Sync})
	}
}

// continueTail fills the tail with the last pages of chain, and opens the page at endIndex.
func (l *Log) continueTail(chain []page, endIndex int64) {
	for _, p := range chain[max(len(chain)-tailPageCount, 0):] {
		copy(getPage(l.tail, p.getIndex()%tailPageCount), p)
	}
	if last := len(chain) - 1; last >= 0 && !chain[last].isClosed() {
		l.current = getPage(l.tail, endIndex%tailPageCount)
		l.current.setField(openCountOffset, l.openCount)
		l.current.setField(groupIDOffset, l.groupID)
		l.end = l.current.getEnd()
	} else {
		l.openPage(endIndex)
	}
}
