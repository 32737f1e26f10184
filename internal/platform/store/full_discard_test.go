package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
)

// fillFileSystem allocates the free space of directory to one file.
func fillFileSystem(t *testing.T, directory string) {
	filler, err := os.Create(filepath.Join(directory, "filler"))
	require.NoError(t, err)
	defer func() { require.NoError(t, filler.Close()) }()
	for offset, length := int64(0), int64(64<<20); length >= block.Size; {
		if unix.Fallocate(int(filler.Fd()), 0, offset, length) == nil {
			offset += length
		} else {
			length /= 2
		}
	}
}

func TestDiscardKeepsThickImageAllocatedOnFullFileSystem(t *testing.T) {
	for _, kind := range []string{"ext4", "xfs"} {
		t.Run(kind, func(t *testing.T) {
			f, directory := newFixture(t), mountNewFileSystem(t, kind, 512<<20)
			path, data := filepath.Join(directory, "image"), allocateBuffer(t, imageSize, 1)
			image := f.openFile(path, imageSize)
			f.requireSuccess(image, &Op{Kind: Write, Data: data})
			fillFileSystem(t, directory)
			for offset := int64(0); offset < imageSize; offset += 2 * minStepSize {
				f.requireSuccess(image, &Op{Kind: Discard, Offset: offset, Length: minStepSize, KeepAllocated: true})
				clear(data[offset:][:minStepSize])
			}
			require.GreaterOrEqual(t, getAllocatedBytes(t, path), int64(imageSize))
			read := &Op{Kind: Read, Data: allocateBuffer(t, imageSize, 2)}
			f.requireSuccess(image, read)
			require.True(t, string(data) == string(read.Data))
		})
	}
}
