package socket

import "slices"

const segmentSize = 64 << 10

// segmentPool is shared by all sockets, so that the few segments in use stay in the CPU cache.
var segmentPool = SegmentPool{Size: segmentSize}

// queue is a FIFO of bytes that holds no segment while it is empty.
type queue struct {
	segments []*Segment
	length   int
}

// reserve returns non-empty free space at the tail. A call to commit must follow.
func (q *queue) reserve() []byte {
	if len(q.segments) == 0 || q.segments[len(q.segments)-1].IsFull() {
		q.segments = append(q.segments, segmentPool.Get())
	}
	return q.segments[len(q.segments)-1].GetSpace()
}

// commit appends the first count bytes of the reserved space.
func (q *queue) commit(count int) {
	q.segments[len(q.segments)-1].Commit(count)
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
	count := copy(buffer, q.segments[0].GetBytes())
	q.discard(count)
	return count
}

// discard removes count bytes from the head, and recycles the segments that are empty.
func (q *queue) discard(count int) {
	q.length -= count
	for len(q.segments) > 0 {
		head := q.segments[0]
		if count < len(head.GetBytes()) {
			head.Consume(count)
			return
		}
		count -= len(head.GetBytes())
		q.segments = slices.Delete(q.segments, 0, 1)
		segmentPool.Put(head)
	}
}
