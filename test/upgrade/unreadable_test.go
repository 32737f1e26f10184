package upgrade

import (
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/campaign/powerloss"
	"twindisk/test/pairtest"
)

// A killed sole node of format 1 has no record of its last writes. So an unreadable block of a marked
// region may be a bad sector whose content the excluded peer has, or the only copy of a flushed write.

func readImageBlock(p *pairtest.Pair, node block.NodeID, index int) []byte {
	return p.ReadImage(p.GetImagePath(node, "vm00"), int64(index)*block.Size, block.Size)
}

func requireFailedRead(t *testing.T, p *pairtest.Pair, node block.NodeID, index int) {
	_, err := p.ReadVolume(node, "vm00", int64(index)*block.Size, block.Size)
	require.Error(t, err)
}

// startWithUnreadableBlock upgrades such a pair while node a cannot read the block at index. It requires that
// only this block of vm00 fails its reads, that it is reported, and that neither of its copies changes.
func startWithUnreadableBlock(t *testing.T, index int) *pairtest.Pair {
	p := restoreArchive(t, "testdata/0.2.1/degraded-crashed.tar.gz", nil)
	offset, content := int64(index)*block.Size, volumes[0].buildContent(degradedCrashed)
	require.NoError(t, powerloss.SetFault(p.LoadConfig(nodeA), powerloss.Fault{Kind: powerloss.FailingReads, ImagesOnly: true, Offset: offset, Length: block.Size}))
	p.StartWitness()
	p.StartNodes(pairtest.Nodes...)
	require.Equal(t, nodeA, p.AwaitInSync())

	requireFailedRead(t, p, nodeA, index)
	p.RequireContent(nodeA, "vm00", 0, content[:offset])
	p.RequireContent(nodeA, "vm00", offset+block.Size, content[offset+block.Size:])
	p.RunScan(nodeA, 1, "verify", "run")
	report := findReport(t, p, int64(index))
	require.True(t, report.Cause == divergence.ReadError && !report.Repaired && report.BlockCount == 1 && *report.DamagedNode == nodeA, "%+v", report)
	p.RunCommand(nodeA, 1, "status", "--check")
	require.Equal(t, content[offset:][:block.Size], readImageBlock(p, nodeA, index))
	require.Equal(t, generateBlocks(index, 1, firstVersion), readImageBlock(p, nodeB, index))
	return p
}

func TestOperatorRepairsBadSectorOfFormat1FromIntactCopy(t *testing.T) {
	t.Parallel()
	p, expected := startWithUnreadableBlock(t, damagedBlock), generateBlocks(damagedBlock, 1, firstVersion)
	p.WriteImage(p.GetImagePath(nodeA, "vm00"), damagedBlock*block.Size, generateBlocks(damagedBlock, 1, damagedVersion))
	repair := []string{"repair", "--source", "b", "vm00", "--offset", strconv.Itoa(damagedBlock * block.Size), "--length", strconv.Itoa(block.Size), "--accept-loss"}
	p.RequireRefusal(nodeA, "--overwrite-unreadable", repair...)

	// The injected fault outlasts the write, so the command cannot read its result back.
	p.RunCommand(nodeA, 1, append(repair, "--overwrite-unreadable")...)
	require.Equal(t, expected, readImageBlock(p, nodeA, damagedBlock))
	require.NoError(t, powerloss.SetFault(p.LoadConfig(nodeA), powerloss.Fault{}))
	requireContent(t, p, scenario{state: degradedCrashed})
	p.RequireIdentical("vm00")
}

func TestUnreadableWriteOfFormat1OutlastsFailover(t *testing.T) {
	t.Parallel()
	p := startWithUnreadableBlock(t, firstLateBlock)
	p.StopNodes(syscall.SIGKILL, nodeA)
	p.AwaitDegraded(nodeB)
	requireFailedRead(t, p, nodeB, firstLateBlock)

	require.NoError(t, powerloss.SetFault(p.LoadConfig(nodeA), powerloss.Fault{}))
	p.StartNodes(nodeA)
	requireContent(t, p, scenario{state: degradedCrashed})
	p.RequireIdentical("vm00")
	requireQuarantined(t, p, generateBlocks(firstLateBlock, 1, firstVersion))
}
