package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMirroredFileIsWrittenOnFullFileSystemWithoutTheReserve(t *testing.T) {
	for _, directory := range []string{mountDirectory(t, "tmpfs", "tmpfs", "size=16m"), mountNewFileSystem(t, "ext4", 32<<20, "-m", "0")} {
		const contentSize = 1 << 20
		disk, path, reservePath := newFixture(t).disk, filepath.Join(directory, "history"), filepath.Join(directory, reserveName)
		require.NoError(t, disk.PrepareMetadataDirectory(directory))
		require.NoError(t, disk.WriteMirroredFile(path, make([]byte, contentSize)))
		require.NoError(t, os.Chtimes(reservePath, time.Time{}, time.Unix(1, 0)))
		filler, err := os.Create(filepath.Join(directory, "filler"))
		require.NoError(t, err)
		// A large write that fails may leave over contentSize bytes free on ext4.
		for offset := int64(0); err == nil; offset += 4096 {
			err = unix.Fallocate(int(filler.Fd()), 0, offset, 4096)
		}
		require.ErrorIs(t, err, unix.ENOSPC)
		require.NoError(t, filler.Close())

		// The shorter content stands for the repair of a file that damage has extended.
		for _, expected := range [][]byte{bytes.Repeat([]byte{1}, contentSize), bytes.Repeat([]byte{2}, contentSize-1)} {
			require.NoError(t, disk.WriteMirroredFile(path, expected))
			content, err := disk.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, content))
		}
		require.ErrorIs(t, disk.WriteMirroredFile(path+".new", make([]byte, contentSize)), unix.ENOSPC)
		info, err := os.Stat(reservePath)
		require.NoError(t, err)
		require.EqualValues(t, 1, info.ModTime().Unix(), "the reserve has released space")
	}
}
