package chains_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// Block status must not call a block zeros whose read fails.
func TestLostBlocksInHolesFailBackupAndAreRestored(t *testing.T) {
	f := startFixture(t, 1)
	f.createBackup()
	f.StopNodes(syscall.SIGTERM, nodeB)
	f.AwaitDegraded(nodeA)
	f.StopNodes(syscall.SIGTERM, nodeA)
	paths, err := filepath.Glob(f.GetPath(nodeA, "metadata/volumes/*.checkpoint*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	require.NoError(t, os.Truncate(f.GetImagePath(nodeA, "vm00"), 0))
	f.StartNodes(nodeA)
	f.RunCommand(nodeA, 0, "promote", "--force", "--yes")
	f.AwaitDegraded(nodeA)
	_, err = f.ReadVolume(nodeA, "vm00", 0, block.Size)
	require.Error(t, err)

	f.RequireRefusal(nodeA, "vm00", "backup", "create", filepath.Join(t.TempDir(), "other"), "vm00")
	f.restore("--in-place")
	f.requireVolumes("", f.contents)
}
