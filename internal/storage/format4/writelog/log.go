// Package writelog stores the events of one replica: each write's position, blocks and
// checksums, its outcome, and each sync.
//
// An entry is appended to the volatile tail, with no system call, and survives a crash of
// the process from then on. Commit makes it survive a power loss. The log has two files
// with the same content, so that one damaged file loses nothing that both have committed.
// The Group that all logs of a node share commits each entry in the background, and a node that serves alone waits for it.
// docs/format.md describes the pages.
package writelog

import (
	"encoding/binary"
	"errors"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
)

const (
	tailPageCount = 64
	// TailSize is the size of the volatile tail. Its last block holds the log's ID while the tail lacks no entry.
	TailSize = (tailPageCount + 1) * block.Size
	// Both files are committed in the background once they lag by commitLag pages. At maxLag, HasRoom is false. Beyond
	// the room that is reserved for the ends of writes, spareCount pages of the tail and the files take the entries that cannot wait.
	commitLag, maxLag, spareCount = 12, 32, 16
	marksPerPage                  = (block.Size - headerSize) / markSize
	// minTailCount and maxTailCount bound the capacity, in multiples of the tail's.
	minTailCount, maxTailCount = 2, 32
)

// ErrOverflow fails every commit of a log that had no room for an entry. The next Open finds it as a power loss would leave it.
var ErrOverflow = errors.New("the write log has overflowed; restart the node")

// Offset is a byte offset in the log. It only grows.
type Offset uint64

func getPageOffset(index int64) Offset { return Offset(index * block.Size) }

func (o Offset) getPageIndex() int64 { return int64(o / block.Size) }

// Layout is what a snapshot stores about its log.
type Layout struct {
	// ID is random, and tells the log's pages from those of any other.
	ID uint64 `json:"id"`
	// PageCount is the capacity, a multiple of the tail's.
	PageCount int64 `json:"page_count"`
	// Start precedes the entries whose effect the snapshot lacks.
	Start Offset `json:"start"`
}

// PlanLayout returns the layout of a new log for a volume of sizeBytes. It starts after minStart.
func PlanLayout(id uint64, sizeBytes int64, minStart Offset) Layout {
	const bytesPerTail = 4 << 30
	return Layout{ID: id, PageCount: tailPageCount * min(max(sizeBytes/bytesPerTail, minTailCount), maxTailCount), Start: getPageOffset(minStart.getPageIndex() + 1)}
}

// IsValid reports whether PlanLayout and Trim can produce l.
func (l Layout) IsValid() bool {
	return l.PageCount%tailPageCount == 0 && l.PageCount >= minTailCount*tailPageCount && l.PageCount <= maxTailCount*tailPageCount &&
		l.Start >= block.Size && l.Start < 1<<62
}

// Redundancy selects the files that a commit waits for.
type Redundancy int

// The values of Redundancy.
const (
	// FirstFile survives a power loss. What is Grouped counts too.
	FirstFile Redundancy = iota + 1
	// BothFiles also survives the loss of either file, and makes room in the tail.
	BothFiles
	// Grouped survives the loss of any one metadata file, and no two that are rolled back can hide it.
	Grouped
)

// Log is the write log of one replica. Only the executor of its files may use it.
type Log struct {
	// current is the open page, in the tail. end is its getEnd, so that a write reads no cache line of the tail.
	current page
	end     Offset
	// committedByBoth is the lower of the files' committed offsets.
	committedByBoth Offset
	layout          Layout
	// reservedCount counts the Write entries whose Done or Failed has yet to follow.
	reservedCount int64
	hasOverflowed bool
	member        *groupMember

	tail      []byte
	openCount int64
	groupID   int64
	files     [2]*logFile
	waiters   []waiter
	// finished is reused by finishWaiters.
	finished []waiter
}

type waiter struct {
	offset     Offset
	redundancy Redundancy
	done       func(error)
}

// Append adds entry, and for a Write reserves the room of its Done or Failed. A caller that can wait checks HasRoom
// first. An entry that does not fit ends the use of the log, with ErrOverflow.
func (l *Log) Append(entry *Entry) {
	if l.getPageLength()+entry.getSize() > block.Size {
		l.closePage()
	}
	if l.hasOverflowed {
		return
	}
	// The length follows the content, so a crash leaves no partial entry.
	l.current.setLength(len(entry.AppendTo(l.current[:l.getPageLength()])))
	l.end += Offset(entry.getSize())
	switch entry.Kind {
	case Write:
		l.reservedCount++
	case Done, Failed:
		l.reservedCount = max(l.reservedCount-1, 0) // An earlier process may have appended the Write.
	}
	l.member.publishEnd(l.GetEnd())
}

