package volumes

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

func TestUnrelatedFileBesideCopiedMetadataIsRefused(t *testing.T) {
	t.Parallel()
	p := &mediumPair{Pair: pairtest.Start(t, 1, imageSize), t: t, expected: pairtest.GenerateData(1, imageSize)}
	p.imagePath = p.GetImagePath(nodeB, "vm00")
	p.WriteVolume(nodeA, "vm00", 0, p.expected)
	p.StopNodes(syscall.SIGTERM, nodeB)
	metadataPath := p.GetPath(nodeB, "metadata")
	runTool(t, "cp", "-a", metadataPath, metadataPath+".copy")
	require.NoError(t, os.RemoveAll(metadataPath))
	require.NoError(t, os.Rename(metadataPath+".copy", metadataPath))
	require.NoError(t, os.WriteFile(p.imagePath+".new", pairtest.GenerateData(2, imageSize), 0o600))
	require.NoError(t, os.Rename(p.imagePath+".new", p.imagePath))
	p.requireRefusal("none of its data matches")
	p.RunCommand(nodeB, 0, "volume", "accept-image", p.imagePath)
	p.requireRecovery()
}
