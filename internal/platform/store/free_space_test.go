package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// ramfs reports no size, like a FUSE file system that does not implement statfs.
func TestFileSystemWithoutASizeIsNotFull(t *testing.T) {
	directory := mountDirectory(t, "none", "ramfs", "")
	freeBytes, err := (&Disk{}).GetFreeBytes(directory)
	require.NoError(t, err)
	require.Equal(t, int64(unlimitedBytes), freeBytes)
}
