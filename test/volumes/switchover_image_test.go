package volumes

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// The periodic check of the paths runs only every 10 s.
func TestSwitchoverChecksImagePathsOfTarget(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, imageSize)
	path := p.GetImagePath(nodeB, "vm00")
	require.NoError(t, os.Rename(path, path+".moved"))
	p.RequireRefusal(nodeA, path, "switchover")

	require.NoError(t, os.Rename(path+".moved", path))
	p.RunCommand(nodeB, 0, "switchover")
}
