package volumes

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// A reboot explains the new medium, but not the file's new change time.
func TestCloneThatChangedSinceCleanStopIsReadInFull(t *testing.T) {
	const size, partSize = 256 << 20, 16 << 20
	p, clonePath := startMediumPair(t, true, size)
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.LosePower(1, nodeB)
	p.attachCopy(clonePath)
	for offset := int64(0); offset < size; offset += partSize {
		p.WriteImage(p.imagePath, offset+1<<20, pairtest.GenerateData(3, 13<<20)) // The sample has the start of each part.
	}
	p.requireRefusal("the quarantine cannot keep")
}

// A clean stop stores a later state file, so the repaired log is then unusable.
func TestLargeUnrelatedFileBesideRepairedLogIsRefused(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		t.Run(signal.String(), func(t *testing.T) { requireRefusalBesideRepairedLog(t, signal) })
	}
}

func requireRefusalBesideRepairedLog(t *testing.T, signal syscall.Signal) {
	t.Parallel()
	const size, writeSize = 200 << 20, 1 << 20
	p := &mediumPair{Pair: pairtest.Start(t, 1, size), t: t, expected: make([]byte, size)}
	p.imagePath = p.GetImagePath(nodeB, "vm00")
	p.WriteVolume(nodeA, "vm00", 0, pairtest.GenerateData(1, writeSize))
	metadataPath, processID := p.GetPath(nodeB, "metadata"), pairtest.ReadPID(t, p.GetPath(nodeB, "node.pid"))
	require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP)) // No file may vanish during the copy.
	runTool(t, "cp", "-a", metadataPath, metadataPath+".copy")
	require.NoError(t, syscall.Kill(processID, syscall.SIGCONT))
	p.AwaitProven()
	p.WriteVolume(nodeA, "vm00", 0, pairtest.GenerateData(2, writeSize))
	p.StopNodes(signal, nodeB)
	require.NoError(t, os.RemoveAll(metadataPath))
	require.NoError(t, os.Rename(metadataPath+".copy", metadataPath))
	require.NoError(t, os.WriteFile(p.imagePath+".new", pairtest.GenerateData(3, size), 0o600))
	require.NoError(t, os.Rename(p.imagePath+".new", p.imagePath))
	p.requireRefusal("may not be this volume's image")
}
