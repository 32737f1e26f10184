package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

// outdatedLength is that of each write, and exceeds the space of the faulty image.
const outdatedLength = 1 << 20

// outdatedPair runs 0.5.0. The image of the volume vm on faultyNode has missed a write, although both nodes are listed.
type outdatedPair struct {
	*pairtest.Pair
	t          *testing.T
	faultyNode block.NodeID
	// directory is a small file system with that node's images.
	directory string
	expected  map[string][]byte
}

func startOutdatedPair(t *testing.T, faultyNode block.NodeID) *outdatedPair {
	p := &outdatedPair{Pair: pairtest.StartRelease(t, pairtest.BuildRelease(t, 5)), t: t, faultyNode: faultyNode, expected: map[string][]byte{}}
	p.directory = filepath.Dir(p.GetImagePath(faultyNode, "vm"))
	require.NoError(t, unix.Mount("tmpfs", p.directory, "tmpfs", 0, "size=64m"), "mounting needs root")
	t.Cleanup(func() { _ = unix.Unmount(p.directory, unix.MNT_DETACH) })
	p.MakePrimary(nodeA)
	for _, volume := range []string{"vm", "other"} {
		p.RunCommand(nodeA, 0, "volume", "create", volume, "--size", "4MiB", "--sparse")
	}
	p.writeVolume(nodeA, "other", 1)
	p.resizeFileSystem("1536k")
	p.writeVolume(nodeA, "vm", 2)
	p.awaitProblem(faultyNode, "volume vm has one copy")
	return p
}

func (p *outdatedPair) writeVolume(node block.NodeID, volume string, seed uint64) {
	p.expected[volume] = pairtest.GenerateData(seed, outdatedLength)
	disk := p.OpenDisk(node, volume)
	defer disk.Close()
	require.NoError(p.t, disk.Write(p.t.Context(), 0, p.expected[volume]))
	require.NoError(p.t, disk.Flush(p.t.Context()))
}

func (p *outdatedPair) awaitProblem(node block.NodeID, phrase string) {
	p.WaitUntil("a problem has "+phrase, func() bool { return strings.Contains(strings.Join(p.GetStatus(node).Problems, "\n"), phrase) })
}

func (p *outdatedPair) resizeFileSystem(size string) {
	require.NoError(p.t, unix.Mount("tmpfs", p.directory, "tmpfs", unix.MS_REMOUNT, "size="+size))
}

// takeOver leaves faultyNode listed alone, with a write that its peer lacks.
func (p *outdatedPair) takeOver(volume string) {
	p.KillNodes(p.faultyNode.Peer())
	p.AwaitDegraded(p.faultyNode)
	p.writeVolume(p.faultyNode, volume, 3)
}

// requireContentOnFaultyNode requires every write, first in sync and then after a failover.
func (p *outdatedPair) requireContentOnFaultyNode() {
	primary := p.AwaitProven()
	for volume, expected := range p.expected {
		p.RequireContent(primary, volume, 0, expected)
	}
	require.Empty(p.t, p.ListReports(primary))
	p.KillNodes(p.faultyNode.Peer())
	p.AwaitDegraded(p.faultyNode)
	for volume, expected := range p.expected {
		p.RequireContent(p.faultyNode, volume, 0, expected)
	}
}

func runForEachFaultyNode(t *testing.T, check func(t *testing.T, p *outdatedPair)) {
	t.Parallel()
	for _, node := range pairtest.Nodes {
		t.Run("node "+node.String(), func(t *testing.T) {
			t.Parallel()
			check(t, startOutdatedPair(t, node))
		})
	}
}

// The image is still full when this version starts.
func TestOutdatedReplicaOfListedNodeCatchesUp(t *testing.T) {
	runForEachFaultyNode(t, func(_ *testing.T, p *outdatedPair) {
		p.KillNodes(pairtest.Nodes...)
		p.Executable = pairtest.GetExecutable()
		p.StartNodes(pairtest.Nodes...)
		healthyNode := p.faultyNode.Peer()
		p.AwaitDegraded(healthyNode)
		p.RequireContent(healthyNode, "vm", 0, p.expected["vm"])
		p.writeVolume(healthyNode, "vm", 4)
		p.resizeFileSystem("64m")
		p.requireContentOnFaultyNode()
	})
}

func TestOutdatedReplicaOfSoleNodeCatchesUpFromExcludedPeer(t *testing.T) {
	runForEachFaultyNode(t, func(t *testing.T, p *outdatedPair) {
		p.takeOver("other")
		p.StopNodes(syscall.SIGTERM, p.faultyNode)
		p.Executable = pairtest.GetExecutable()
		p.StartNodes(p.faultyNode)
		p.AwaitDegraded(p.faultyNode)
		p.awaitProblem(p.faultyNode, "volume vm is offline, because only node "+p.faultyNode.Peer().String())
		require.NoFileExists(t, p.GetPath(p.faultyNode, "vhost/vm.sock"))
		p.writeVolume(p.faultyNode, "other", 4)
		p.StartNodes(p.faultyNode.Peer())
		p.awaitProblem(p.faultyNode, "its image of volume vm has failed a write")
		p.RequireContent(p.faultyNode, "other", 0, p.expected["other"])
		p.resizeFileSystem("64m")
		p.requireContentOnFaultyNode()
	})
}

// The state files say that the replica is outdated, as after a failed store of its readmission, but it has since written alone.
func TestExcludedPeerIsNoSourceOfReplicaThatHasServedAlone(t *testing.T) {
	runForEachFaultyNode(t, func(t *testing.T, p *outdatedPair) {
		paths, err := filepath.Glob(p.GetPath(p.faultyNode, "metadata/volumes/*.checkpoint*"))
		require.NoError(t, err)
		states := map[string]string{}
		for _, path := range paths {
			states[path] = pairtest.ReadText(path)
		}
		p.resizeFileSystem("64m")
		p.WaitUntil("the volume has two copies", func() bool { return p.GetStatus(nodeA).CanFailOver && p.GetStatus(nodeB).CanFailOver })
		p.takeOver("vm")
		p.KillNodes(p.faultyNode)
		for path, state := range states {
			require.NoError(t, os.WriteFile(path, []byte(state), 0o600))
		}
		p.Executable = pairtest.GetExecutable()
		p.StartNodes(pairtest.Nodes...)
		p.requireContentOnFaultyNode()
	})
}
