package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// ramfs reports no size, like a FUSE file system that does not implement statfs.
func TestFileSystemWithoutASizeIsNotFull(t *testing.T) {
	freeBytes, err := (&Disk{}).GetFreeBytes(mountDirectory(t, "none", "ramfs", ""))
	require.NoError(t, err)
	require.Equal(t, int64(math.MaxInt64), freeBytes)
}