func (l *Log) getPageLength() int { return headerSize + int(l.end%block.Size) }

func (l *Log) closePage() {
	if l.getLag()+1 >= tailPageCount || l.countFreePages() <= 1 || l.hasOverflowed {
		l.hasOverflowed = true
		clear(l.tail[tailPageCount*block.Size : peerSyncOffset]) // The tail is no longer complete.
		return
	}
	index := l.current.getIndex() + 1
	l.member.tailMutex.Lock()
	l.storeCommitted(l.current)
	l.current[closedOffset] = 1
	l.current.updateCRC()
	l.openPage(index)
	l.member.tailMutex.Unlock()
	if l.getLag() >= min(commitLag, l.member.group.pageLimit.Load()-1) {
		l.Commit(getPageOffset(index), BothFiles, nil)
	}
}

// storeCommitted makes p name only what both files hold. Otherwise a page of the mirror would make the loss of the first file a gap.
func (l *Log) storeCommitted(p page) {
	committed := l.GetCommittedByBoth()
	if faultpoint.IsActive("page-names-first-file-offset") {
		committed = l.GetCommitted()
	}
	p.setField(committedOffset, int64(committed))
}

func (l *Log) openPage(index int64) {
	l.current = getPage(l.tail, index%tailPageCount)
	l.current.setLength(0) // The page is invalid until its header is complete.
	l.current[closedOffset] = 0
	l.current.setField(logIDOffset, int64(l.layout.ID))
	l.current.setField(indexOffset, index)
	l.current.setField(openCountOffset, l.openCount)
	l.current.setField(committedOffset, 0)
	l.current.setField(groupIDOffset, l.groupID)
	l.current.setLength(headerSize)
	l.end = getPageOffset(index)
}

// MarkTailComplete makes the next Open in this boot report an intact tail. It follows the entry that records an earlier loss.
func (l *Log) MarkTailComplete() {
	if !l.hasOverflowed {
		binary.LittleEndian.PutUint64(getPage(l.tail, tailPageCount), l.layout.ID)
	}
}

// tailCommittedOffset is where the tail's last block holds the end of the first file's latest commit.
const tailCommittedOffset = 8

func (l *Log) storeTailCommitted() {
	binary.LittleEndian.PutUint64(getPage(l.tail, tailPageCount)[tailCommittedOffset:], uint64(l.GetCommitted()))
}

func (l *Log) loadTailCommitted() Offset {
	return Offset(binary.LittleEndian.Uint64(getPage(l.tail, tailPageCount)[tailCommittedOffset:]))
}

// GetLayout returns the current layout.
func (l *Log) GetLayout() Layout { return l.layout }

// GetEnd returns the offset after the last entry.
func (l *Log) GetEnd() Offset { return l.end }

// GetCommitted returns the offset up to which the first file is durable. Until the mirror has a page of this process, that
// counts only as far as the mirror does: a first file that is restored with other entries of an earlier process would outrank it.
func (l *Log) GetCommitted() Offset {
	if l.needsMirror() {
		return l.GetCommittedByBoth()
	}
	return l.files[0].committed
}

func (l *Log) needsMirror() bool {
	return !l.files[1].hasCommitted && !faultpoint.IsActive("commit-before-mirror-knows-process")
}

func (l *Log) hasCommittedBoth() bool { return l.files[0].hasCommitted && l.files[1].hasCommitted }

// GetCommittedByBoth returns the offset up to which both files are durable.
func (l *Log) GetCommittedByBoth() Offset { return l.committedByBoth }

// GetRedundant returns the offset up to which the entries survive the loss of any one file, of the log or of the group.
func (l *Log) GetRedundant() Offset {
	if faultpoint.IsActive("unbounded-group-log") {
		return l.GetCommittedByBoth()
	}
	return max(l.GetCommittedByBoth(), l.member.committed, min(l.GetCommitted(), Offset(l.member.backgroundEnd.Load())))
}

func (l *Log) getLag() int64 { return l.end.getPageIndex() - l.committedByBoth.getPageIndex() }

