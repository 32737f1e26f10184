package virtqueue

import (
	"sync/atomic"
	"unsafe"

	"twindisk/internal/base/faultpoint"
)

const (
	logPageSize  = 4096
	pagesPerWord = 32
)

// DirtyLog is a bitmap, shared with the front end, of the guest-physical pages that the device has
// changed. A migration sends those again. A page is marked after the store, since the front end
// clears a mark before it reads the page.
type DirtyLog []uint32

// NewDirtyLog returns the log in data, whose address and length must be multiples of 4.
func NewDirtyLog(data []byte) DirtyLog {
	return unsafe.Slice((*uint32)(unsafe.Pointer(&data[0])), len(data)/4)
}

// markRange ignores pages beyond the log. The front end does not migrate those.
func (l DirtyLog) markRange(address, length uint64) {
	page := address / logPageSize
	endPage := min(page+(address%logPageSize+length+logPageSize-1)/logPageSize, uint64(len(l))*pagesPerWord)
	for page < endPage {
		count := min(endPage-page, pagesPerWord-page%pagesPerWord)
		atomic.OrUint32(&l[page/pagesPerWord], uint32(1<<count-1)<<(page%pagesPerWord))
		page += count
	}
}

// Merge marks every page that other has marked.
func (l DirtyLog) Merge(other DirtyLog) {
	for index := range min(len(l), len(other)) {
		if word := atomic.LoadUint32(&other[index]); word != 0 {
			atomic.OrUint32(&l[index], word)
		}
	}
}

// LogWrites marks the first length bytes and the last byte of buffer. Memory must have a DirtyLog.
func (m *Memory) LogWrites(buffer *Buffer, length int64) {
	if faultpoint.IsActive("no-dirty-log-for-buffers") {
		return
	}
	for _, segment := range buffer.segments {
		if length <= 0 {
			break
		}
		m.logSegment(segment[:min(length, int64(len(segment)))])
		length -= int64(len(segment))
	}
	m.logSegment(buffer.SliceFrom(buffer.length - 1))
}

// logSegment finds the guest address from the host address, so that a Chain needs no field for logging.
func (m *Memory) logSegment(segment []byte) {
	for _, region := range m.regions {
		if offset := uintptr(unsafe.Pointer(&segment[0])) - uintptr(unsafe.Pointer(&region.Data[0])); offset < uintptr(len(region.Data)) {
			m.DirtyLog.markRange(region.GuestAddress+uint64(offset), uint64(len(segment)))
			return
		}
	}
}

// SetUsedLogging changes Config.LogsUsedRing and Config.UsedLogAddress of a running queue.
func (q *Queue) SetUsedLogging(logsUsedRing bool, address uint64) {
	q.config.LogsUsedRing, q.config.UsedLogAddress = logsUsedRing, address
}

// LogUsedRing marks the whole used ring, which has at most four pages, if it is being logged.
func (q *Queue) LogUsedRing() {
	if q.config.LogsUsedRing {
		q.markUsedRing()
	}
}

// markUsedRing is separate so that LogUsedRing is inlined.
func (q *Queue) markUsedRing() {
	q.memory.DirtyLog.markRange(q.config.UsedLogAddress, uint64(len(q.used)))
}
