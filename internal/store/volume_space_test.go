package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReservedMetadataGrowsOnFullFileSystem(t *testing.T) {
	const tableBytes, stateBytes = 6 << 20, 9 << 20
	directory := mountNewFileSystem(t, "ext4", 64<<20, "-m0", "-b", "4096")
	f := newFixture(t)
	require.NoError(t, f.disk.PrepareMetadataDirectory(directory))
	tablePath, statePath := filepath.Join(directory, "table"), filepath.Join(directory, "state")
	require.NoError(t, os.WriteFile(tablePath, nil, 0o600))
	require.NoError(t, f.disk.WriteFile(statePath, nil))
	space := VolumeSpace{VolumeID: 1, SparseImagePath: statePath, TablePaths: []string{tablePath}, TableBytes: 1 << 30, StateBytes: stateBytes}
	require.NoError(t, f.disk.ReserveSpace(space), "a sparse image beside the metadata needs no reservation")
	space.SparseImagePath = ""
	require.ErrorContains(t, f.disk.ReserveSpace(space), "checksum table needs")
	space.TableBytes = tableBytes
	require.NoError(t, f.disk.ReserveSpace(space))

	require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 64<<20), 0o600), unix.ENOSPC)
	table, err := os.OpenFile(tablePath, os.O_WRONLY|os.O_SYNC, 0)
	require.NoError(t, err)
	_, err = table.Write(make([]byte, tableBytes))
	require.NoError(t, err)
	require.NoError(t, table.Close())
	for _, sizeBytes := range []int{1 << 20, stateBytes / 3, stateBytes / 3} {
		require.NoError(t, f.disk.WriteFile(statePath, make([]byte, sizeBytes)))
	}
}
