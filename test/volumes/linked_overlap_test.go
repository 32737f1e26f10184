package volumes

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/test/pairtest"
)

// startWithUpperVolume returns a pair whose volume upper has data on node b, and a device that overlaps its first half.
func startWithUpperVolume(t *testing.T, data []byte) (p *pairtest.Pair, lowerDevice string) {
	path := createFile(t, make([]byte, 2*imageSize))
	devices := [2]string{attachRange(t, path, 0), attachRange(t, path, imageSize/2)}
	p = pairtest.Start(t, 0, 0)
	p.RunCommand(nodeA, 0, "volume", "create", "upper", "--size", fmt.Sprint(imageSize), "--path-b", devices[1])
	p.WriteVolume(nodeA, "upper", 0, data)
	return p, devices[0]
}

func TestNewVolumeBehindLinkAtDefaultPathIsRefused(t *testing.T) {
	t.Parallel()
	data := pairtest.GenerateData(1, imageSize)
	p, lowerDevice := startWithUpperVolume(t, data)
	link := p.GetImagePath(nodeB, "first")
	require.NoError(t, os.MkdirAll(filepath.Dir(link), 0o700))
	require.NoError(t, os.Symlink(lowerDevice, link))
	p.RequireRefusal(nodeA, "overlaps", "volume", "create", "first", "--size", fmt.Sprint(imageSize))
	p.RequireRefusal(nodeA, "--path-b", "volume", "create", "first", "--size", fmt.Sprint(imageSize/2))
	requireClean(t, p)

	link, target := p.GetImagePath(nodeA, "second"), createFile(t, data)
	require.NoError(t, os.Symlink(target, link))
	p.RequireRefusal(nodeA, "is a link", "volume", "adopt", "second")
	p.RequireRefusal(nodeA, "is a link", "volume", "create", "second", "--size", fmt.Sprint(imageSize))
	requireImage(t, p, link, data)
}

// An earlier release has created such links too.
func TestRecordedImageBehindLinkIsUsedButCannotGrowIntoItsNeighbor(t *testing.T) {
	t.Parallel()
	data := pairtest.GenerateData(1, imageSize)
	p, lowerDevice := startWithUpperVolume(t, data)
	p.RunCommand(nodeA, 0, "volume", "create", "first", "--size", fmt.Sprint(imageSize/2))
	p.WriteVolume(nodeA, "first", 0, data[imageSize/2:])
	p.StopNodes(syscall.SIGTERM, nodeB)
	link := p.GetImagePath(nodeB, "first")
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(lowerDevice, link))
	p.RequireRefusal(nodeB, "twindisk volume accept-image "+link, "node")
	p.RunCommand(nodeB, 0, "volume", "accept-image", link)
	p.StartNodes(nodeB)
	p.AwaitProven()
	p.RestartNodes(syscall.SIGKILL, nodeB)
	p.RequireRefusal(nodeA, "overlaps", "volume", "resize", "first", "--size", fmt.Sprint(imageSize))
	requireImage(t, p, lowerDevice, append(data[imageSize/2:imageSize:imageSize], data[:imageSize/2]...))
}

func TestReplacementThatOverlapsAnotherVolumeIsRefused(t *testing.T) {
	t.Parallel()
	p, lowerDevice := startWithUpperVolume(t, make([]byte, imageSize))
	link := filepath.Join(t.TempDir(), "image")
	require.NoError(t, os.Symlink(createFile(t, make([]byte, imageSize)), link))
	p.RunCommand(nodeA, 0, "volume", "create", "first", "--size", fmt.Sprint(imageSize), "--path-b", link)
	p.StopNodes(syscall.SIGTERM, nodeB)
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(lowerDevice, link))
	p.RequireRefusal(nodeB, "in use by volume upper", "node") // Both are blank.
	p.RunCommand(nodeB, 0, "volume", "accept-image", link)
	p.RequireRefusal(nodeB, "in use by volume upper", "node")
}

func TestDeviceBelowAnotherVolumesFileIsRefused(t *testing.T) {
	t.Parallel()
	data := pairtest.GenerateData(1, imageSize)
	clones := createClones(t, data)
	path, device := mountClone(t, clones[0]), attachRange(t, clones[0], imageSize)
	p := pairtest.Start(t, 0, 0)
	p.RunCommand(nodeA, 0, "volume", "adopt", "file", "--path-a", path)
	p.RequireRefusal(nodeA, "may overlap "+path, "volume", "create", "device", "--size", "16M", "--path-a", device)
	requireClean(t, p)
}

func TestDeviceIsOpenedExclusively(t *testing.T) {
	t.Parallel()
	data := pairtest.GenerateData(1, imageSize)
	device := createDevice(t, data)
	p := pairtest.Start(t, 0, 0)
	holder, err := os.OpenFile(device, os.O_RDONLY|os.O_EXCL, 0)
	require.NoError(t, err)
	p.RequireRefusal(nodeA, "in use", "volume", "adopt", "old", "--path-a", device)
	require.NoError(t, holder.Close())
	p.RunCommand(nodeA, 0, "volume", "adopt", "old", "--path-a", device)
	require.Error(t, exec.CommandContext(t.Context(), "mkfs.ext4", "-q", "-F", device).Run())
	requireImage(t, p, device, data)
}

func TestNodeThatWasAwayOverwritesNamedDeviceOnlyAfterAcceptance(t *testing.T) {
	t.Parallel()
	foreignData := pairtest.GenerateData(1, imageSize)
	device := createDevice(t, foreignData)
	p := pairtest.Start(t, 0, 0)
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
	p.RunCommand(nodeA, 0, "volume", "create", "vm", "--size", fmt.Sprint(imageSize), "--path-b", device)
	p.StartNodes(nodeB)
	awaitProblem(p, nodeA, "twindisk volume accept-image "+device)
	requireImage(t, p, device, foreignData)
	p.RunCommand(nodeB, 0, "volume", "accept-image", device)
	p.AwaitProven()
	requireImage(t, p, device, make([]byte, imageSize))
}
