package socket

import (
	"slices"
	"sync"
)

// segmentSize is chosen so that a segment, with its two indexes, is a 64 KiB allocation.
const segmentSize = 64<<10 - 16

// segment holds the queued bytes data[start:end].
type segment struct {
	start, end int
	data       [segmentSize]byte
}

func (s *segment) getBytes() []byte { return s.data[s.start:s.end] }

// segmentPool is shared by all sockets, so that the few segments in use stay in the CPU cache.
var segmentPool = sync.Pool{New: func() any { return new(segment) }}

// queue is a FIFO of bytes that holds no segment while it is empty.
type queue struct {
	segments []*segment
	length   int
}

// reserve returns non-empty free space at the tail. A call to commit must follow.
func (q *queue) reserve() []byte {
	if len(q.segments) == 0 || q.segments[len(q.segments)-1].end == segmentSize {
		added, _ := segmentPool.Get().(*segment)
		added.start, added.end = 0, 0
		q.segments = append(q.segments, added)
	}
	tail := q.segments[len(q.segments)-1]
	return tail.data[tail.end:]
}

// commit appends the first count bytes of the reserved space.
func (q *queue) commit(count int) {
	q.segments[len(q.segments)-1].end += count
	q.length += count
	q.discard(0)
}

func (q *queue) write(data []byte) {
	for len(data) > 0 {
		count := copy(q.reserve(), data)
		q.commit(count)
		data = data[count:]
	}
}

// read moves bytes of the first segment into buffer and returns their count.
func (q *queue) read(buffer []byte) int {
	if q.length == 0 {
		return 0
	}
	count := copy(buffer, q.segments[0].getBytes())
	q.discard(count)
	return count
}

// discard removes count bytes from the head, and recycles the segments that are empty.
func (q *queue) discard(count int) {
	q.length -= count
	for len(q.segments) > 0 {
		head := q.segments[0]
		if count < head.end-head.start {
			head.start += count
			return
		}
		count -= head.end - head.start
		q.segments = slices.Delete(q.segments, 0, 1)
		segmentPool.Put(head)
	}
}
