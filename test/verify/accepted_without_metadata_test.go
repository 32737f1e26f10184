package verify

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

func TestAcceptedImageWithoutMetadataIsOverwrittenDespiteFullQuarantine(t *testing.T) {
	t.Parallel()
	const size = 200 << 20 // A smaller file needs no acceptance.
	p := pairtest.Start(t, 1, size)
	writeData(p)
	p.StopInSync()
	fillQuarantine(t, p, nodeA)
	imagePath := p.GetImagePath(nodeB, "vm00")
	require.NoError(t, os.WriteFile(imagePath+".new", pairtest.GenerateData(2, size), 0o600))
	require.NoError(t, os.Rename(imagePath+".new", imagePath))
	p.LosePower(1, nodeA, nodeB)
	require.NoError(t, os.RemoveAll(p.GetPath(nodeB, "metadata")))
	p.RunCommand(nodeB, 0, "volume", "accept-image", imagePath)
	p.StartNodes(nodeA, nodeB)
	p.AwaitProven()
	p.RequireIdentical("vm00")
	require.NotEmpty(t, p.ListReports(nodeA))
}
