package upgrade

import (
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

// In this file an earlier release leaves a directory whose conversion would have to guess. This version must change
// nothing, and must serve every write once the operator has taken the step that it names.

const oldBlockCount, oldSize = 256, 16 << 20

// oldPair runs the previous program until upgrade.
type oldPair struct {
	*pairtest.Pair
	t        *testing.T
	previous string
	expected []byte
}

func startOldPair(t *testing.T, format int) *oldPair {
	t.Parallel()
	p := &oldPair{t: t, previous: pairtest.BuildRelease(t, format), expected: generateBlocks(0, oldBlockCount, firstVersion)}
	p.Pair = pairtest.StartRelease(t, p.previous)
	p.RunCommand(nodeA, 0, "volume", "create", "vm00", "--sparse", "--size", strconv.Itoa(oldSize))
	p.WriteVolume(nodeA, "vm00", 0, p.expected)
	p.RestartNodes(syscall.SIGTERM, pairtest.Nodes...) // No later dirty set has these blocks.
	p.MakePrimary(nodeA)
	return p
}

func (p *oldPair) degrade() {
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
}

func (p *oldPair) writeLateBlocks(data []byte) {
	p.WriteVolume(nodeA, "vm00", firstLateBlock*block.Size, data)
	copy(p.expected[firstLateBlock*block.Size:], data)
}

// requireRefusal requires that the conversion of node fails with message, and leaves its files as they are.
func (p *oldPair) requireRefusal(node block.NodeID, message string) {
	p.t.Helper()
	hashFiles := func() string {
		command := exec.Command("sh", "-c", `find . -type f \( -path './metadata/*' -o -name '*.img' \) ! -name lock | sort | xargs cksum`)
		command.Dir = p.GetPath(node, "")
		output, err := command.Output()
		require.NoError(p.t, err)
		return string(output)
	}
	before := hashFiles()
	p.Executable = pairtest.GetExecutable()
	p.RequireRefusal(node, message, "convert")
	p.Executable = p.previous
	require.Equal(p.t, before, hashFiles())
}

// upgrade starts this version on the witness and on both stopped nodes.
func (p *oldPair) upgrade() {
	p.Executable = pairtest.GetExecutable()
	p.StopProcesses(syscall.SIGTERM, p.ListWitnessDirectories()[0]+"/witness.pid")
	p.StartWitness()
	p.SetSmallLog(true, pairtest.Nodes...)
	p.StartNodes(pairtest.Nodes...)
}

func (p *oldPair) requireContent(volume string) {
	p.t.Helper()
	for _, node := range pairtest.Nodes {
		p.MakePrimary(node)
		require.True(p.t, p.IsConverted(node))
		p.RequireContent(node, volume, 0, p.expected)
	}
}

// A replay of the restored log would replace the later write.
func TestLoggedPayloadOfFormat4IsNeverReplayed(t *testing.T) {
	p := startOldPair(t, 4)
	p.degrade()
	directory, backup := p.GetPath(nodeA, "metadata"), t.TempDir()
	disk := p.OpenDisk(nodeA, "vm00")
	defer disk.Close()
	require.NoError(t, disk.Write(t.Context(), firstLateBlock*block.Size, generateBlocks(firstLateBlock, 1, damagedVersion)))
	processID := pairtest.ReadPID(t, p.GetPath(nodeA, "node.pid"))
	require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
	require.NoError(t, exec.Command("cp", "-aT", directory, backup).Run())
	require.NoError(t, syscall.Kill(processID, syscall.SIGCONT))
	later := generateBlocks(firstLateBlock, 1, lateVersion)
	require.NoError(t, disk.Write(t.Context(), firstLateBlock*block.Size, later))
	require.NoError(t, disk.Flush(t.Context()))
	p.KillNodes(nodeA)
	require.NoError(t, exec.Command("cp", "-aT", backup, directory).Run())
	require.NoError(t, os.RemoveAll(p.GetPath(nodeA, "volatile")))

	p.requireRefusal(nodeA, "start the previous release")
	require.Equal(t, later, readImageBlock(p.Pair, nodeA, firstLateBlock))
}

// Only the image tells two versions with one CRC32C apart.
func TestConversionOfFormat3WaitsForUnmountedImage(t *testing.T) {
	p := startOldPair(t, 3)
	p.degrade()
	p.writeLateBlocks(buildCollision(t, generateBlocks(firstLateBlock, 1, firstVersion)))
	p.StopNodes(syscall.SIGTERM, nodeA)
	directory := p.GetPath(nodeA, "volumes")
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	p.requireRefusal(nodeA, "vm00.img")

	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	p.upgrade()
	p.requireContent("vm00")
}

func TestConversionOfFormat3WaitsForRepairFromPeer(t *testing.T) {
	p := startOldPair(t, 3)
	p.degrade()
	p.WriteImage(p.GetImagePath(nodeA, "vm00"), damagedBlock*block.Size, generateBlocks(damagedBlock, 1, damagedVersion))
	requireFailedRead(t, p.Pair, nodeA, damagedBlock)
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.requireRefusal(nodeA, "until the pair is in sync")

	p.StartNodes(pairtest.Nodes...)
	p.RequireContent(p.AwaitInSync(), "vm00", 0, p.expected)
	p.StopNodes(syscall.SIGTERM, pairtest.Nodes...)
	p.upgrade()
	p.requireContent("vm00")
}

func TestReusedNamedImageOfFormat1StaysAtItsPathAfterEarlierPromotion(t *testing.T) {
	p := startOldPair(t, 1)
	paths := []string{p.GetPath(nodeA, "named.img"), p.GetPath(nodeB, "named.img")}
	createVolume := func(node block.NodeID, name string) {
		p.RunCommand(node, 0, "volume", "create", name, "--size", strconv.Itoa(oldSize), "--path-a", paths[nodeA], "--path-b", paths[nodeB])
		p.WriteVolume(node, name, 0, p.expected)
	}
	for _, path := range paths {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	createVolume(nodeA, "old")
	p.degrade()
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.StartNodes(nodeB)
	p.WaitUntil("node b is promoted", func() bool { return p.StartCommand(nodeB, "promote", "--force", "--yes").AwaitExitCode() == 0 })
	p.StartNodes(nodeA)
	p.WaitUntil("node a rejoins", func() bool {
		return p.StartCommand(nodeA, "rejoin", "--discard-local-writes", "--yes").AwaitExitCode() == 0
	})
	require.Equal(t, nodeB, p.AwaitInSync())
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.AwaitDegraded(nodeB)
	p.RunCommand(nodeB, 0, "volume", "delete", "old")
	p.expected = generateBlocks(0, oldBlockCount, lateVersion)
	createVolume(nodeB, "new")
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.requireRefusal(nodeB, "until the pair is in sync") // Format 1 does not record that the peer has rejoined.

	p.StartNodes(pairtest.Nodes...)
	p.AwaitInSync()
	p.StopNodes(syscall.SIGTERM, pairtest.Nodes...)
	p.upgrade()
	p.requireContent("new")
	require.Equal(t, p.expected, p.ReadImage(paths[nodeA], 0, len(p.expected)))
	require.NoFileExists(t, p.GetImagePath(nodeA, "new"))
}
