package volumes

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

func TestPrimaryKnowsThatSecondarysImageIsUnlinked(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, imageSize)
	path := p.GetImagePath(nodeB, "vm00")
	require.NoError(t, os.Rename(path, path+".moved"))
	p.WaitUntil("the primary names the image", func() bool { return strings.Contains(strings.Join(p.GetStatus(nodeA).Problems, "\n"), path) })
	require.False(t, p.GetStatus(nodeA).CanFailOver)
	p.RequireRefusal(nodeA, path, "switchover")
	p.RequireRefusal(nodeB, path, "switchover")

	require.NoError(t, os.Rename(path+".moved", path))
	p.WaitUntil("the problem ends", func() bool { return p.GetStatus(nodeA).CanFailOver })
	p.RunCommand(nodeA, 0, "switchover")
}
