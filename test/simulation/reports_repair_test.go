package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// The repair fails after the comparison of its marked block, and before the checkpoint that would unmark the block.
func TestFailedRepairInMarkedRegionIsComparedAgain(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		c.RunFor(5 * time.Second) // No log lists the write any more.
		c.cutPowerOfBoth()
		c.start(nodeA)
		c.start(nodeB)
		c.awaitInSync()
		requireNoError(c.readColdBlock(0))

		disk := c.Hosts[faultyNode].Disk
		disk.DamageBlock(coldPath, 0)
		disk.OnApply = func(path string, op *store.Op) {
			if path == coldPath && op.Kind == store.Write {
				op.Err, disk.OnApply = unix.ENOSPC, nil
			}
		}
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			_, err := p.RunVerify(t, admin.Scope{Volume: coldVolume}, admin.Operation{})
			return err
		}))
		c.waitUntil(recoveryTimeout, "checked", c.isChecked)
		c.requireRecovery(divergence.ChecksumMismatch, divergence.Unverified)
	})
}

// A resync copies a write that a power loss has undone on one node, and a second power loss precedes the end of that copy.
// A checkpoint in between must not make the intact earlier version look like damage.
func TestCheckpointAwaitsRepairInFlight(t *testing.T) {
	for name, flushes := range map[string]bool{"flush": true, "periodic checkpoint": false} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, id block.NodeID) {
				c.writeColdVolume()
				disk := c.Hosts[id].Disk
				oldContent := slices.Clone(disk.GetCurrentBlock(coldPath, faultyBlock))
				requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
				c.cutPower(id)
				disk.SetBlock(coldPath, faultyBlock, oldContent)

				isRepairing := false
				disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
					if !coversFaultyBlock(path, op, store.Write) {
						return 0
					}
					isRepairing = true
					return 4 * time.Second
				}
				c.start(id)
				c.waitUntil(recoveryTimeout, "repairing", func() bool { return isRepairing })
				c.waitUntil(time.Second, "served", func() bool { return c.nodes[c.primary].attachments[coldVolume] != nil })
				if flushes {
					a := c.nodes[c.primary].attachments[coldVolume]
					a.Executor.Post(func() { c.submit(a, &block.Request{Op: block.OpFlush}, func() {}) })
					c.RunFor(200 * time.Millisecond)
				} else {
					c.RunFor(2500 * time.Millisecond)
				}
				c.cutPowerOfBoth()
				disk.SetBlock(coldPath, faultyBlock, oldContent)
				disk.GetExtraDelay = nil
				c.startBothNodes()
				c.requireRecovery()
				isOfRepair := func(report divergence.Report) bool { return report.Volume == coldVolume }
				require(!slices.ContainsFunc(c.reports, isOfRepair), "false alarm among %+v", c.reports)
			})
		})
	}
}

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

// failWritesToFaultyBlock makes faultyBlock damaged and unwritable on the primary, and lets it serve alone after a failed repair.
func (c *scenario) failWritesToFaultyBlock(writeErr error) {
	c.writeColdVolume()
	disk := c.Hosts[c.primary].Disk
	disk.DamageBlock(coldPath, faultyBlock)
	dropWritesToFaultyBlock(disk)
	disk.OnApply = func(path string, op *store.Op) {
		if coversFaultyBlock(path, op, store.Write) {
			op.Err = writeErr
		}
	}
	requireNoError(c.readColdBlock(faultyBlock))
	c.crash(c.secondary)
	c.awaitSoleServer(c.primary, 5*time.Second)
}

func TestPeerTakesOverFromSoleNodeWithUnwritableSector(t *testing.T) {
	for _, writeErr := range []error{unix.EIO, unix.ENOSPC} {
		t.Run(writeErr.Error(), func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.failWritesToFaultyBlock(writeErr)
				requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock+1, 1))
				c.start(c.secondary)
				c.awaitInSync()
				require(c.getStatus(c.primary).UnrepairedDivergences > 0, "the unwritable block has no unrepaired report")
				requireNoError(c.executeSwitchover(c.primary))
				c.waitUntil(recoveryTimeout, "served by the peer", func() bool {
					return c.getStatus(c.secondary).Serving && c.nodes[c.secondary].attachments[coldVolume] != nil
				})
				c.requireReadable(coldVolume, 0, (faultyBlock+2)*block.Size)
				disk := c.Hosts[c.primary].Disk
				disk.OnApply, disk.RedirectWrite = nil, nil
				c.awaitInSync()
				c.awaitRepairs()
			})
		})
	}
}

func TestUnwritableSectorIsNotServedAfterLossOfReadmittedPeer(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.failWritesToFaultyBlock(unix.EIO)
		goodContent := bytes.Clone(c.Hosts[c.secondary].Disk.GetCurrentBlock(coldPath, faultyBlock))
		term := c.record.Term
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "readmitted", func() bool { return c.record.Term > term })
		c.crash(c.secondary)
		c.RunFor(5 * time.Second)
		require(!c.getStatus(c.primary).Serving || c.readColdBlock(faultyBlock) != nil, "the read of a damaged block has succeeded")
		disk := c.Hosts[c.primary].Disk
		disk.OnApply, disk.RedirectWrite = nil, nil
		c.start(c.secondary)
		c.awaitInSync()
		c.awaitRepairs()
		require(bytes.Equal(disk.GetCurrentBlock(coldPath, faultyBlock), goodContent), "the block lacks the peer's content")
	})
}
