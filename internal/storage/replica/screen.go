package replica

import (
	"slices"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
)

const (
	// MaxScreenBlocks bounds the blocks of one Screen, which describes them in chunks of ScreenChunkBlocks.
	MaxScreenBlocks, ScreenChunkBlocks = 256, checksum.MaxLookupCount
	// ChunkDigestSize is the number of bytes with which Screen describes a chunk.
	ChunkDigestSize = 16
)

// Screening is the memory of one Screen, which scans reuse. The zero value is ready.
type Screening struct {
	content []byte
	actual  [MaxScreenBlocks]checksum.Sum
	stored  [ScreenChunkBlocks]checksum.Sum
	lookup  checksum.Lookup
	digests [MaxScreenBlocks / ScreenChunkBlocks * ChunkDigestSize]byte
}

// SplitScreen returns the chunk at index within blocks.
func SplitScreen(blocks rangeset.Range, index int) rangeset.Range {
	return rangeset.Range{First: blocks.First + int64(index)*ScreenChunkBlocks, Count: ScreenChunkBlocks}.Intersect(blocks)
}

// Screen reads and hashes blocks outside the loop, and returns the seeded digest of each chunk. A digest of zeros means
// that the chunk needs Examine. Writes may change blocks meanwhile, which at worst gives that result.
func (r *Replica) Screen(t *task.Task, blocks rangeset.Range, seed uint64, memory *Screening) (digests []byte) {
	if memory.content == nil {
		memory.content = bufferpool.AllocateAligned(MaxScreenBlocks * block.Size)
	}
	chunkCount := int(blocks.Count+ScreenChunkBlocks-1) / ScreenChunkBlocks
	content, digests := memory.content[:blocks.Count*block.Size], memory.digests[:chunkCount*ChunkDigestSize]
	err := r.Image.readAndProcess(t, blocks.First, content, func() { memory.hashContent(content, seed) })
	for index := range chunkCount {
		chunk := SplitScreen(blocks, index)
		offset := chunk.First - blocks.First
		if err != nil || !r.isSettled(t, chunk, memory.actual[offset:][:chunk.Count], memory) {
			clear(digests[index*ChunkDigestSize:][:ChunkDigestSize])
		}
	}
	return digests
}

func (s *Screening) hashContent(content []byte, seed uint64) {
	actual, digests := s.actual[:0], s.digests[:0]
	for chunk := range slices.Chunk(content, ScreenChunkBlocks*block.Size) {
		for blockContent := range slices.Chunk(chunk, block.Size) {
			actual = append(actual, checksum.Compute(blockContent))
		}
		digest := xxh3.Hash128Seed(chunk, seed).Bytes()
		digests = append(digests, digest[:]...)
	}
}

// isSettled reports that the table has the checksums in actual for chunk, and that the replica knows of nothing
// else that a decision would consider.
func (r *Replica) isSettled(t *task.Task, chunk rangeset.Range, actual []checksum.Sum, memory *Screening) bool {
	stored := memory.stored[:chunk.Count]
	r.lookUpSums(t, &memory.lookup, chunk.First, stored)
	hasHistory := r.open.blocks.Overlaps(chunk) || r.state.Bad.Overlaps(chunk)
	return (slices.Equal(actual, stored) || faultpoint.IsActive("screen-ignores-table")) && !hasHistory
}
