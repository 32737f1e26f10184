package volumes

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// The run directory extends the restored log beyond a later state file, so the metadata is unusable and its checksums match no block.
func TestRestoreOfStoppedNodeWhoseBlocksAllChangedNeedsNoOperator(t *testing.T) {
	t.Parallel()
	const writeSize = 400 << 10
	p, backup := pairtest.Start(t, 1, imageSize), pairtest.CreateDirectory(t)
	p.WriteVolume(nodeA, "vm00", 0, pairtest.GenerateData(1, writeSize))
	p.StopInSync()
	runTool(t, "cp", "-a", p.GetPath(nodeB, "metadata"), p.GetPath(nodeB, "volumes"), backup)
	p.StartNodes(nodeA, nodeB)
	p.MakePrimary(nodeA)
	latest := pairtest.GenerateData(2, writeSize)
	p.WriteVolume(nodeA, "vm00", 0, latest)
	p.StopNodes(syscall.SIGTERM, nodeB)
	for _, name := range []string{"metadata", "volumes"} {
		require.NoError(t, os.RemoveAll(p.GetPath(nodeB, name)))
		runTool(t, "cp", "-a", filepath.Join(backup, name), p.GetPath(nodeB, name))
	}
	p.StartNodes(nodeB)
	p.AwaitProven()
	require.Equal(t, latest, p.ReadImage(p.GetImagePath(nodeB, "vm00"), 0, writeSize))
}
