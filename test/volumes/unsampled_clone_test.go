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

func TestCloneThatIsAttachedWithoutRebootIsReadInFull(t *testing.T) {
	const size, partSize = 256 << 20, 16 << 20
	p, clonePath := startMediumPair(t, true, size)
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.attachCopy(clonePath)
	for offset := int64(0); offset < size; offset += partSize {
		p.WriteImage(p.imagePath, offset+1<<20, pairtest.GenerateData(3, 13<<20)) // The sample has the start of each part.
	}
	p.requireRefusal("the quarantine cannot keep")
}

func TestUnrelatedFileBesideUnusableCopiedMetadataIsRefused(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"state": "*.state*", "log": "*.log*"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := &mediumPair{Pair: pairtest.Start(t, 1, imageSize), t: t, expected: pairtest.GenerateData(1, imageSize)}
			p.imagePath = p.GetImagePath(nodeB, "vm00")
			p.WriteVolume(nodeA, "vm00", 0, p.expected)
			p.StopNodes(syscall.SIGTERM, nodeB)
			metadataPath := p.GetPath(nodeB, "metadata")
			runTool(t, "cp", "-a", metadataPath, metadataPath+".copy")
			p.StartNodes(nodeB)
			p.AwaitProven()
			for range 2 { // The run directory then exposes the copy as old.
				p.WriteVolume(nodeA, "vm00", 0, p.expected[:block.Size])
				p.RestartNodes(syscall.SIGTERM, nodeB)
			}
			p.StopNodes(syscall.SIGTERM, nodeB)
			require.NoError(t, os.RemoveAll(metadataPath))
			require.NoError(t, os.Rename(metadataPath+".copy", metadataPath))
			paths, err := filepath.Glob(filepath.Join(metadataPath, "volumes", pattern))
			require.NoError(t, err)
			require.Len(t, paths, 2)
			for _, path := range paths {
				require.NoError(t, os.Truncate(path, 0))
			}
			require.NoError(t, os.WriteFile(p.imagePath+".new", pairtest.GenerateData(2, imageSize), 0o600))
			require.NoError(t, os.Rename(p.imagePath+".new", p.imagePath))
			p.requireRefusal("may not be this volume's image")
			p.RunCommand(nodeB, 0, "volume", "accept-image", p.imagePath)
			p.requireRecovery()
		})
	}
}
