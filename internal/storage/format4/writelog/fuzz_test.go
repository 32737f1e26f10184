package writelog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
)

var sampleEntries = []Entry{
	{Kind: Write, Flags: LogFirst, Position: 1<<32 | 7, Blocks: rangeset.Between(3, 5), Sums: []checksum.Sum{1, 2}},
	{Kind: Write, Position: 8, Blocks: rangeset.Between(1, 1<<32)},
	{Kind: Done, Position: 8},
}

func TestDecodeEntriesRejectsTruncatedEntry(t *testing.T) {
	for _, entry := range sampleEntries {
		content := entry.AppendTo(nil)
		for length := 1; length <= len(content); length++ {
			for decoded, err := range DecodeEntries(content[:length]) {
				if length < len(content) {
					require.ErrorContains(t, err, "malformed log entry")
				} else {
					require.Equal(t, &entry, decoded)
				}
			}
		}
	}
}

func FuzzDecodeEntries(f *testing.F) {
	for _, entry := range sampleEntries {
		f.Add(entry.AppendTo(entry.AppendTo(nil)))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		encoded := []byte{}
		for entry, err := range DecodeEntries(content) {
			if err != nil {
				content = content[:len(encoded)]
				break
			}
			require.LessOrEqual(t, entry.Blocks.End(), int64(1<<32))
			encoded = entry.AppendTo(encoded)
		}
		require.True(t, slices.Equal(content, encoded))
	})
}

// FuzzOpen changes one page of the first file or of the tail, and gives it a valid CRC. The log must have a gap, or be usable.
func FuzzOpen(f *testing.F) {
	f.Add(false, uint8(0), uint16(lengthOffset), []byte{0xff, 0xff})
	f.Add(false, uint8(slotCount+1), uint16(closedOffset), []byte{0})
	f.Add(false, uint8(1), uint16(indexOffset+7), []byte{0x80})
	f.Add(true, uint8(2), uint16(openCountOffset), []byte{9})
	f.Fuzz(func(t *testing.T, isTail bool, index uint8, offset uint16, patch []byte) {
		f := newFixture(t, 1)
		f.appendPages(3)
		require.NoError(t, f.commit(BothFiles))
		target := getPage(f.log.tail, int64(index%8))
		if f.host.Process().Crash(); !isTail {
			f.host.PowerOff()
			target = slices.Clone(f.host.Disk.GetCurrentBlock(testPaths[0], int64(index%8)))
		}
		if copy(target[offset%block.Size:], patch); target.belongsTo(f.layout.ID) {
			target.updateCRC()
		}
		if !isTail {
			f.host.Disk.SetBlock(testPaths[0], int64(index%8), target)
		}
		var recovered Recovered
		storage := f.startProcess()
		f.run(func(t *task.Task) { f.log, recovered = Open(t, storage, f.layout, 0) })
		if require.Equal(t, recovered.HasGap, f.log == nil); !recovered.HasGap {
			f.appendPages(1)
			require.NoError(t, f.commit(BothFiles))
		}
	})
}
