package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
)

// createFragmentedFile creates a file on XFS with blockCount extents and no hole. All of them are clones of one block.
func createFragmentedFile(t *testing.T, blockCount int64) (path string) {
	path = filepath.Join(mountNewFileSystem(t, "xfs", 512<<20), "fragmented")
	require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte{1}, block.Size), 0o600))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	for size := uint64(block.Size); size < uint64(blockCount*block.Size); size *= 2 {
		require.NoError(t, unix.IoctlFileCloneRange(int(file.Fd()), &unix.FileCloneRange{Src_fd: int64(file.Fd()), Src_length: size, Dest_offset: size}))
	}
	return path
}

// An operation lists at most MaxExtents ranges, so a bound on each range bounds its duration.
func TestListedRangeHasBoundedExtentCount(t *testing.T) {
	const blockCount, rangeSize = 4 * fiemapBatchSize, fiemapBatchSize * block.Size
	f := newFixture(t)
	image := f.openFile(createFragmentedFile(t, blockCount), imageSize)
	f.requireSuccess(image, &Op{Kind: Discard, Offset: 3 * rangeSize, Length: block.Size})
	require.Equal(t, []block.Extent{
		{Length: rangeSize}, {Offset: rangeSize, Length: rangeSize}, {Offset: 2 * rangeSize, Length: rangeSize},
		{Offset: 3*rangeSize + block.Size, Length: rangeSize - block.Size},
	}, listAllExtents(f, image))
}

// XFS preallocates beyond the end of a file that buffered writes extend. Data there would hide a truncation.
func TestListedRangeEndsWithFile(t *testing.T) {
	const fileSize = 1 << 20
	path := filepath.Join(mountNewFileSystem(t, "xfs", 512<<20), "appended")
	file, err := os.Create(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	for range fileSize / block.Size {
		_, err = file.Write(bytes.Repeat([]byte{1}, block.Size))
		require.NoError(t, err)
	}
	f := newFixture(t)
	require.Equal(t, []block.Extent{{Length: fileSize}}, listAllExtents(f, f.openFile(path, fileSize)))
}
