package volumes

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func TestLostCatalogKeepsGrowthThatPeerMissed(t *testing.T) {
	t.Parallel()
	p, data := pairtest.Start(t, 0, 0), pairtest.GenerateData(1, 2*imageSize)
	p.RunCommand(nodeA, 0, "volume", "create", "sparse", "--size", fmt.Sprint(imageSize), "--sparse")
	paths := map[string]string{"sparse": p.GetPath(nodeA, "volumes/sparse.img"), "named": createFile(t, nil), "adopted": createFile(t, data[:imageSize])}
	p.RunCommand(nodeA, 0, "volume", "create", "named", "--size", fmt.Sprint(imageSize), "--path-a", paths["named"])
	p.RunCommand(nodeA, 0, "volume", "adopt", "adopted", "--path-a", paths["adopted"])
	names := []string{"sparse", "named", "adopted"}
	for _, name := range names {
		p.WriteVolume(nodeA, name, 0, data[:imageSize])
	}
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	for _, name := range names {
		p.RunCommand(nodeA, 0, "volume", "resize", name, "--size", fmt.Sprint(2*imageSize))
		p.WriteVolume(nodeA, name, imageSize, data[imageSize:])
	}
	p.StopNodes(syscall.SIGKILL, nodeA)
	for _, name := range []string{"metadata/catalog", "metadata/catalog.mirror"} {
		require.NoError(t, os.Remove(p.GetPath(nodeA, name)))
	}
	p.StartNodes(nodeA)
	awaitProblem(p, nodeA, "the volume catalog is unusable")
	p.WaitUntil("the promotion succeeds", func() bool { return p.StartCommand(nodeA, "promote", "--force", "--yes").AwaitExitCode() == 0 })
	for _, name := range names {
		p.RunCommand(nodeA, 0, "volume", "adopt", name, "--path-a", paths[name])
	}
	p.StartNodes(nodeB)
	awaitProblem(p, nodeB, "discard-local-writes")
	p.RunCommand(nodeB, 0, "rejoin", "--discard-local-writes", "--yes")
	p.AwaitInSync()
	requireGrownVolumes := func(node block.NodeID) {
		for _, name := range names {
			require.EqualValues(t, 2*imageSize, findVolume(p, node, name).ReadySize, "volume %s on node %s", name, node)
			p.RequireContent(node, name, 0, data)
		}
	}
	requireGrownVolumes(nodeA)
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.AwaitDegraded(nodeB)
	requireGrownVolumes(nodeB)
}
