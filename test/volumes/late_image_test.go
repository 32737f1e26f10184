package volumes

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

func TestSecondaryKeepsMetadataOfLateImage(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"named image", "linked image"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			p, data := pairtest.Start(t, 1, imageSize), pairtest.GenerateData(1, 1<<20)
			path := createFile(t, data)
			p.RunCommand(nodeA, 0, "volume", "adopt", "late", "--path-a", createFile(t, data), "--path-b", path)
			p.WriteVolume(nodeA, "vm00", 0, data)
			p.StopNodes(syscall.SIGTERM, nodeB)
			listMetadata := func() []string {
				paths, err := filepath.Glob(p.GetPath(nodeB, "metadata/volumes/*.checkpoint"))
				require.NoError(t, err)
				return paths
			}
			expected := listMetadata()
			require.Len(t, expected, 2)
			if kind == "linked image" {
				path = p.GetImagePath(nodeB, "vm00")
			}
			require.NoError(t, os.Rename(path, path+".absent"))
			if kind == "linked image" {
				require.NoError(t, os.Symlink(p.GetPath(nodeB, "unmounted/vm00.img"), path))
			}
			countConnections := func() int {
				return strings.Count(pairtest.ReadText(p.GetPath(nodeB, "node.log")), "connected to the peer")
			}
			earlierCount := countConnections()
			p.StartNodes(nodeB)
			p.WaitUntil("a merge has failed", func() bool { return countConnections() >= earlierCount+2 })
			require.Equal(t, expected, listMetadata())
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, os.Rename(path+".absent", path))
			requireClean(t, p)
			p.RequireIdentical("vm00")
		})
	}
}
