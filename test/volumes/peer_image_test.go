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

func TestSoleNodeAcknowledgesNoWriteToUnlinkedImage(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 1, imageSize)
	expected, path := pairtest.GenerateData(1, 64<<10), p.GetImagePath(nodeB, "vm00")
	p.WriteVolume(nodeA, "vm00", 0, expected)
	require.Equal(t, nodeA, p.AwaitInSync())
	require.NoError(t, os.Rename(path, path+".moved"))
	p.KillNodes(nodeA)
	p.AwaitDegraded(nodeB)
	disk := p.OpenDisk(nodeB, "vm00")
	require.Error(t, disk.Write(t.Context(), 0, pairtest.GenerateData(2, len(expected))))
	disk.Close()
	p.RequireContent(nodeB, "vm00", 0, expected)

	require.NoError(t, os.Rename(path+".moved", path))
	p.WaitUntil("the problem ends", func() bool { return !strings.Contains(strings.Join(p.GetStatus(nodeB).Problems, "\n"), path) })
	p.WriteVolume(nodeB, "vm00", 0, expected)
}
