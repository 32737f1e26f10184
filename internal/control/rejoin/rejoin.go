// Package rejoin finds the blocks in which the image of a diverged node differs from the primary's. It reads both
// images, and uses no log or checksum table, since either may be lost or restored. It changes nothing.
package rejoin

import (
	"bytes"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

const (
	// ChunkSize is the most that one Request reads.
	ChunkSize  = 1 << 20
	digestSize = 16
)

// Image is the first Size bytes of a file or device. The blocks beyond them count as zeros.
type Image struct {
	Size int64
	// RunOp runs an operation that does not change the image.
	RunOp  func(t *task.Task, op *store.Op) error
	buffer []byte
}

// Request asks for the first chunk from Offset on in which either image may hold data.
type Request struct {
	Offset int64 `json:"offset"`
	// DataOffset is that of the requester's next data.
	DataOffset int64  `json:"data_offset"`
	Seed       uint64 `json:"seed"`
}

// Chunk describes ChunkSize bytes at Offset.
type Chunk struct {
	Offset int64 `json:"offset"`
	// Digests has digestSize bytes for each block. It is empty if the chunk is unreadable.
	Digests []byte `json:"digests"`
}

// ReadChunk answers request.
func (i *Image) ReadChunk(t *task.Task, request Request) Chunk {
	offset := i.findData(t, request.Offset, request.DataOffset)
	return Chunk{Offset: offset, Digests: i.readDigests(t, offset, request.Seed)}
}

// Compare passes each chunk's differing blocks to onChunk. An unreadable chunk differs as a whole.
// readPeerChunk calls ReadChunk on the other image, and its error ends the comparison.
func (i *Image) Compare(t *task.Task, random *rand.Rand, readPeerChunk func(*task.Task, Request) (Chunk, error),
	onChunk func(differences *rangeset.Set, doneBytes int64),
) error {
	for offset := int64(0); offset < i.Size; {
		request := Request{Offset: offset, DataOffset: i.findData(t, offset, i.Size), Seed: random.Uint64()}
		peer, err := readPeerChunk(t, request)
		if err != nil {
			return err
		}
		start := min(max(peer.Offset, offset), request.DataOffset)
		own, differences := i.readDigests(t, start, request.Seed), &rangeset.Set{}
		offset = min(start+ChunkSize, i.Size)
		for index := range (offset - start) / block.Size {
			first, end := index*digestSize, (index+1)*digestSize
			if len(own) == 0 || len(own) != len(peer.Digests) || !bytes.Equal(own[first:end], peer.Digests[first:end]) {
				differences.Add(rangeset.Range{First: start/block.Size + index, Count: 1})
			}
		}
		onChunk(differences, offset)
	}
	return nil
}

// findData returns the first offset from offset on that may hold data, but at most limit.
func (i *Image) findData(t *task.Task, offset, limit int64) int64 {
	list := store.Op{Kind: store.ListExtents, Offset: offset, Length: min(limit, i.Size) - offset}
	if list.Length <= 0 {
		return limit
	}
	if err := i.RunOp(t, &list); err != nil {
		return offset
	}
	if len(list.Extents) == 0 {
		return limit
	}
	return list.Extents[0].Offset
}

// readDigests returns Chunk.Digests.
func (i *Image) readDigests(t *task.Task, offset int64, seed uint64) []byte {
	if i.buffer == nil {
		i.buffer = bufferpool.AllocateAligned(ChunkSize)
	}
	length := min(max(i.Size-offset, 0), ChunkSize)
	if length > 0 && i.RunOp(t, &store.Op{Kind: store.Read, Offset: offset, Data: i.buffer[:length]}) != nil {
		return nil
	}
	clear(i.buffer[length:])
	digests := make([]byte, 0, ChunkSize/block.Size*digestSize)
	for start := 0; start < ChunkSize; start += block.Size {
		digest := xxh3.Hash128Seed(i.buffer[start:start+block.Size], seed).Bytes()
		digests = append(digests, digest[:]...)
	}
	return digests
}
