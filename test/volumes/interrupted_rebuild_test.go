package volumes

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// eraseSecondary stops node b, and leaves it an empty data directory.
func eraseSecondary(t *testing.T, p *pairtest.Pair) {
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	for _, path := range []string{p.GetPath(nodeB, "metadata"), p.GetPath(nodeB, "volumes"), p.LoadConfig(nodeB).VolatileDirectory()} {
		require.NoError(t, os.RemoveAll(path))
	}
}

// The files are those that a crash leaves before the volume's first state file.
func TestRebuildResumesWithItsOwnBlankImage(t *testing.T) {
	t.Parallel()
	p, data := pairtest.Start(t, 1, imageSize), pairtest.GenerateData(1, 1<<20)
	p.WriteVolume(nodeA, "vm00", 0, data)
	paths, err := filepath.Glob(p.GetPath(nodeB, "metadata/volumes/*.checksums"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	eraseSecondary(t, p)
	for _, path := range []string{paths[0], p.GetImagePath(nodeB, "vm00")} {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	require.NoError(t, os.Truncate(p.GetImagePath(nodeB, "vm00"), imageSize))
	p.StartNodes(nodeB)
	p.AwaitInSync()
	requireImage(t, p, p.GetImagePath(nodeB, "vm00"), data)
}

// The image is the one that a crash leaves during its allocation.
func TestRebuildResumesAllocation(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 0, 0)
	p.RunCommand(nodeA, 0, "volume", "create", "thick", "--size", fmt.Sprint(imageSize))
	p.StopNodes(syscall.SIGKILL, nodeB)
	p.AwaitDegraded(nodeA)
	for _, size := range []int64{1 << 20, imageSize} {
		require.NoError(t, os.Truncate(p.GetImagePath(nodeB, "thick"), size))
	}
	p.StartNodes(nodeB)
	requireAllocated(t, p, nodeB, "thick", imageSize)
}

func TestImageIsAcceptedInEmptyDataDirectory(t *testing.T) {
	t.Parallel()
	p, data := pairtest.Start(t, 0, 0), pairtest.GenerateData(1, imageSize)
	path := createFile(t, data)
	p.RunCommand(nodeA, 0, "volume", "adopt", "old", "--path-a", createFile(t, data), "--path-b", path)
	eraseSecondary(t, p)
	require.NoError(t, os.Rename(createFile(t, pairtest.GenerateData(2, imageSize)), path))
	const daemonUserID = 4242
	require.NoError(t, os.Chown(p.GetPath(nodeB, ""), daemonUserID, daemonUserID))
	p.RunCommand(nodeB, 0, "volume", "accept-image", path)
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(p.GetPath(nodeB, "metadata"), &status))
	require.EqualValues(t, daemonUserID, status.Uid)
	p.StartNodes(nodeB)
	p.AwaitInSync()
	requireImage(t, p, path, data)
}
