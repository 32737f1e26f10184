package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/bufferpool"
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
	space.SparseImagePath, space.TableBytes = "", tableBytes
	require.NoError(t, f.disk.ReserveSpace(space))

	require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 64<<20), 0o600), unix.ENOSPC)
	table, err := os.OpenFile(tablePath, os.O_WRONLY|os.O_SYNC|unix.O_DIRECT, 0)
	require.NoError(t, err)
	_, err = table.Write(bufferpool.AllocateAligned(tableBytes))
	require.NoError(t, err)
	require.NoError(t, table.Close())
	for _, sizeBytes := range []int{1 << 20, stateBytes / 3, stateBytes / 3} {
		require.NoError(t, f.disk.WriteFile(statePath, make([]byte, sizeBytes)))
	}
}

func TestStateFilesGetSpaceAlthoughTablesDoNotFit(t *testing.T) {
	directory := mountNewFileSystem(t, "ext4", 64<<20, "-m0", "-b", "4096")
	f := newFixture(t)
	require.NoError(t, f.disk.PrepareMetadataDirectory(directory))
	tablePath, statePath := filepath.Join(directory, "table"), filepath.Join(directory, "state")
	require.NoError(t, os.WriteFile(tablePath, nil, 0o600))
	require.NoError(t, f.disk.WriteFile(statePath, nil))
	space := VolumeSpace{VolumeID: 1, TablePaths: []string{tablePath}, TableBytes: 1 << 30, StateBytes: 1 << 30}
	require.ErrorContains(t, f.disk.ReserveSpace(space), "checksum table needs")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "other"), make([]byte, 16<<20), 0o600), "the reservation has left no space")

	require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 64<<20), 0o600), unix.ENOSPC)
	require.NoError(t, f.disk.WriteFile(statePath, make([]byte, 16<<20)))
}
