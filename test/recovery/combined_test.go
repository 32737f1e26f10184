package recovery

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
)

// The tests in this file have faults on both nodes, or a sequence of them, which the matrix does not.

// filledPair has one volume, whose first filledBlockCount blocks hold the version "cold".
type filledPair struct {
	*pairtest.Pair
	t        *testing.T
	expected []byte
}

const filledBlockCount = 1024

func startFilledPair(t *testing.T) *filledPair {
	t.Parallel()
	return fillPair(t, pairtest.Start(t, 1, smallVolumeSize))
}

func fillPair(t *testing.T, pair *pairtest.Pair) *filledPair {
	p := &filledPair{Pair: pair, t: t}
	p.expected = writeVersion(p.Pair, nodeA, 0, filledBlockCount, "cold")
	return p
}

func (p *filledPair) writeBlocks(firstIndex, count int, version string) {
	copy(p.expected[firstIndex*block.Size:], writeVersion(p.Pair, nodeA, firstIndex, count, version))
}

func (p *filledPair) degrade() {
	p.StopNodes(syscall.SIGTERM, nodeB)
	p.AwaitDegraded(nodeA)
}

func (p *filledPair) cutPower(nodes ...block.NodeID) {
	p.KillNodes(nodes...)
	p.LosePower(*matrixSeed, nodes...)
}

func (p *filledPair) damageBlock(node block.NodeID, index int) {
	p.WriteImage(p.GetImagePath(node, "vm00"), int64(index)*block.Size, generateBlocks("damage", index, 1, node.String()))
}

func (p *filledPair) setDiskFault(node block.NodeID, kind powerloss.FaultKind) {
	require.NoError(p.t, powerloss.SetFault(p.LoadConfig(node), powerloss.Fault{Kind: kind, ImagesOnly: kind != ""}))
}

// requireBlocks requires that each node, as the primary, fails the reads of exactly the lostCount blocks from
// firstLostIndex, and returns the expected content of all others. It returns the reported blocks.
func (p *filledPair) requireBlocks(firstLostIndex, lostCount int) map[blockID]bool {
	p.t.Helper()
	primary := p.AwaitInSync()
	for _, node := range []block.NodeID{primary, primary.Peer()} {
		p.MakePrimary(node)
		disk, data := p.OpenDisk(node, "vm00"), make([]byte, readLength*block.Size)
		for index := 0; index < filledBlockCount; {
			isLost, count := index >= firstLostIndex && index < firstLostIndex+lostCount, 1
			if index%readLength == 0 && (index >= firstLostIndex+lostCount || index+readLength <= firstLostIndex) {
				count = readLength
			}
			err := disk.Read(p.t.Context(), int64(index)*block.Size, data[:count*block.Size])
			if isLost {
				require.Error(p.t, err, "node %s returns %.32q for the lost block %d", node, data, index)
			} else {
				require.NoError(p.t, err, "%d blocks from %d on node %s", count, index, node)
			}
			for offset := 0; offset < count && !isLost; offset++ {
				served := getBlock(data, offset)
				require.True(p.t, bytes.Equal(getBlock(p.expected, index+offset), served), "node %s returns %.32q for block %d", node, served, index+offset)
			}
			index += count
		}
		disk.Close()
	}
	return listReportedBlocks(append(p.ListReports(nodeA), p.ListReports(nodeB)...))
}

func listBlockIDs(indexes ...int) map[blockID]bool {
	blocks := map[blockID]bool{}
	for _, index := range indexes {
		blocks[blockID{"vm00", index}] = true
	}
	return blocks
}

func TestSurvivorAndExcludedNodeRepairEachOther(t *testing.T) {
	p := startFilledPair(t)
	p.degrade()
	p.writeBlocks(100, 50, "degraded")
	p.cutPower(nodeA)
	p.LosePower(*matrixSeed, nodeB)
	p.damageBlock(nodeA, 300)
	p.damageBlock(nodeB, 301)
	p.damageBlock(nodeA, 500)
	p.damageBlock(nodeB, 500)
	p.StartNodes(nodeB, nodeA)
	require.Equal(t, listBlockIDs(300, 301, 500), p.requireBlocks(500, 1))
	for _, node := range pairtest.Nodes {
		require.Equal(t, generateBlocks("damage", 500, 1, node.String()), p.ReadImage(p.GetImagePath(node, "vm00"), 500*block.Size, block.Size))
	}
}

