package wal

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// FuzzDamagedFiles overwrites bytes of a mirrored log that wraps. Each 4 bytes of edits are a file and a block,
// an offset and a value. Open must find only real entries, and an intact log may lack only its last batch.
func FuzzDamagedFiles(fuzz *testing.F) {
	fuzz.Add([]byte{})
	fuzz.Add([]byte{0, 0, 20, 1, 1, 0, 20, 1})
	fuzz.Add([]byte{2 * 60, 0, 41, 0xff, 2*60 + 1, 0, 9, 1, 2 * 4, 1, 0, 1})
	fuzz.Fuzz(func(t *testing.T, edits []byte) {
		f := newFixture(t, 1)
		f.setMirrored(true)
		f.appendBatches(7, 7)
		f.checkpointAll()
		entries := slices.Concat(f.appendBatches(3, 0), f.appendBatches(4, 2))
		f.losePower()
		for ; len(edits) >= 4; edits = edits[4:] {
			path, index := []string{testPath, mirrorPath}[edits[0]%2], int64(edits[0]/2)
			content := slices.Clone(f.disk.GetCurrentBlock(path, index))
			content[(int(edits[1])<<8|int(edits[2]))%block.Size] = edits[3]
			f.disk.SetBlock(path, index, content)
		}
		require.NoError(t, f.open())
		if f.summary.Condition == Intact {
			f.requireRestart(entries[:max(len(f.found), len(entries)-1)]...)
			return
		}
		f.requireEntries(slices.DeleteFunc(entries, func(e *testEntry) bool {
			return !slices.ContainsFunc(f.found, func(found *testEntry) bool { return found.offset == e.offset })
		}), f.found)
	})
}

// FuzzChecksummedContent gives arbitrary bytes valid checksums, as the header and as the first batch.
func FuzzChecksummedContent(fuzz *testing.F) {
	seed := newFixture(fuzz, 1)
	seed.appendBatches(1, 0)
	fuzz.Add(seed.disk.GetCurrentBlock(testPath, 0)[:128], seed.disk.GetCurrentBlock(testPath, slotCount+1)[:128])
	fuzz.Fuzz(func(t *testing.T, headerPrefix, batchPrefix []byte) {
		f := newEmptyFixture(t, 1)
		content := make([]byte, block.Size)
		copy(content, headerPrefix)
		littleEndian.PutUint64(content, computeHeaderChecksum(content, f.owner))
		f.disk.SetBlock(testPath, 0, content)
		h, isValid := decodeHeader(content, f.owner)
		if !isValid {
			f.requireOpen(Missing)
			return
		}
		if h.size > 4*testSize {
			t.Skip("a large ring is slow to read")
		}
		clear(content)
		copy(content, batchPrefix)
		entriesEnd := min(max(decodeBatchHeader(content).entriesEnd, batchHeaderSize), block.Size)
		littleEndian.PutUint64(content, computeBatchChecksum(content[:entriesEnd], h.secret))
		f.disk.SetBlock(testPath, (&ring{size: h.size}).getFileOffset(h.start)/block.Size, content)
		require.NoError(t, f.open())
		if f.summary.Condition == Intact {
			f.requireRestart(f.found...)
		}
	})
}
