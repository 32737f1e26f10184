package volumes

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// Metadata for blocks that may never be written would take the space of the volumes that are written.
func TestSparseVolumeOnOtherFileSystemAllocatesNoTableInAdvance(t *testing.T) {
	t.Parallel()
	const tableBytes = 4 << 20 // A volume of 4 GiB has 4 bytes for each block.
	mountPath := t.TempDir()
	runTool(t, "mount", "-t", "tmpfs", "tmpfs", mountPath)
	t.Cleanup(func() { require.NoError(t, exec.Command("umount", mountPath).Run()) })
	p := pairtest.Start(t, 0, 0)
	require.NoError(t, os.RemoveAll(p.GetPath(nodeB, "volumes")))
	require.NoError(t, os.Symlink(mountPath, p.GetPath(nodeB, "volumes")))
	p.RunCommand(nodeA, 0, "volume", "create", "vm", "--size", "4GiB", "--sparse")
	p.RunCommand(nodeA, 0, "volume", "resize", "vm", "--size", "8GiB")
	p.RestartNodes(syscall.SIGTERM, nodeB)
	paths, err := filepath.Glob(p.GetPath(nodeB, "metadata/volumes/*.checksums"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.Less(t, getAllocatedBytes(t, paths[0]), int64(tableBytes))
}
