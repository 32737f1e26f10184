package world

import (
	"bytes"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
)

// blockData is the content of a block. It is immutable, so snapshots share it. A
// nil *blockData is a hole.
type blockData [block.Size]byte

var zeroBlock blockData

func (d *blockData) getBytes() []byte {
	if d == nil {
		return zeroBlock[:]
	}
	return d[:]
}

func newBlockData(content []byte) *blockData {
	data := make([]byte, block.Size) // With the copy, this clears only the bytes after content.
	copy(data, content)
	return (*blockData)(data)
}

// blockCache holds recent blocks by their hash. Both nodes, and both twins of a metadata file, write the same content.
type blockCache [256]*blockData

// intern is newBlockData for a whole block, but may return an earlier result.
func (c *blockCache) intern(content []byte) *blockData {
	entry := &c[xxh3.Hash(content[:256])%uint64(len(c))]
	if *entry == nil || !bytes.Equal((*entry)[:], content) {
		*entry = newBlockData(content)
	}
	return *entry
}

// InternBlock returns a copy of one block, which the caller must not modify.
func (w *World) InternBlock(content []byte) []byte { return w.blocks.intern(content)[:] }

// version is content that a block received since it was last synced.
type version struct {
	data   *blockData
	writer *operation
}

type blockState struct {
	durable *blockData
	// unsynced is in the order in which the versions took effect.
	unsynced     []version
	isUnreadable bool
}

func (b *blockState) getCurrent() *blockData {
	switch {
	case b == nil:
		return nil
	case len(b.unsynced) == 0:
		return b.durable
	}
	return b.unsynced[len(b.unsynced)-1].data
}

func (b *blockState) drawVersion(w *World) *blockData {
	if index := w.noise.IntN(len(b.unsynced) + 1); index < len(b.unsynced) {
		return b.unsynced[index].data
	}
	return b.durable
}

// inode is a sparse file. Its size is always durable.
type inode struct {
	// number identifies the file on its disk. Stat assigns it, and a snapshot keeps it.
	number uint64
	// changeNumber stands for the change time. Each write gives it a new value, and damage to the media does not.
	changeNumber uint64
	size         int64
	blocks       map[int64]*blockState
	// allocated holds the ranges of WriteZeros, whose blocks a full disk can still write.
	allocated []rangeset.Range
	// dirty holds the blocks that have unsynced versions.
	dirty        []*blockState
	syncFailedAt time.Duration
}

func newInode() *inode { return &inode{blocks: map[int64]*blockState{}} }

func (n *inode) getOrCreateBlock(index int64) *blockState {
	state := n.blocks[index]
	if state == nil {
		state = &blockState{}
		n.blocks[index] = state
	}
	return state
}

func (n *inode) writeBlock(index int64, data *blockData, writer *operation) {
	state := n.getOrCreateBlock(index)
	if len(state.unsynced) == 0 {
		n.dirty = append(n.dirty, state)
	}
	state.unsynced = append(state.unsynced, version{data, writer})
	state.isUnreadable = false
}

// listBlocks returns the sorted indexes of the blocks in a byte range that were ever written.
func (n *inode) listBlocks(offset, length int64) []int64 {
	first, end := offset/block.Size, (offset+length)/block.Size
	var indexes []int64
	if end-first <= int64(len(n.blocks)) {
		for index := first; index < end; index++ {
			if n.blocks[index] != nil {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	for index := range n.blocks {
		if index >= first && index < end {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return indexes
}

// sync makes the versions durable whose writers were among the disk's first
// completionCount completions, and no others.
func (n *inode) sync(completionCount uint64) {
	n.syncVersions(func(writer *operation) bool {
		return writer.completionNumber != 0 && writer.completionNumber <= completionCount
	})
}

// syncVersions makes durable, in each block, the latest version whose writer isCovered accepts.
func (n *inode) syncVersions(isCovered func(writer *operation) bool) {
	n.dirty = slices.DeleteFunc(n.dirty, func(state *blockState) bool {
		for index, candidate := range slices.Backward(state.unsynced) {
			if isCovered(candidate.writer) {
				state.durable = candidate.data
				state.unsynced = slices.Delete(state.unsynced, 0, index+1)
				break
			}
		}
		return len(state.unsynced) == 0
	})
}

// loseUnsynced leaves each dirty block with one of its versions or, with
// probability tornRate, with a mix of their sectors. It returns the indexes of the latter.
func (n *inode) loseUnsynced(w *World, tornRate float64) (tornIndexes []int64) {
	var torn []*blockState
	for _, state := range n.dirty {
		data := state.drawVersion(w)
		if w.drawNoise(tornRate) {
			data, torn = new(blockData), append(torn, state)
			for offset := 0; offset < block.Size; offset += block.SectorSize {
				copy(data[offset:offset+block.SectorSize], state.drawVersion(w).getBytes()[offset:])
			}
		}
		state.durable, state.unsynced = data, nil
	}
	n.dirty = nil
	for index, state := range n.blocks {
		if slices.Contains(torn, state) {
			tornIndexes = append(tornIndexes, index)
		}
	}
	return tornIndexes
}

// clone returns a file whose durable content is the current content of n.
func (n *inode) clone() *inode {
	copied := &inode{number: n.number, changeNumber: n.changeNumber, size: n.size, allocated: slices.Clone(n.allocated), blocks: make(map[int64]*blockState, len(n.blocks))}
	for index, state := range n.blocks {
		copied.blocks[index] = &blockState{durable: state.getCurrent()}
	}
	return copied
}

// isAllocated reports whether an earlier WriteZeros has covered blocks.
func (n *inode) isAllocated(blocks rangeset.Range) bool {
	return slices.ContainsFunc(n.allocated, func(r rangeset.Range) bool { return r.Intersect(blocks) == blocks })
}
