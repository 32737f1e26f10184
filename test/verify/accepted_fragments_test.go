package verify

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

func TestFragmentedAcceptedImageGetsFewReports(t *testing.T) {
	t.Parallel()
	const size, usedSize = 200 << 20, 32 << 20
	p := pairtest.Start(t, 1, size)
	writeData(p)
	p.StopInSync()
	content := pairtest.GenerateData(2, usedSize)
	for offset := 0; offset < usedSize; offset += 2 * block.Size {
		clear(content[offset:][:block.Size])
	}
	imagePath := p.GetImagePath(nodeB, "vm00")
	require.NoError(t, os.WriteFile(imagePath+".new", append(content, make([]byte, size-usedSize)...), 0o600))
	require.NoError(t, os.Rename(imagePath+".new", imagePath))
	p.LosePower(1, nodeA, nodeB)
	require.NoError(t, os.RemoveAll(p.GetPath(nodeB, "metadata")))
	p.RunCommand(nodeB, 0, "volume", "accept-image", imagePath)
	p.StartNodes(nodeA, nodeB)
	p.AwaitProven()
	p.RequireIdentical("vm00")
	p.WaitUntil("all reports are repaired", func() bool { return p.GetStatus(nodeA).UnrepairedDivergences == 0 })

	reports, reportedBytes := p.ListReports(nodeA), int64(0)
	for _, report := range reports {
		reportedBytes += report.Length
	}
	require.Less(t, len(reports), 1000)
	require.GreaterOrEqual(t, reportedBytes, int64(usedSize/2))
}
