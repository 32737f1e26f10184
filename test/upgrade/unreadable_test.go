package upgrade

import (
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
)

// A killed sole node of format 1 has no record of its last writes, and drops the checksums of their regions. So a block
// there may be damage of which the excluded peer has the content, or the only copy of a flushed write.

func readImageBlock(p *pairtest.Pair, node block.NodeID, index int) []byte {
	return p.ReadImage(p.GetImagePath(node, "vm00"), int64(index)*block.Size, block.Size)
}

func requireFailedRead(t *testing.T, p *pairtest.Pair, node block.NodeID, index int) {
	_, err := p.ReadVolume(node, "vm00", int64(index)*block.Size, block.Size)
	require.Error(t, err)
}

// startUnresolvedPair converts such a pair without a resync by the previous release. Node a has a damaged block, and
// fault. It requires the refusal and the command, that neither block is served, and that no copy changes.
func startUnresolvedPair(t *testing.T, fault powerloss.Fault) *pairtest.Pair {
	t.Parallel()
	p := restoreArchive(t, "testdata/0.2.1/degraded-crashed.tar.gz", nil)
	damage := generateBlocks(damagedBlock, 1, damagedVersion)
	p.WriteImage(p.GetImagePath(nodeA, "vm00"), damagedBlock*block.Size, damage)
	p.StartWitness()
	p.RequireRefusal(nodeA, "not stopped cleanly", "convert", "--allow-unresolved")
	p.InstallOver(pairtest.BuildRelease(t, 1))
	p.StartPrevious(nodeA)
	p.StopNodes(syscall.SIGTERM, nodeA)
	p.RequireRefusal(nodeA, "--allow-unresolved", "convert")
	p.RunCommand(nodeA, 0, "convert", "--allow-unresolved")

	require.NoError(t, powerloss.SetFault(p.LoadConfig(nodeA), fault))
	p.StartNodes(pairtest.Nodes...)
	require.Equal(t, nodeA, p.AwaitInSync())
	for index, content := range map[int][]byte{
		damagedBlock: damage, firstLateBlock: generateBlocks(firstLateBlock, 1, lateVersion),
	} {
		requireFailedRead(t, p, nodeA, index)
		require.False(t, findReport(t, p, int64(index)).Repaired)
		require.Equal(t, content, readImageBlock(p, nodeA, index))
		require.Equal(t, generateBlocks(index, 1, firstVersion), readImageBlock(p, nodeB, index))
	}
	p.RunCommand(nodeA, 1, "status", "--check")
	return p
}

func newReadFault(index int64) powerloss.Fault {
	return powerloss.Fault{Kind: powerloss.FailingReads, ImagesOnly: true, Offset: index * block.Size, Length: block.Size}
}

var repairDamagedBlock = []string{
	"repair", "--source", "b", "vm00", "--accept-loss",
	"--offset", strconv.Itoa(damagedBlock * block.Size), "--length", strconv.Itoa(block.Size),
}

// acceptNodeA chooses the remaining blocks of node a, and requires every write.
func acceptNodeA(t *testing.T, p *pairtest.Pair) {
	for _, volume := range volumes {
		length := strconv.Itoa(volume.blockCount * block.Size)
		p.RunCommand(p.AwaitInSync(), 0, "repair", "--source", "a", volume.name, "--accept-loss", "--length", length)
	}
	requireContent(t, p, scenario{state: degradedCrashed})
	p.RequireIdentical("vm00", "vm01")
	requireQuarantined(t, p, generateBlocks(firstLateBlock, 1, firstVersion))
}

func TestDamageInMarkedRegionOfFormat1IsReported(t *testing.T) {
	p := startUnresolvedPair(t, powerloss.Fault{})
	p.RunCommand(nodeA, 0, repairDamagedBlock...)
	acceptNodeA(t, p)
}

func TestOperatorRepairsBadSectorOfFormat1FromIntactCopy(t *testing.T) {
	p := startUnresolvedPair(t, newReadFault(damagedBlock))
	p.RequireRefusal(nodeA, "--overwrite-unreadable", repairDamagedBlock...)
	// The injected fault outlasts the write, so the command cannot read its result back.
	p.RunCommand(nodeA, 1, append(repairDamagedBlock, "--overwrite-unreadable")...)
	require.Equal(t, generateBlocks(damagedBlock, 1, firstVersion), readImageBlock(p, nodeA, damagedBlock))
	require.NoError(t, powerloss.SetFault(p.LoadConfig(nodeA), powerloss.Fault{}))
	acceptNodeA(t, p)
}

func TestUnreadableWriteOfFormat1OutlastsFailover(t *testing.T) {
	p := startUnresolvedPair(t, newReadFault(firstLateBlock))
	p.StopNodes(syscall.SIGKILL, nodeA)
	p.AwaitDegraded(nodeB)
	requireFailedRead(t, p, nodeB, firstLateBlock)

	require.NoError(t, powerloss.SetFault(p.LoadConfig(nodeA), powerloss.Fault{}))
	p.StartNodes(nodeA)
	p.RunCommand(p.AwaitInSync(), 0, repairDamagedBlock...)
	acceptNodeA(t, p)
}
