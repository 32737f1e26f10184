package volumes

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

func TestTruncatedThickImageIsAllocatedAgain(t *testing.T) {
	t.Parallel()
	p, data := pairtest.Start(t, 0, 0), pairtest.GenerateData(1, 2<<20)
	p.RunCommand(nodeA, 0, "volume", "create", "thick", "--size", fmt.Sprint(imageSize))
	p.WriteVolume(nodeA, "thick", 0, data)
	for _, node := range pairtest.Nodes {
		path := p.GetImagePath(node, "thick")
		require.NoError(t, os.Truncate(path, 1<<20))
		p.StartCommand(nodeA, "verify", "run").AwaitExitCode() // Continuous verify may have been first.
		p.WaitUntil("the image is refilled", func() bool { return p.GetStatus(nodeA).UnrepairedDivergences == 0 })
		requireImage(t, p, path, data)
		require.GreaterOrEqual(t, getAllocatedBytes(t, path), int64(imageSize))
	}
}
