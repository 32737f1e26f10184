package volumes

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func TestStaleCatalogKeepsGrowthOfNamedVolume(t *testing.T) {
	t.Parallel()
	p, data := pairtest.Start(t, 0, 0), pairtest.GenerateData(1, 2*imageSize)
	p.RunCommand(nodeA, 0, "volume", "create", "thick", "--size", fmt.Sprint(imageSize), "--path-a", createFile(t, nil))
	p.RunCommand(nodeA, 0, "volume", "adopt", "adopted", "--path-a", createFile(t, data[:imageSize]))
	names, staleCatalog := []string{"thick", "adopted"}, pairtest.ReadText(p.GetPath(nodeA, "metadata/catalog"))
	for _, name := range names {
		p.RunCommand(nodeA, 0, "volume", "resize", name, "--size", fmt.Sprint(2*imageSize))
		p.WriteVolume(nodeA, name, imageSize, data[imageSize:])
	}
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.StopNodes(syscall.SIGKILL, nodeA)
	for _, name := range []string{"metadata/catalog", "metadata/catalog.mirror"} {
		require.NoError(t, os.WriteFile(p.GetPath(nodeA, name), []byte(staleCatalog), 0o600))
	}
	p.StartNodes(nodeA)
	awaitProblem(p, nodeA, "the volume catalog is unusable")
	p.WaitUntil("the promotion succeeds", func() bool { return p.StartCommand(nodeA, "promote", "--force", "--yes").AwaitExitCode() == 0 })
	for _, name := range names {
		require.EqualValues(t, 2*imageSize, findVolume(p, nodeA, name).ReadySize)
		p.RequireContent(nodeA, name, imageSize, data[imageSize:])
	}
}

func TestGrowthErasesNoDataUntilAccepted(t *testing.T) {
	t.Parallel()
	for _, isPeerAway := range []bool{false, true} {
		t.Run(fmt.Sprint("peer away ", isPeerAway), func(t *testing.T) {
			t.Parallel()
			p, data := pairtest.Start(t, 0, 0), pairtest.GenerateData(1, 2*imageSize)
			path, grow := createFile(t, data), []string{"volume", "resize", "old", "--size", fmt.Sprint(2 * imageSize)}
			p.RunCommand(nodeA, 0, "volume", "adopt", "old", "--path-a", createFile(t, data[:imageSize]), "--path-b", path)
			if isPeerAway {
				p.StopNodes(syscall.SIGTERM, nodeB)
				p.AwaitDegraded(nodeA)
				p.RunCommand(nodeA, 0, grow...)
				p.StartNodes(nodeB)
				awaitProblem(p, nodeB, "holds data beyond")
			} else {
				p.RequireRefusal(nodeA, "holds data beyond", grow...)
				require.EqualValues(t, imageSize, findVolume(p, nodeA, "old").Size)
			}
			requireImage(t, p, path, data)
			p.RunCommand(nodeB, 0, "volume", "accept-image", path)
			p.RunCommand(p.AwaitInSync(), 0, grow...)
			requireImage(t, p, path, slices.Concat(data[:imageSize], make([]byte, imageSize)))
		})
	}
}

func requireAllocated(t *testing.T, p *pairtest.Pair, node block.NodeID, name string, size int64) {
	t.Helper()
	p.AwaitInSync()
	require.GreaterOrEqual(t, getAllocatedBytes(t, p.GetImagePath(node, name)), size)
}

func TestPeerAllocatesMissedGrowth(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 0, 0)
	p.RunCommand(nodeA, 0, "volume", "create", "thick", "--size", fmt.Sprint(imageSize))
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.RunCommand(nodeA, 0, "volume", "resize", "thick", "--size", fmt.Sprint(2*imageSize))
	p.StartNodes(nodeB)
	requireAllocated(t, p, nodeB, "thick", 2*imageSize)
}

func TestFailedIncrementNamesSizeToRepeat(t *testing.T) {
	t.Parallel()
	p, data := pairtest.Start(t, 0, 0), pairtest.GenerateData(1, 2*imageSize)
	p.RunCommand(nodeA, 0, "volume", "adopt", "old", "--path-a", createFile(t, data[:imageSize]), "--path-b", createFile(t, data))
	p.RequireRefusal(nodeA, fmt.Sprint("must use --size ", 2*imageSize), "volume", "resize", "old", "--size", fmt.Sprint("+", imageSize))
}

func TestAdoptionWithSizeIsRepeatedAsAdvised(t *testing.T) {
	t.Parallel()
	p, data := pairtest.Start(t, 0, 0), pairtest.GenerateData(1, 2*imageSize)
	path := createFile(t, data)
	adopt := []string{
		"volume", "adopt", "old", "--path-a", createFile(t, data[:imageSize]), "--path-b", path, "--size", fmt.Sprint(2 * imageSize), "--iops", "1000",
	}
	p.RequireRefusal(nodeA, "repeat the command with --if-not-exists", adopt...)
	p.RunCommand(nodeB, 0, "volume", "accept-image", path)
	p.RunCommand(nodeA, 0, append(adopt, "--if-not-exists")...)
	volume := findVolume(p, nodeA, "old")
	require.EqualValues(t, 2*imageSize, volume.ReadySize)
	require.EqualValues(t, 1000, volume.Limits.IOPS)
}