func TestBothImagesAreRestoredAfterACrash(t *testing.T) {
	p := startFilledPair(t)
	backup := readFile(t, p.GetImagePath(nodeA, "vm00"))
	p.writeBlocks(100, 50, "newer")
	p.KillNodes(pairtest.Nodes...)
	for _, node := range pairtest.Nodes {
		p.WriteImage(p.GetImagePath(node, "vm00"), 0, backup)
	}
	p.StartNodes(pairtest.Nodes...)
	require.Len(t, p.requireBlocks(100, 50), 50)
}

func TestSurvivorsImageIsReplacedByThatOfItsPeer(t *testing.T) {
	p := startFilledPair(t)
	p.degrade()
	p.writeBlocks(100, 50, "degraded")
	p.KillNodes(nodeA)
	path := p.GetImagePath(nodeA, "vm00")
	require.NoError(t, os.Remove(path))
	runProgram(t, "cp", p.GetImagePath(nodeB, "vm00"), path)
	p.RequireRefusal(nodeA, "twindisk volume accept-image "+path, "node")
	p.RunCommand(nodeA, 0, "volume", "accept-image", path)
	p.StartNodes(pairtest.Nodes...)
	require.Len(t, p.requireBlocks(100, 50), 50)
}

func TestDegradedDiscardIsNotUndoneAfterPowerLoss(t *testing.T) {
	p := startFilledPair(t)
	p.degrade()
	disk := p.OpenDisk(nodeA, "vm00")
	require.NoError(t, disk.Discard(t.Context(), 100*block.Size, 200*block.Size))
	disk.Close()
	clear(p.expected[100*block.Size : 300*block.Size])
	p.cutPower(nodeA)
	p.StartNodes(nodeB, nodeA)
	require.Empty(t, p.requireBlocks(0, 0))
}

func TestEmptyNodeCatchesUpAcrossCrashesOfAFullSurvivor(t *testing.T) {
	p := startFilledPair(t)
	p.degrade()
	p.LosePower(*matrixSeed, nodeB)
	runProgram(t, "rm", "-r", p.GetPath(nodeB, "metadata"), p.GetPath(nodeB, "volumes"))
	require.NoError(t, powerloss.SetFault(p.LoadConfig(nodeA), powerloss.Fault{Kind: powerloss.FullDisk}))
	p.setDiskFault(nodeB, powerloss.SlowSyncs)
	p.StartNodes(nodeB)
	for range 2 {
		p.WaitUntil("node b is connected", func() bool { return p.GetStatus(nodeB).PeerConnected })
		p.KillNodes(nodeA)
		p.WaitUntil("node b is disconnected", func() bool { return !p.GetStatus(nodeB).PeerConnected })
		p.StartNodes(nodeA)
	}
	p.setDiskFault(nodeA, "")
	p.setDiskFault(nodeB, "")
	p.AwaitInSync()
	p.RequireIdentical("vm00")
	require.Empty(t, p.requireBlocks(0, 0))
}

func TestPrimaryDropsWritesAndBothNodesLosePower(t *testing.T) {
	p := startFilledPair(t)
	p.setDiskFault(nodeA, powerloss.DroppedWrites)
	p.writeBlocks(100, 3, "dropped")
	p.setDiskFault(nodeA, "")
	p.writeBlocks(200, 1, "later") // Its flush commits the entry of the previous one.
	p.cutPower(pairtest.Nodes...)
	p.StartNodes(pairtest.Nodes...)
	require.Equal(t, listBlockIDs(100, 101, 102), p.requireBlocks(0, 0))
}

