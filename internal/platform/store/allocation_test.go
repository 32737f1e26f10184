package store

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// countUnreservedBlocks returns the blocks of the ext4 at directory that are neither allocated nor preallocated.
func countUnreservedBlocks(t *testing.T, directory string) (blockCount int) {
	device := runCommand(t, "findmnt", "--noheadings", "--output", "SOURCE", directory)
	groups, err := os.ReadFile(filepath.Join("/proc/fs/ext4", filepath.Base(device), "mb_groups"))
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`(?m)^#\d+ *: (\d+)`).FindAllSubmatch(groups, -1) {
		count, err := strconv.Atoi(string(match[1]))
		require.NoError(t, err)
		blockCount += count
	}
	require.Positive(t, blockCount)
	return blockCount
}

func TestExactAllocationPreallocatesNothingOnExt4(t *testing.T) {
	const writeCount, strideBytes = 16, 1 << 30
	directory := mountNewFileSystem(t, "ext4", 512<<20)
	f, data, buffer := newFixture(t), allocateBuffer(t, block.Size, 1), allocateBuffer(t, block.Size, 0)
	image := f.openFile(filepath.Join(directory, "image"), writeCount*strideBytes)
	initialCount := countUnreservedBlocks(t, directory)
	for offset := int64(0); offset < writeCount*strideBytes; offset += strideBytes {
		f.requireSuccess(image, &Op{Kind: Write, Offset: offset, Data: data, Allocation: AllocationExact})
		clear(buffer)
		f.requireSuccess(image, &Op{Kind: Read, Offset: offset, Data: buffer})
		require.Equal(t, data, buffer)
	}
	require.LessOrEqual(t, initialCount-countUnreservedBlocks(t, directory), 2*writeCount)
}
