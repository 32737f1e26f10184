package volumestate

import (
	"github.com/zeebo/xxh3"

	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// minDeltaSize is the size that the deltas of a chain may reach however small its base is.
const minDeltaSize = 32 << 10

// chain is a base and the deltas that follow it, from the start of one area of both files. A delta is appended, and a
// base goes to the other area, so no write touches a block that the latest commit needs.
type chain struct {
	files   filePair
	ownerID uint64
	// capacity is the allocated size of an area.
	capacity int64
	// generation is the highest one that was read or assigned.
	generation uint64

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
	size := c.end.offset + getCommitSize(contentSize)
	return size <= c.capacity && size-c.baseSize <= max(c.baseSize, minDeltaSize)
}

func (c *chain) writeBase(t *task.Task, content []byte) error {
	if err := c.writeCommit(t, location{area: 1 - c.end.area}, c.ownerID, content); err != nil {
		return err
	}
	c.baseSize = c.end.offset
	return nil
}

// writeDelta must not follow a failed write, whose commit may be readable.
func (c *chain) writeDelta(t *task.Task, content []byte) error {
	return c.writeCommit(t, c.end, c.lastHash, content)
}

func (c *chain) writeCommit(t *task.Task, start location, seed uint64, content []byte) error {
	c.generation++
	id := commitID{generation: c.generation}
	var blocks []byte
	compute(t, func() {
		id.hash = xxh3.HashSeed(content, seed)
		blocks = encodeSectors(c.ownerID, start, id, content)
	})
	var ops []store.Op
	end := start
	for len(blocks) > 0 {
		size := min(int64(len(blocks)), stripeSize-end.offset%stripeSize)
		ops = append(ops, store.Op{Kind: store.Write, Offset: end.getFileOffset(), Data: blocks[:size]})
		blocks, end = blocks[size:], end.add(size)
	}
	ops[len(ops)-1].PrecedesSync = true
	if err := c.files.runOps(t, append(ops, store.Op{Kind: store.Sync})...); err != nil {
		return err
	}
	c.lastHash, c.end = id.hash, end
	return nil
}

// compute runs work outside the event loop.
func compute(t *task.Task, work func()) {
	_ = t.Offload(func() error { work(); return nil })
}
