package rejoin

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

const chunkBlockCount = ChunkSize / block.Size

var errInjected = errors.New("injected error")

// sparseFile holds the last byte of each allocated block. All other bytes are zeros.
type sparseFile struct {
	blockCount int64
	lastBytes  map[int64]byte
	// failingKind is the operation that fails, if isFailing.
	failingKind store.Kind
	isFailing   bool
	readCount   int
}

func (f *sparseFile) runOp(_ *task.Task, op *store.Op) error {
	if f.isFailing && op.Kind == f.failingKind {
		return errInjected
	}
	first := op.Offset / block.Size
	if op.Kind == store.Read {
		f.readCount++
		clear(op.Data)
		for index := range int64(len(op.Data)) / block.Size {
			op.Data[(index+1)*block.Size-1] = f.lastBytes[first+index]
		}
		return nil
	}
	for index := first; index < first+op.Length/block.Size; index++ {
		if _, isAllocated := f.lastBytes[index]; isAllocated {
			op.Extents = append(op.Extents, block.Extent{Offset: index * block.Size, Length: block.Size})
		}
	}
	return nil
}

func drawFile(random *rand.Rand) *sparseFile {
	file := &sparseFile{blockCount: 1 + random.Int64N(5*chunkBlockCount), lastBytes: map[int64]byte{}}
	for range random.IntN(6) {
		file.lastBytes[random.Int64N(file.blockCount)] = byte(random.IntN(3))
	}
	return file
}

func compareFiles(t *testing.T, own, peer *sparseFile) *rangeset.Set {
	ownImage := Image{Size: own.blockCount * block.Size, RunOp: own.runOp}
	peerImage := Image{Size: peer.blockCount * block.Size, RunOp: peer.runOp}
	readPeerChunk := func(_ *task.Task, request Request) (Chunk, error) { return peerImage.ReadChunk(nil, request), nil }
	differences := &rangeset.Set{}
	onChunk := func(chunkDifferences *rangeset.Set, _ int64) { differences.AddSet(chunkDifferences) }
	require.NoError(t, ownImage.Compare(nil, rand.New(rand.NewPCG(1, 1)), readPeerChunk, onChunk))
	return differences
}

func TestCompareFindsExactlyTheDifferingBlocks(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		own, peer := drawFile(random), drawFile(random)
		for index, value := range own.lastBytes {
			if index%2 == 0 && index < peer.blockCount {
				peer.lastBytes[index] = value
			}
		}
		own.failingKind, own.isFailing = store.ListExtents, random.IntN(4) == 0
		peer.failingKind, peer.isFailing = store.ListExtents, random.IntN(4) == 0
		differences, expectedCount := compareFiles(t, own, peer), int64(0)
		for index := range own.blockCount {
			if own.lastBytes[index] != peer.lastBytes[index] {
				require.True(t, differences.Contains(index), "seed %d, block %d", seed, index)
				expectedCount++
			}
		}
		require.Equal(t, expectedCount, differences.Count(), "seed %d", seed)
	}
}

func TestUnreadableChunkDiffers(t *testing.T) {
	for _, failures := range [][2]bool{{true, false}, {false, true}, {true, true}} {
		var files [2]*sparseFile
		for index, isFailing := range failures {
			files[index] = &sparseFile{
				blockCount: chunkBlockCount, lastBytes: map[int64]byte{0: 1}, failingKind: store.Read, isFailing: isFailing,
			}
		}
		require.EqualValues(t, chunkBlockCount, compareFiles(t, files[0], files[1]).Count(), failures)
	}
}

func TestCompareSkipsCommonHoles(t *testing.T) {
	own := &sparseFile{blockCount: 100 * chunkBlockCount, lastBytes: map[int64]byte{20 * chunkBlockCount: 1}}
	peer := &sparseFile{blockCount: own.blockCount, lastBytes: map[int64]byte{70 * chunkBlockCount: 1}}
	require.EqualValues(t, 2, compareFiles(t, own, peer).Count())
	require.Equal(t, [2]int{2, 2}, [2]int{own.readCount, peer.readCount})
}
