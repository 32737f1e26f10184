package simulation

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// faultyBlock is the block of coldVolume that these tests damage.
const faultyBlock = 3

// coversFaultyBlock reports that op reads or writes faultyBlock.
func coversFaultyBlock(path string, op *store.Op, kind store.Kind) bool {
	return path == coldPath && op.Kind == kind && op.Offset <= faultyBlock*block.Size && faultyBlock*block.Size < op.Offset+int64(len(op.Data))
}

// failReadsOfFaultyBlock fails those reads even after a write to the block.
func failReadsOfFaultyBlock(disk *world.Disk) {
	disk.OnApply = func(path string, op *store.Op) {
		if coversFaultyBlock(path, op, store.Read) {
			op.Err = unix.EIO
		}
	}
}

func dropWritesToFaultyBlock(disk *world.Disk) {
	disk.RedirectWrite = func(path string, index int64) int64 {
		if path == coldPath && index == faultyBlock {
			return world.DroppedWrite
		}
		return index
	}
}

// hasUnrepairedReport reports that reports name node for faultyBlock, with cause.
func hasUnrepairedReport(reports []divergence.Report, node block.NodeID, cause divergence.Cause) bool {
	return slices.ContainsFunc(reports, func(report divergence.Report) bool {
		isOnNode := report.DamagedNode != nil && *report.DamagedNode == node
		return report.Volume == coldVolume && report.FirstBlock == faultyBlock && report.BlockCount == 1 && report.Cause == cause && isOnNode && !report.Repaired
	})
}

func (c *scenario) writeColdVolume() {
	c.createColdVolume()
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, faultyBlock+2))
	c.RunFor(settleDuration)
}

func (c *scenario) awaitRepairs() {
	c.waitUntil(recoveryTimeout, "repaired", func() bool {
		return c.getStatus(nodeA).UnrepairedDivergences+c.getStatus(nodeB).UnrepairedDivergences == 0
	})
	c.requireIdentical(coldVolume, 0, coldBlockCount)
}

func TestUnsuccessfulRepairStaysUnrepaired(t *testing.T) {
	for name, test := range map[string]struct {
		cause  divergence.Cause
		inject func(disk *world.Disk)
	}{
		"failed write": {divergence.ChecksumMismatch, func(disk *world.Disk) {
			disk.DamageBlock(coldPath, faultyBlock)
			dropWritesToFaultyBlock(disk)
			disk.OnApply = func(path string, op *store.Op) {
				if coversFaultyBlock(path, op, store.Write) {
					op.Err = unix.ENOSPC
				}
			}
		}},
		"dropped write": {divergence.ChecksumMismatch, func(disk *world.Disk) {
			disk.DamageBlock(coldPath, faultyBlock)
			dropWritesToFaultyBlock(disk)
		}},
		"unreadable after the write": {divergence.ReadError, failReadsOfFaultyBlock},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				c.writeColdVolume()
				disk := c.Hosts[faultyNode].Disk
				test.inject(disk)
				for range 3 {
					reports := c.runVerify().Divergences
					require(hasUnrepairedReport(reports, faultyNode, test.cause), "`verify run` reports %+v", reports)
					c.RunFor(2 * time.Second)
					for _, id := range bothNodes {
						reports = c.nodes[id].pair.ListDivergences()
						require(hasUnrepairedReport(reports, faultyNode, test.cause), "node %s has the reports %+v", id, reports)
					}
				}
				require(!slices.ContainsFunc(c.reports, func(report divergence.Report) bool { return report.Repaired }), "a repair was announced: %+v", c.reports)
				disk.OnApply, disk.RedirectWrite = nil, nil
				c.awaitRepairs()
			})
		})
	}
}

func TestTruncationStaysUnrepairedWhileDiskIsFull(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.writeColdVolume()
		disk := c.Hosts[faultyNode].Disk
		disk.TruncateFile(coldPath, (faultyBlock-1)*block.Size)
		dropWritesToFaultyBlock(disk)
		disk.OnApply = func(path string, op *store.Op) {
			if coversFaultyBlock(path, op, store.Write) {
				op.Err = unix.ENOSPC
			}
		}
		for range 3 {
			reports := c.runVerify().Divergences
			require(slices.ContainsFunc(reports, func(report divergence.Report) bool { return !report.Repaired }), "`verify run` reports %+v", reports)
			c.RunFor(2 * time.Second)
			require(c.getStatus(c.secondary).UnrepairedDivergences > 0, "every report is repaired")
		}
		disk.OnApply, disk.RedirectWrite = nil, nil
		c.awaitRepairs()
	})
}

func TestRepeatedRepairKeepsOverwrittenBytesOnce(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.writeColdVolume()
		c.Hosts[faultyNode].Disk.DamageBlock(coldPath, faultyBlock)
		dropWritesToFaultyBlock(c.Hosts[faultyNode].Disk)
		c.runVerify()
		c.RunFor(10 * time.Second)
		usedBytes := c.getStatus(c.primary).Verify.Quarantine.UsedBytes
		require(usedBytes == block.Size, "the quarantine holds %d bytes", usedBytes)
	})
}
