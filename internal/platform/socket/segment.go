package socket

import "sync"

// Segment is a buffer that is filled at its tail and consumed from its head.
type Segment struct {
	// data[start:end] holds the unconsumed bytes.
	start, end int
	data       []byte
}

// GetBytes returns the unconsumed bytes.
func (s *Segment) GetBytes() []byte { return s.data[s.start:s.end] }

// GetSpace returns the free space at the tail. Consume does not enlarge it.
func (s *Segment) GetSpace() []byte { return s.data[s.end:] }

// Commit appends the first count bytes of the free space.
func (s *Segment) Commit(count int) { s.end += count }

// Consume removes the first count bytes.
func (s *Segment) Consume(count int) { s.start += count }

// IsEmpty reports that no unconsumed byte is left.
func (s *Segment) IsEmpty() bool { return s.start == s.end }

// IsFull reports that no free space is left.
func (s *Segment) IsFull() bool { return s.end == len(s.data) }

// SegmentPool recycles segments of Size bytes. It is safe for concurrent use.
type SegmentPool struct {
	Size int
	free sync.Pool
}

// Get returns an empty segment.
func (p *SegmentPool) Get() *Segment {
	if segment, isRecycled := p.free.Get().(*Segment); isRecycled {
		segment.start, segment.end = 0, 0
		return segment
	}
	return &Segment{data: make([]byte, p.Size)}
}

// Put recycles a segment that Get has returned.
func (p *SegmentPool) Put(segment *Segment) { p.free.Put(segment) }
