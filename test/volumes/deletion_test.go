package volumes

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func TestNamedImageHasLoggedWritesAfterDeletionOnSoleNode(t *testing.T) {
	t.Parallel()
	p, data := pairtest.Start(t, 0, 0), pairtest.GenerateData(1, 16*block.Size)
	path := createFile(t, make([]byte, imageSize))
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.RunCommand(nodeA, 0, "volume", "adopt", "vm", "--path-a", path)
	disk := p.OpenDisk(nodeA, "vm")
	for offset := 0; offset < len(data); offset += block.Size {
		require.NoError(t, disk.Write(t.Context(), int64(offset), data[offset:][:block.Size]))
	}
	disk.Close()
	require.NoError(t, p.GetService(nodeA).DeleteVolume(t.Context(), "vm"))
	requireImage(t, p, path, data)
}

func TestSecondaryLearnsOfDeletionAfterItsImageIsGone(t *testing.T) {
	t.Parallel()
	p, data := pairtest.Start(t, 1, imageSize), pairtest.GenerateData(1, 1<<20)
	paths := map[string]string{"deleted": createFile(t, data), "late": createFile(t, data)}
	for name, path := range paths {
		p.RunCommand(nodeA, 0, "volume", "adopt", name, "--path-a", createFile(t, data), "--path-b", path)
	}
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.RunCommand(nodeA, 0, "volume", "delete", "deleted")
	p.WriteVolume(nodeA, "vm00", 0, data)
	require.NoError(t, os.Remove(paths["deleted"]))
	require.NoError(t, os.Rename(paths["late"], paths["late"]+".absent"))
	p.StartNodes(nodeB)
	require.NotEmpty(t, p.GetStatus(nodeB).Problems)
	require.NoError(t, os.Rename(paths["late"]+".absent", paths["late"]))
	requireClean(t, p)
	require.Len(t, p.GetStatus(nodeB).Volumes, 2)
	p.RequireIdentical("vm00")
}

func TestDeletionRemovesVolumeFromQuarantine(t *testing.T) {
	t.Parallel()
	p, data := pairtest.Start(t, 2, imageSize), pairtest.GenerateData(1, 1<<20)
	for _, name := range []string{"vm00", "vm01"} {
		p.WriteVolume(nodeA, name, 0, data)
		p.WriteImage(p.GetImagePath(nodeA, name), 0, pairtest.GenerateData(2, block.Size))
		p.RequireContent(nodeA, name, 0, data)
	}
	p.MakePrimary(nodeB)
	p.RunCommand(nodeB, 0, "volume", "delete", "vm00")
	paths, err := filepath.Glob(p.GetPath(nodeA, "metadata/quarantine/*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.Contains(t, paths[0], "vm01.offset-0.")
}
