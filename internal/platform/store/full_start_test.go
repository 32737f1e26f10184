package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A full XFS fails fallocate with ENOSPC even for a range that is already allocated.
func TestReserveIsUsableAfterStartOnFullXFS(t *testing.T) {
	const contentSize = 128 << 10
	directory := mountNewFileSystem(t, "xfs", 512<<20)
	path, previousDisk := filepath.Join(directory, "state"), newFixture(t).disk
	require.NoError(t, previousDisk.PrepareMetadataDirectory(directory))
	require.NoError(t, previousDisk.WriteFile(path, make([]byte, contentSize)))
	fillFileSystem(t, directory)

	disk, expected := newFixture(t).disk, bytes.Repeat([]byte{1}, contentSize)
	require.NoError(t, disk.PrepareMetadataDirectory(directory))
	require.Equal(t, previousDisk.reserve.size, disk.reserve.size)
	require.NoError(t, disk.WriteFile(path, expected))
	content, err := disk.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, content))
}

func TestSparseReserveIsAllocatedAtStart(t *testing.T) {
	const reserveSize = 2 * minReserveSize
	directory := mountDirectory(t, "tmpfs", "tmpfs", "size=16m")
	path := filepath.Join(directory, reserveName)
	require.NoError(t, os.WriteFile(path, []byte{1}, 0o600))
	require.NoError(t, os.Truncate(path, reserveSize))
	require.NoError(t, newFixture(t).disk.PrepareMetadataDirectory(directory))
	require.GreaterOrEqual(t, getAllocatedBytes(t, path), int64(reserveSize))
}
