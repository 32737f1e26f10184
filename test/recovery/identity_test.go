package recovery

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

const namedBlockCount = 1024

var foreignContent = generateBlocks("foreign", 0, namedBlockCount, "")

// namedPair has each of volumes on a named file, or on a loop device whose name is a symbolic link.
type namedPair struct {
	*pairtest.Pair
	t     *testing.T
	paths [2][]string
	// foreignPath is an image with foreignContent, which belongs to no volume.
	foreignPath string
}

func startNamedPair(t *testing.T, usesLoopDevices bool) *namedPair {
	p, directory := &namedPair{t: t}, t.TempDir()
	createImage := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		if !usesLoopDevices {
			return path
		}
		device := runProgram(t, "losetup", "--find", "--show", path)
		t.Cleanup(func() { runProgram(t, "losetup", "--detach", device) })
		require.NoError(t, os.Symlink(device, path+".link"))
		return path + ".link"
	}
	p.foreignPath = createImage("foreign", foreignContent)
	for _, node := range pairtest.Nodes {
		for _, volume := range volumes {
			p.paths[node] = append(p.paths[node], createImage(node.String()+volume, make([]byte, namedBlockCount*block.Size)))
		}
	}
	p.Pair = pairtest.Start(t, 0, 0)
	for index, volume := range volumes {
		p.RunCommand(nodeA, 0, "volume", "adopt", volume, "--path-a", p.paths[nodeA][index], "--path-b", p.paths[nodeB][index])
	}
	p.writeVolumes("mirrored")
	require.Equal(t, nodeA, p.AwaitInSync())
	return p
}

func (p *namedPair) writeVolumes(version string) {
	for _, volume := range volumes {
		p.WriteVolume(nodeA, volume, 0, generateBlocks(volume, 0, namedBlockCount, version))
	}
}

// exchangeNames makes each of node a's two paths lead to the other's image.
func (p *namedPair) exchangeNames() { exchangeFiles(p.t, p.paths[nodeA][0], p.paths[nodeA][1]) }

func exchangeFiles(t *testing.T, path, otherPath string) {
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, otherPath, unix.RENAME_EXCHANGE))
}

func (p *namedPair) requireContent(node block.NodeID, version string) {
	p.t.Helper()
	for _, volume := range volumes {
		p.RequireContent(node, volume, 0, generateBlocks(volume, 0, namedBlockCount, version))
	}
}

// runWithExchangedNames requires that node a finds each image by its identity, and says so. It then corrects the names.
func (p *namedPair) runWithExchangedNames(version string) {
	p.exchangeNames()
	p.StartNodes(nodeA)
	p.MakePrimary(nodeA)
	require.Contains(p.t, strings.Join(p.GetStatus(nodeA).Warnings, "\n"), "is at "+p.paths[nodeA][1]+" instead of "+p.paths[nodeA][0])
	p.requireContent(nodeA, version)
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.exchangeNames()
	for _, node := range pairtest.Nodes {
		p.requireImages(node, version)
	}
}

func (p *namedPair) requireImages(node block.NodeID, version string) {
	p.t.Helper()
	for index, volume := range volumes {
		actual := p.ReadImage(p.paths[node][index], 0, namedBlockCount*block.Size)
		require.True(p.t, bytes.Equal(generateBlocks(volume, 0, namedBlockCount, version), actual), "the image of %s on node %s has changed", volume, node)
	}
}

// requireRecovery requires that the pair needs no command once the names are right, and reports nothing.
func (p *namedPair) requireRecovery(version string) {
	for _, node := range pairtest.Nodes {
		p.MakePrimary(node)
		p.requireContent(node, version)
		p.requireImages(node, version)
		require.Empty(p.t, p.ListReports(node))
	}
}

func runOnFilesAndDevices(t *testing.T, test func(p *namedPair)) {
	t.Parallel()
	for name, usesLoopDevices := range map[string]bool{"files": false, "loop devices": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(startNamedPair(t, usesLoopDevices))
		})
	}
}

func TestNamesAreExchangedAfterBothNodesCrash(t *testing.T) {
	runOnFilesAndDevices(t, func(p *namedPair) {
		p.KillNodes(pairtest.Nodes...)
		p.StartNodes(nodeB)
		p.runWithExchangedNames("mirrored")
		p.StartNodes(nodeA)
		p.requireRecovery("mirrored")
	})
}

func TestSurvivorStartsOnceWithExchangedNames(t *testing.T) {
	runOnFilesAndDevices(t, func(p *namedPair) {
		p.StopNodes(syscall.SIGTERM, nodeB)
		p.writeVolumes("degraded")
		p.KillNodes(nodeA)
		p.StartNodes(nodeB)
		p.runWithExchangedNames("degraded")
		p.StartNodes(nodeA)
		p.requireRecovery("degraded")
	})
}

func TestSurvivorRefusesForeignDevice(t *testing.T) {
	runOnFilesAndDevices(t, func(p *namedPair) {
		p.StopNodes(syscall.SIGTERM, nodeB)
		p.writeVolumes("degraded")
		p.KillNodes(nodeA)
		p.StartNodes(nodeB)
		exchangeFiles(p.t, p.paths[nodeA][1], p.foreignPath)
		command := p.StartCommand(nodeA, "node")
		defer time.AfterFunc(pairtest.WaitTimeout, func() { _ = command.Process.Kill() }).Stop() // The exit code shows a kill.
		require.Equal(p.t, 2, command.AwaitExitCode())
		require.Contains(p.t, command.ErrorOutput.String(), p.paths[nodeA][1]+" is not this volume's image")

		exchangeFiles(p.t, p.paths[nodeA][1], p.foreignPath)
		require.True(p.t, bytes.Equal(foreignContent, p.ReadImage(p.foreignPath, 0, len(foreignContent))), "the foreign device has changed")
		p.requireImages(nodeA, "degraded")
		p.requireImages(nodeB, "mirrored")
		p.StartNodes(nodeA)
		p.requireRecovery("degraded")
	})
}