// GetUsage returns the bytes that Trim could free, and the capacity.
func (l *Log) GetUsage() (usedBytes, capacityBytes int64) {
	return int64(l.GetEnd() - l.layout.Start), l.layout.PageCount * block.Size
}

func (l *Log) countFreePages() int64 {
	return l.layout.PageCount - (l.end.getPageIndex() - l.layout.Start.getPageIndex())
}

func (l *Log) countReservedPages() int64 { return l.reservedCount / marksPerPage }

// IsFull reports that the files have no room, which only Trim or the end of writes makes.
func (l *Log) IsFull() bool { return l.countFreePages()-l.countReservedPages() <= spareCount }

// HasSpareRoom reports whether a rare entry may be appended although HasRoom is false.
func (l *Log) HasSpareRoom() bool {
	reservedCount := l.countReservedPages()
	return !l.hasOverflowed && l.getLag()+reservedCount < tailPageCount-spareCount/2 && l.countFreePages()-reservedCount > spareCount/2
}

// HasRoom reports whether a new write may be recorded. Otherwise the log needs a commit of both files or the end of writes, or is full.
func (l *Log) HasRoom() bool {
	lag := l.getLag()
	return !l.hasOverflowed && lag < maxLag && lag+l.countReservedPages() < tailPageCount-spareCount && !l.IsFull()
}

// Trim frees the entries before start, a result of GetEnd, whose effect a durable snapshot holds.
func (l *Log) Trim(start Offset) { l.layout.Start = start }

// IsCommitted reports whether the entries before offset are durable.
func (l *Log) IsCommitted(offset Offset, redundancy Redundancy) bool {
	switch redundancy {
	case FirstFile:
		return l.GetCommitted() >= offset || l.member.committed >= offset
	case BothFiles:
		return l.GetCommittedByBoth() >= offset
	}
	return l.member.committed >= offset
}

// Commit makes the entries before offset durable, and then calls done, unless that is nil. It may
// do so before it returns. Concurrent commits share their writes. A failed one loses no entry.
func (l *Log) Commit(offset Offset, redundancy Redundancy, done func(error)) {
	if l.hasOverflowed {
		if done != nil {
			done(ErrOverflow)
		}
		return
	}
	if l.IsCommitted(offset, redundancy) {
		if done != nil {
			done(nil)
		}
		return
	}
	if done != nil {
		l.waiters = append(l.waiters, waiter{offset, redundancy, done})
	}
	if redundancy == Grouped {
		l.member.request(offset)
	}
	for _, file := range l.listFiles(redundancy) {
		file.request(offset)
	}
}

// listFiles returns the log's own files that a commit with redundancy writes.
func (l *Log) listFiles(redundancy Redundancy) []*logFile {
	switch {
	case redundancy == Grouped:
		return nil
	case redundancy == FirstFile && !l.needsMirror():
		return l.files[:1]
	}
	return l.files[:]
}

// handleCommit follows a commit of file.
func (l *Log) handleCommit(file *logFile, err error) {
	if err == nil {
		l.storeTailCommitted()
		l.member.publishMirroredEnd()
	}
	l.finishWaiters(err, func(w waiter) bool {
		return file.committed < w.offset && slices.Contains(l.listFiles(w.redundancy), file)
	})
}

// finishWaiters ends the waiters that are satisfied, and after an error those that depend on the failed commit.
func (l *Log) finishWaiters(err error, isDependent func(waiter) bool) {
	finished := l.finished[:0]
	l.finished = nil // A callback may fail a commit of the group.
	l.waiters = slices.DeleteFunc(l.waiters, func(w waiter) bool {
		if err != nil && isDependent(w) || l.IsCommitted(w.offset, w.redundancy) {
			finished = append(finished, w)
			return true
		}
		return false
	})
	for _, w := range finished {
		if l.IsCommitted(w.offset, w.redundancy) {
			w.done(nil)
		} else {
			w.done(err)
		}
	}
	l.finished = finished
}

// IsBusy reports that a file has an operation in flight.
func (l *Log) IsBusy() bool { return l.files[0].isBusy || l.files[1].isBusy || l.member.isBusy() }

// Close ends the group's use of the tail. The log must not be busy.
func (l *Log) Close() { l.member.leave() }

func (l *Log) getFileSize() int64 { return (slotCount + l.layout.PageCount) * block.Size }
