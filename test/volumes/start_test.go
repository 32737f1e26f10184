package volumes

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
	"twindisk/test/pairtest"
)

func awaitProblem(p *pairtest.Pair, node block.NodeID, phrase string) {
	p.WaitUntil("a problem contains: "+phrase, func() bool { return strings.Contains(strings.Join(p.GetStatus(node).Problems, "\n"), phrase) })
}

func TestReadOfLargeBlankDeviceShowsProgressAndLetsPeerTakeOver(t *testing.T) {
	t.Parallel()
	data := pairtest.GenerateData(1, imageSize)
	link, blankDevice := linkDevice(t, data), createDevice(t, make([]byte, imageSize))
	require.NoError(t, os.Truncate(readBackingPath(blankDevice), 8<<40))
	runTool(t, "losetup", "--set-capacity", blankDevice)
	p := pairtest.Start(t, 0, 0)
	p.RunCommand(nodeA, 0, "volume", "adopt", "old", "--path-a", link)
	p.StopNodes(syscall.SIGTERM, nodeA)
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(blankDevice, link))
	p.StartNodes(nodeA)
	awaitProblem(p, nodeA, "of 8.0 TiB")
	p.RequireRefusal(nodeA, "still starting", "promote", "--force", "--yes")
	p.AwaitDegraded(nodeB)
	p.RequireContent(nodeB, "old", 0, data)

	p.RunCommand(nodeA, 0, "volume", "accept-image", link)
	p.RestartNodes(syscall.SIGTERM, nodeA)
	requireImage(t, p, blankDevice, data)
}

func TestPrimaryServesItsOtherVolumesIfOneImageCannotBeOpened(t *testing.T) {
	t.Parallel()
	data := pairtest.GenerateData(1, imageSize)
	path := createFile(t, data)
	p := pairtest.Start(t, 1, imageSize, pairtest.DelayTakeover)
	p.RunCommand(nodeA, 0, "volume", "adopt", "old", "--path-a", path)
	p.WriteVolume(nodeA, "old", 0, data[:1<<20])
	p.RunCommand(nodeA, 0, "node", "--check")
	p.StopNodes(syscall.SIGTERM, nodeA)
	require.NoError(t, os.Rename(path, path+".moved"))
	p.RequireRefusal(nodeA, "volume old: access "+path, "node", "--check")
	p.StartNodes(nodeA)
	awaitProblem(p, nodeA, "volume old is offline")
	p.WaitUntil("node a serves with its peer", func() bool {
		status := p.GetStatus(nodeA)
		return status.Serving && status.State == admin.InSync
	})
	p.WriteVolume(nodeA, "vm00", 0, data)
	require.NoFileExists(t, p.GetPath(nodeA, "vhost/old.sock"))
	p.RunCommand(nodeA, 1, "status", "--check")

	require.NoError(t, os.Rename(path+".moved", path))
	require.Equal(t, nodeA, p.RestartNodes(syscall.SIGTERM, nodeA))
	p.RequireContent(nodeA, "old", 0, data)
	requireClean(t, p)
}

func TestPrimaryRestartsWithFullRunDirectory(t *testing.T) {
	t.Parallel()
	runDirectory := pairtest.CreateDirectory(t)
	require.NoError(t, unix.Mount("tmpfs", runDirectory, "tmpfs", 0, "size=8m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(runDirectory, unix.MNT_DETACH)) })
	data := pairtest.GenerateData(1, 1<<20)
	p := pairtest.Start(t, 1, imageSize, pairtest.DelayTakeover)
	p.StopNodes(syscall.SIGTERM, nodeA)
	settings := p.LoadConfig(nodeA)
	settings.RunDirectory = runDirectory
	require.NoError(t, config.Save(p.GetPath(nodeA, "node.toml"), settings))
	startNode := func() *pairtest.Command {
		node := p.StartCommand(nodeA, "node")
		p.WaitUntil("node a serves", func() bool {
			status := p.StartCommand(nodeA, "status")
			return status.AwaitExitCode() == 0 && strings.Contains(status.Output.String(), "primary, in-sync")
		})
		return node
	}
	stopNode := func(node *pairtest.Command) {
		require.NoError(t, node.Process.Signal(syscall.SIGTERM))
		require.Zero(t, node.AwaitExitCode(), "%s", &node.ErrorOutput)
	}
	stopNode(startNode())
	require.ErrorIs(t, os.WriteFile(filepath.Join(runDirectory, "filler"), make([]byte, 8<<20), 0o600), unix.ENOSPC)
	p.RequireRefusal(nodeA, "is full", "node", "--check")
	node := startNode()
	source := createFile(t, data)
	runTool(t, "qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", source, "nbd+unix:///vm00?socket="+settings.NBDSocketPath())
	requireImage(t, p, p.GetImagePath(nodeB, "vm00"), data)
	stopNode(node)
}
