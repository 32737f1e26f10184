package store

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReplacementSucceedsWithoutFreeInode(t *testing.T) {
	for _, directory := range []string{mountDirectory(t, "tmpfs", "tmpfs", "size=16m,nr_inodes=64"), mountNewFileSystem(t, "ext4", 32<<20, "-N", "64")} {
		disk, path := newFixture(t).disk, filepath.Join(directory, "volumes", "state")
		require.NoError(t, disk.PrepareMetadataDirectory(directory))
		require.NoError(t, disk.WriteFile(path, nil))
		fillerCount := 0
		// The fillers take any inode that a replacement frees. Each content is shorter than the one before.
		for round := 100; round > 0; round /= 3 {
			var err error
			for ; err == nil; fillerCount++ {
				err = os.WriteFile(filepath.Join(directory, fmt.Sprint("filler", fillerCount)), nil, 0o600)
			}
			require.ErrorIs(t, err, unix.ENOSPC)
			expected := fmt.Sprintf("%0*d", round, round)
			require.NoError(t, disk.WriteFile(path, []byte(expected)))
			content, err := disk.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, expected, string(content))
		}
		require.ErrorIs(t, disk.WriteFile(path+".new", nil), unix.ENOSPC)
	}
}
