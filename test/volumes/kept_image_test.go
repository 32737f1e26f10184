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

func TestVolumeThatPromotedNodeHasLostIsListedKeptAndImported(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, imageSize)
	p.WriteVolume(nodeA, "vm00", 0, pairtest.GenerateData(1, 1<<20))
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.WriteVolume(nodeA, "vm00", 0, pairtest.GenerateData(2, 1<<20))
	p.StopNodes(syscall.SIGTERM, nodeA)
	for _, name := range []string{"metadata", "volumes"} {
		require.NoError(t, os.RemoveAll(p.GetPath(nodeA, name)))
	}
	p.LosePower(1, nodeA)
	p.StartNodes(nodeA)
	p.WaitUntil("node a is promoted", func() bool { return p.StartCommand(nodeA, "promote", "--force", "--yes").AwaitExitCode() == 0 })
	p.StartNodes(nodeB)
	awaitProblem(p, nodeB, "discard-local-writes")
	p.RequireRefusal(nodeB, fmt.Sprintf("Differs: volume vm00, offset 0, length %d", imageSize), "rejoin")
	p.RunCommand(nodeB, 0, "rejoin", "--discard-local-writes", "--yes")
	p.AwaitInSync()
	require.Empty(t, p.GetStatus(nodeA).Volumes)
	paths, _ := filepath.Glob(p.GetPath(nodeB, "volumes/vm00.img.*.kept")) // The pattern is valid.
	require.Len(t, paths, 1)
	p.RunCommand(nodeA, 0, "volume", "import", "vm00", paths[0], "--format", "raw")
	p.RequireContent(nodeA, "vm00", 0, pairtest.GenerateData(1, 1<<20))
	p.RequireIdentical("vm00")
}