func TestStaleCatalogDoesNotReviveTheEarlierVolumeOfAName(t *testing.T) {
	p := startFilledPair(t)
	backupDirectory, paths := t.TempDir(), []string{p.GetPath(nodeA, "metadata/catalog"), p.GetPath(nodeA, "metadata/catalog.mirror")}
	runProgram(t, "cp", append(paths, backupDirectory)...)
	p.RunCommand(nodeA, 0, "volume", "delete", "vm00")
	p.RunCommand(nodeA, 0, "volume", "create", "vm00", "--size", strconv.Itoa(smallVolumeSize))
	clear(p.expected)
	p.writeBlocks(100, 50, "second tenant")
	p.cutPower(pairtest.Nodes...)
	for _, path := range paths {
		runProgram(t, "cp", filepath.Join(backupDirectory, filepath.Base(path)), path)
	}
	p.StartNodes(pairtest.Nodes...)
	p.requireBlocks(0, 0)
}

// requireOperator requires that no node serves once node a, which served alone, and its peer have started.
func (p *filledPair) requireOperator() {
	p.StartNodes(pairtest.Nodes...)
	require.False(p.t, pollUntil(refusalDuration, func() bool { return p.GetStatus(nodeA).Serving || p.GetStatus(nodeB).Serving }), "a node serves")
}

func TestSurvivorStartsOnceFromABackup(t *testing.T) {
	p := startFilledPair(t)
	p.degrade()
	p.writeBlocks(100, 50, "degraded")
	p.KillNodes(nodeA)
	backupDirectory, names := pairtest.CreateDirectory(t), []string{"metadata", "volumes"}
	for _, name := range names {
		runProgram(t, "cp", "-a", p.GetPath(nodeA, name), backupDirectory)
	}
	exchangeDirectories := func() {
		for _, name := range names {
			exchangeFiles(t, p.GetPath(nodeA, name), filepath.Join(backupDirectory, name))
		}
	}
	p.StartNodes(nodeA)
	p.AwaitDegraded(nodeA)
	p.writeBlocks(120, 50, "after the backup")
	p.cutPower(nodeA)
	exchangeDirectories()
	p.requireOperator()

	// This is the first step of the runbook "A sole node is outdated".
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.LosePower(*matrixSeed, nodeA)
	exchangeDirectories()
	p.StartNodes(nodeA)
	require.Empty(t, p.requireBlocks(0, 0))
}

func TestSurvivorWithoutItsLogsIsPromoted(t *testing.T) {
	p := startFilledPair(t)
	p.degrade()
	p.writeBlocks(100, 50, "degraded")
	p.cutPower(nodeA)
	runProgram(t, "rm", "-r", p.GetPath(nodeA, "metadata/volumes"))
	p.damageBlock(nodeA, 300)
	p.requireOperator()

	p.StopNodes(syscall.SIGTERM, nodeB)
	p.WaitUntil("node a is promoted", func() bool { return p.StartCommand(nodeA, "promote", "--force", "--yes").AwaitExitCode() == 0 })
	p.StartNodes(nodeB)
	p.WaitUntil("node b rejoins", func() bool {
		_, isInSync := p.IsInSync()
		return isInSync || p.StartCommand(nodeB, "rejoin", "--discard-local-writes", "--yes").AwaitExitCode() == 0
	})
	p.AwaitInSync()
	p.requireReadsFail(nodeA, 100, 50)
	p.acceptBlocksOf(nodeA, 100, 50)
	p.RequireContent(nodeA, "vm00", 100*block.Size, p.expected[100*block.Size:150*block.Size])
	p.requireReadsFail(nodeA, 300, 1)
	// No checksum tells the damage from a degraded write, so the other copy must be kept.
	require.True(t, listReportedBlocks(append(p.ListReports(nodeA), p.ListReports(nodeB)...))[blockID{"vm00", 300}], "the damaged block is not reported")
	runProgram(t, "grep", "-rqaF", "vm00 300 cold", p.GetPath(nodeA, "metadata/quarantine"), p.GetImagePath(nodeB, "vm00"))
}
