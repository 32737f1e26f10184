package virtqueue

import (
	"math/bits"
	"sync"
)

// maxKeptSegments bounds the array that a Buffer keeps after Chain.Release. Longer ones come from segmentPools.
const maxKeptSegments = 16

// segmentPools holds arrays by the base 2 logarithm of their length. The garbage collector empties it.
var segmentPools [11]sync.Pool

func (b *Buffer) appendSegment(segment []byte) {
	if count := len(b.segments); count >= maxKeptSegments && (b.pooled == nil || count == cap(b.segments)) {
		class := bits.Len(uint(count))
		larger, isRecycled := segmentPools[class].Get().(*[][]byte)
		if !isRecycled {
			larger = new(make([][]byte, 1<<class))
		}
		copy(*larger, b.segments)
		b.releaseSegments()
		b.kept, b.segments, b.pooled = b.segments, (*larger)[:count], larger
	}
	b.segments = append(b.segments, segment)
}

// releaseSegments empties b.segments.
func (b *Buffer) releaseSegments() {
	if b.pooled != nil {
		segmentPools[bits.Len(uint(len(*b.pooled)))-1].Put(b.pooled)
		b.segments, b.pooled = b.kept, nil
	}
	b.segments = b.segments[:0]
}

// Release empties c, and frees the memory of a long chain.
func (c *Chain) Release() {
	c.Readable.releaseSegments()
	c.Writable.releaseSegments()
	c.Readable.length, c.Writable.length = 0, 0
}
