package volumes

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// The file shares its first blocks with the volume, as a disk from the same template does. The quarantines of both nodes are full.
func TestRelatedFileBesideRestoredMetadataWaitsForQuarantine(t *testing.T) {
	t.Parallel()
	const size, writeSize, ownOffset = 16 << 20, 1 << 20, 4 << 20
	for name, test := range map[string]struct {
		signal                     syscall.Signal
		isTemplateOutdated, accept bool
	}{
		"repaired log":            {signal: syscall.SIGKILL},
		"unusable log":            {signal: syscall.SIGTERM, accept: true},
		"only earlier data match": {signal: syscall.SIGKILL, isTemplateOutdated: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, 1, size)
			p.StopInSync()
			for _, node := range pairtest.Nodes {
				fillerPath := p.GetPath(node, "metadata/quarantine/filler")
				require.NoError(t, os.MkdirAll(filepath.Dir(fillerPath), 0o700))
				require.NoError(t, os.WriteFile(fillerPath, nil, 0o600))
				require.NoError(t, os.Truncate(fillerPath, 256<<20))
			}
			p.StartNodes(nodeA, nodeB)
			p.AwaitProven()
			p.MakePrimary(nodeA)
			expected := make([]byte, size)
			writeVolume := func(seed uint64, offset int64) {
				copy(expected[offset:], pairtest.GenerateData(seed, writeSize))
				p.WriteVolume(nodeA, "vm00", offset, expected[offset:][:writeSize])
			}
			writeVolume(1, 0)
			metadataPath, imagePath, other := p.GetPath(nodeB, "metadata"), p.GetImagePath(nodeB, "vm00"), slices.Clone(expected)
			p.StopNodes(test.signal, nodeB)
			runTool(t, "cp", "-a", metadataPath, metadataPath+".copy")
			p.StartNodes(nodeB)
			p.AwaitProven()
			if test.isTemplateOutdated {
				writeVolume(2, 0)
			} else {
				writeVolume(2, writeSize)
			}
			p.StopNodes(test.signal, nodeB)
			p.AwaitDegraded(nodeA)
			require.NoError(t, os.RemoveAll(metadataPath))
			require.NoError(t, os.Rename(metadataPath+".copy", metadataPath))
			ownData := pairtest.GenerateData(3, 8<<20)
			copy(other[ownOffset:], ownData)
			require.NoError(t, os.WriteFile(imagePath+".new", other, 0o600))
			require.NoError(t, os.Rename(imagePath+".new", imagePath))
			for range 2 { // The second start finds the file recorded.
				p.StartNodes(nodeB)
				p.AwaitInSync()
				require.True(t, bytes.Equal(ownData, p.ReadImage(imagePath, ownOffset, len(ownData))), "the resync has overwritten the file")
				p.WaitUntil("node a has reported the file", func() bool { return len(p.ListReports(nodeA)) > 0 })
				p.RunScan(nodeA, 1, "verify", "run")
				require.True(t, bytes.Equal(ownData, p.ReadImage(imagePath, ownOffset, len(ownData))), "verify has overwritten the file")
				p.StopNodes(syscall.SIGTERM, nodeB)
				p.AwaitDegraded(nodeA)
			}
			if test.accept {
				p.RunCommand(nodeB, 0, "volume", "accept-image", imagePath)
			} else {
				require.NoError(t, os.Remove(p.GetPath(nodeA, "metadata/quarantine/filler")))
			}
			p.StartNodes(nodeB)
			p.WaitUntil("the file is repaired", func() bool { return bytes.Equal(expected, p.ReadImage(imagePath, 0, size)) })
		})
	}
}
