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

// The run directory repairs the restored log, so every checksum is later than the restored image.
func TestRestoreOfRunningNodeWhoseBlocksAllChangedNeedsNoOperator(t *testing.T) {
	t.Parallel()
	const writeSize = 1 << 20
	p, backup := pairtest.Start(t, 1, imageSize), pairtest.CreateDirectory(t)
	p.WriteVolume(nodeA, "vm00", 0, pairtest.GenerateData(1, writeSize))
	directories := []string{p.GetPath(nodeB, "metadata"), p.GetPath(nodeB, "volumes")}
	processID := pairtest.ReadPID(t, p.GetPath(nodeB, "node.pid"))
	require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP)) // No file may vanish during the copy.
	runTool(t, "cp", "-a", directories[0], directories[1], backup)
	require.NoError(t, syscall.Kill(processID, syscall.SIGCONT))
	p.AwaitProven()
	latest := pairtest.GenerateData(2, writeSize)
	p.WriteVolume(nodeA, "vm00", 0, latest)
	p.KillNodes(pairtest.Nodes...)
	for _, directory := range directories {
		require.NoError(t, os.RemoveAll(directory))
	}
	runTool(t, "cp", "-a", backup+"/.", p.GetPath(nodeB, ""))
	p.StartNodes(pairtest.Nodes...)
	p.AwaitProven()
	require.Equal(t, latest, p.ReadImage(p.GetImagePath(nodeB, "vm00"), 0, writeSize))
}
