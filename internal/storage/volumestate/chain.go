package volumestate

import (
	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

const (
	// minDeltaSize is the size that the deltas of a chain may reach however small its base is.
	minDeltaSize = 32 << 10
	// maxInlineHashSize is the content whose hash costs the loop less than waking another thread.
	maxInlineHashSize = 256 << 10
	// maxSpareContentSize bounds the memory that a spare commitBuffer keeps.
	maxSpareContentSize = 16 << 20
)

// commitBuffer is the memory of one commit. It is reused, because each garbage collection stalls guests.
type commitBuffer struct{ content, stripe []byte }

// spareCommitBuffers is no sync.Pool, which would keep a large buffer for each CPU.
var spareCommitBuffers = make(chan *commitBuffer, 4)

func getCommitBuffer() *commitBuffer {
	select {
	case spare := <-spareCommitBuffers:
		return spare
	default:
		return &commitBuffer{stripe: bufferpool.AllocateAligned(stripeSize)}
	}
}

func (b *commitBuffer) release() {
	if cap(b.content) > maxSpareContentSize {
		b.content = nil
	}
	select {
	case spareCommitBuffers <- b:
	default:
	}
}

// chain is a base and the deltas that follow it, from the start of one area of both files. A delta is appended, and a
// base goes to the other area, so no write touches a block that the latest commit needs.
type chain struct {
	files   filePair
	ownerID uint64
	// capacity is the allocated size of an area.
	capacity int64
	// generation is the highest one that was read or assigned, and storedGeneration that of the latest commit.
	generation, storedGeneration uint64

	// lastHash is that of the latest commit, which ends at end.
	lastHash uint64
	end      location
	baseSize int64
}

// reserve gives each area room for a commit of contentSize bytes.
func (c *chain) reserve(t *task.Task, contentSize int64) error {
	capacity := divideRoundingUp(getCommitSize(contentSize), stripeSize) * stripeSize
	if capacity <= c.capacity {
		return nil
	}
	if err := c.files.allocate(t, 2*c.capacity, 2*(capacity-c.capacity)); err != nil {
		return err
	}
	c.capacity = max(c.capacity, capacity)
	return nil
}

// acceptsDelta limits the deltas to the size of their base. So a start reads at most about two bases, and the bases
// at most double the written bytes.
func (c *chain) acceptsDelta(contentSize int64) bool {
	size := c.end.offset + getCommitSize(contentSize+contentSize/8+block.SectorSize) // It grows while it is encoded.
	return size <= c.capacity && size-c.baseSize <= max(c.baseSize, minDeltaSize)
}

func (c *chain) writeBase(t *task.Task, buffer *commitBuffer) error {
	if err := c.writeCommit(t, location{area: 1 - c.end.area}, c.ownerID, buffer); err != nil {
		return err
	}
	c.baseSize = c.end.offset
	return nil
}

// writeDelta must not follow a failed write, whose commit may be readable.
func (c *chain) writeDelta(t *task.Task, buffer *commitBuffer) error {
	return c.writeCommit(t, c.end, c.lastHash, buffer)
}

// writeCommit encodes and writes at most one stripe in each turn of the loop.
func (c *chain) writeCommit(t *task.Task, start location, seed uint64, buffer *commitBuffer) error {
	c.generation++
	id, end := commitID{c.generation, hashContent(t, buffer.content, seed)}, start
	for size := getCommitSize(int64(len(buffer.content))); end.offset < start.offset+size; {
		remainingSize := start.offset + size - end.offset
		blocks := buffer.stripe[:min(remainingSize, stripeSize-end.offset%stripeSize)]
		encodeSectors(blocks, c.ownerID, end, id, buffer.content, (end.offset-start.offset)/block.SectorSize)
		op := store.Op{Kind: store.Write, Offset: end.getFileOffset(), Data: blocks, IsDurable: int64(len(blocks)) == size}
		if err := c.files.run(t, op); err != nil {
			return err
		}
		end = end.add(int64(len(blocks)))
		t.Yield()
	}
	if err := c.files.run(t, store.Op{Kind: store.Sync}); err != nil {
		return err
	}
	c.lastHash, c.end, c.storedGeneration = id.hash, end, id.generation
	return nil
}

func hashContent(t *task.Task, content []byte, seed uint64) uint64 {
	if len(content) <= maxInlineHashSize {
		return xxh3.HashSeed(content, seed)
	}
	var hash uint64
	_ = t.Offload(func() error { hash = xxh3.HashSeed(content, seed); return nil })
	return hash
}
