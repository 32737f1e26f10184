package upgrade

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/daemon/config"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/pairtest"
)

// startWithUndecidedBlock upgrades a pair whose copies of collidingBlock have one legacy checksum. It returns the copies, indexed by node.
func startWithUndecidedBlock(t *testing.T, configure ...func(*config.Node)) (p *pairtest.Pair, copies [2][]byte) {
	t.Parallel()
	p = restoreArchive(t, "testdata/format-3/in-sync.tar.gz", nil, configure...)
	copies[nodeB] = generateBlocks(collidingBlock, 1, firstVersion)
	copies[nodeA] = buildCollision(t, copies[nodeB])
	p.WriteImage(p.GetImagePath(nodeA, "vm00"), collidingBlock*block.Size, copies[nodeA])
	p.StartWitness()
	p.StartNodes(pairtest.Nodes...)
	awaitCheckedImages(p, p.AwaitInSync())
	requireUndecidedCopies(t, p, copies)
	return p, copies
}

func requireUndecidedCopies(t *testing.T, p *pairtest.Pair, copies [2][]byte) {
	p.RunScan(p.AwaitInSync(), 1, "verify", "run")
	report := findReport(t, p, collidingBlock)
	require.True(t, report.Cause == divergence.Undecided && !report.Repaired, "%+v", report)
	for _, node := range pairtest.Nodes {
		require.Equal(t, copies[node], p.ReadImage(p.GetImagePath(node, "vm00"), collidingBlock*block.Size, block.Size))
	}
}

func TestUndecidedBlockOutlastsOutageInMarkedRegion(t *testing.T) {
	p, copies := startWithUndecidedBlock(t)
	p.WriteVolume(p.AwaitInSync(), "vm00", (collidingBlock+1)*block.Size, pairtest.GenerateData(1, block.Size))
	p.KillNodes(pairtest.Nodes...)
	p.LosePower(1, pairtest.Nodes...)
	p.StartNodes(pairtest.Nodes...)
	requireUndecidedCopies(t, p, copies)
}

func TestPartialWriteToUndecidedBlockFailsUntilWholeWrite(t *testing.T) {
	p, copies := startWithUndecidedBlock(t)
	disk := p.OpenDisk(p.AwaitInSync(), "vm00")
	require.Error(t, disk.Write(t.Context(), collidingBlock*block.Size, pairtest.GenerateData(1, block.SectorSize)))
	requireUndecidedCopies(t, p, copies)
	require.NoError(t, disk.Write(t.Context(), collidingBlock*block.Size, pairtest.GenerateData(2, block.Size)))
	require.NoError(t, disk.Write(t.Context(), collidingBlock*block.Size, pairtest.GenerateData(3, block.SectorSize)))
}

func TestPartialWriteOfSoleNodeToUndecidedBlockFails(t *testing.T) {
	p, copies := startWithUndecidedBlock(t)
	primary := p.AwaitInSync()
	p.StopNodes(syscall.SIGTERM, primary.Peer())
	p.AwaitDegraded(primary)
	disk := p.OpenDisk(primary, "vm00")
	require.Error(t, disk.Write(t.Context(), collidingBlock*block.Size, pairtest.GenerateData(1, block.SectorSize)))
	p.StartNodes(primary.Peer())
	requireUndecidedCopies(t, p, copies)
}
