package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// The writes to unwritten extents grow an extent tree from the pool that XFS reserves, which then takes back every freed block.
func TestDiscardFreesSpaceOnXFSWithoutFreeBlocks(t *testing.T) {
	const sparseSize, thickSize = 8 << 20, 16 << 20
	f, directory := newFixture(t), mountNewFileSystem(t, "xfs", 512<<20)
	metadataDirectory, path := filepath.Join(directory, "metadata"), filepath.Join(directory, "sparse")
	require.NoError(t, os.Mkdir(metadataDirectory, 0o700))
	require.NoError(t, f.disk.PrepareMetadataDirectory(metadataDirectory))
	sparse, thick := f.openFile(path, sparseSize), f.openFile(filepath.Join(directory, "thick"), thickSize)
	f.requireSuccess(sparse, &Op{Kind: Write, Data: allocateBuffer(t, sparseSize, 1)})
	f.requireSuccess(thick, &Op{Kind: Allocate, Length: thickSize})
	fillFileSystem(t, directory)
	data := allocateBuffer(t, block.Size, 2)
	for index := range int64(1500) {
		f.requireSuccess(thick, &Op{Kind: Write, Offset: 2 * index * block.Size, Data: data})
	}
	for index := range int64(30) {
		f.requireSuccess(sparse, &Op{Kind: Discard, Offset: (2*index + 1) * block.Size, Length: block.Size})
	}
	f.requireSuccess(sparse, &Op{Kind: Discard, Length: sparseSize})
	require.Zero(t, getAllocatedBytes(t, path))
	require.GreaterOrEqual(t, getAllocatedBytes(t, filepath.Join(metadataDirectory, reserveName)), f.disk.reserve.getTargetSize())
}
