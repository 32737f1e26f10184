package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReplacementSucceedsOnFullFileSystem(t *testing.T) {
	for _, directory := range []string{mountDirectory(t, "tmpfs", "tmpfs", "size=16m"), mountNewFileSystem(t, "ext4", 32<<20, "-m", "0")} {
		const contentSize = 1 << 20
		disk, path := newFixture(t).disk, filepath.Join(directory, "state")
		require.NoError(t, disk.PrepareMetadataDirectory(directory))
		require.NoError(t, disk.WriteFile(path, make([]byte, contentSize)))
		filler, err := os.Create(filepath.Join(directory, "filler"))
		require.NoError(t, err)
		// The filler takes whatever a replacement fails to return to the reserve.
		for round := range byte(20) {
			for err = nil; err == nil; {
				_, err = filler.Write(make([]byte, 4096))
			}
			require.ErrorIs(t, err, unix.ENOSPC)
			expected := bytes.Repeat([]byte{round}, contentSize)
			require.NoError(t, disk.WriteFile(path, expected), "round %d", round)
			content, err := disk.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, content))
		}
		require.ErrorIs(t, disk.WriteFile(path+".new", make([]byte, contentSize)), unix.ENOSPC, "a new file must not use the reserve")
		require.NoError(t, filler.Close())
	}
}

func TestLeftoverTemporaryFilesAreRemoved(t *testing.T) {
	directory := t.TempDir()
	isExpected := map[string]bool{".catalog.123": false, "volumes/.01.state.456": false, "catalog": true, "volumes/01.state": true, "reports/1.2": true}
	for name := range isExpected {
		require.NoError(t, replaceFile(filepath.Join(directory, name), nil))
	}
	require.NoError(t, newFixture(t).disk.PrepareMetadataDirectory(directory))
	for name, expected := range isExpected {
		_, err := os.Stat(filepath.Join(directory, name))
		require.Equal(t, expected, err == nil, name)
	}
}
