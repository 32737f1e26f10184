package volumes

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// The run directory makes the restored log unusable, and the image has a new inode and more data than the quarantine could keep.
func TestFileByFileRestoreWithoutRebootNeedsNoOperator(t *testing.T) {
	t.Parallel()
	const size, writeSize = 256 << 20, 16 << 20
	p, backup := pairtest.Start(t, 1, size), pairtest.CreateDirectory(t)
	for offset := int64(0); offset < size; offset += writeSize {
		p.WriteVolume(nodeA, "vm00", offset, pairtest.GenerateData(uint64(offset), writeSize))
	}
	directories := []string{"metadata", "volumes"}
	p.StopNodes(syscall.SIGTERM, nodeB)
	for _, name := range directories {
		runTool(t, "cp", "-a", p.GetPath(nodeB, name), backup)
	}
	p.StartNodes(nodeB)
	p.AwaitProven()
	latest := pairtest.GenerateData(1, writeSize)
	p.WriteVolume(nodeA, "vm00", 0, latest)
	p.StopNodes(syscall.SIGTERM, nodeB)
	for _, name := range directories {
		require.NoError(t, os.RemoveAll(p.GetPath(nodeB, name)))
		runTool(t, "cp", "-a", filepath.Join(backup, name), p.GetPath(nodeB, name))
	}
	p.StartNodes(nodeB)
	p.AwaitProven()
	require.Equal(t, latest, p.ReadImage(p.GetPath(nodeB, "volumes/vm00.img"), 0, writeSize))
}
