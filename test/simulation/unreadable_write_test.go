package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/mirror/divergence"
)

// In each test here, a listed node's disk loses an acknowledged write to faultyBlock, and its peer holds that write but cannot read it.
// Every successful read is checked against the guests' history.

// loseWriteBesideReadError returns once the pair is in sync without a verdict on the block. The holder loses power too if isOutage is set.
func (c *scenario) loseWriteBesideReadError(loser block.NodeID, isOutage bool) {
	c.createColdVolume()
	requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
	c.RunFor(settleDuration)
	holder, disk := loser.Peer(), c.Hosts[loser].Disk
	oldContent := disk.GetCurrentBlock(coldPath, faultyBlock)
	c.Witness.SetDown(true)
	c.RunFor(300 * time.Millisecond)
	requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
	newContent := disk.GetCurrentBlock(coldPath, faultyBlock)
	c.RunFor(commitTime)
	c.Hosts[loser].PowerOff()
	disk.SetBlock(coldPath, faultyBlock, oldContent)
	if isOutage {
		c.Hosts[holder].PowerOff()
		c.Hosts[holder].Disk.SetBlock(coldPath, faultyBlock, newContent)
		c.start(holder)
	}
	failReadsOfFaultyBlock(c.Hosts[holder].Disk)
	c.start(loser)
	c.RunFor(2 * time.Second)
	c.Witness.SetDown(false)
	c.RunFor(15 * time.Second)
	require(!c.record.Degraded && c.getStatus(c.record.Primary).Serving, "the pair does not serve with the record %+v", c.record)
	require(c.readColdBlock(faultyBlock) != nil, "block %d was served without a readable copy of its last write", faultyBlock)
}

func runForEachLoss(t *testing.T, script func(c *scenario, loser block.NodeID)) {
	for name, isOutage := range map[string]bool{"one node without power": false, "both nodes without power": true} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, loser block.NodeID) {
				c.loseWriteBesideReadError(loser, isOutage)
				script(c, loser)
			})
		})
	}
}

func (c *scenario) requireLostWriteIsCopied(holder block.NodeID) {
	c.Hosts[holder].Disk.OnApply = nil
	c.endFaults()
	requireNoError(c.readColdBlock(faultyBlock))
	c.requireIdentical(coldVolume, faultyBlock, 1)
}

func TestWriteSurvivesReadErrorOfItsOnlyCopy(t *testing.T) {
	runForEachLoss(t, func(c *scenario, loser block.NodeID) {
		c.requireLostWriteIsCopied(loser.Peer())
		c.requireCauses(divergence.ReadError, divergence.ChecksumMismatch)
	})
}

func TestSurvivorDoesNotServeBlockWhoseWriteItLost(t *testing.T) {
	runForEachLoss(t, func(c *scenario, loser block.NodeID) {
		c.crash(loser.Peer())
		c.awaitSoleRole(loser, recoveryTimeout)
		require(c.readColdBlock(faultyBlock) != nil, "node %s has served block %d without its last write", loser, faultyBlock)
		c.requireLostWriteIsCopied(loser.Peer())
	})
}

func TestBlockWhoseOnlyCopyIsUnreadableIsResolved(t *testing.T) {
	for name, resolve := range map[string]func(c *scenario, holder block.NodeID){
		"readable again": func(c *scenario, holder block.NodeID) { c.Hosts[holder].Disk.OnApply = nil },
		"loss accepted": func(c *scenario, holder block.NodeID) {
			c.Hosts[holder].Disk.OnApply = nil
			c.Hosts[holder].Disk.MarkUnreadable(coldPath, faultyBlock) // The repair's write ends that error.
			c.acceptLoss()
			c.repair(admin.RepairSpec{Scope: admin.Scope{Volume: coldVolume}, Source: holder.Peer(), AcceptsLoss: true, OverwritesUnreadable: true})
		},
		"written again": func(c *scenario, _ block.NodeID) {
			requireNoError(c.writeBlocks(c.record.Primary, coldVolume, faultyBlock, 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, loser block.NodeID) {
				c.loseWriteBesideReadError(loser, false)
				require(hasUnrepairedReport(c.reports, loser.Peer(), divergence.ReadError), "the reports are %+v", c.reports)
				resolve(c, loser.Peer())
				requireNoError(c.readColdBlock(faultyBlock))
				c.requireIdentical(coldVolume, faultyBlock, 1)
			})
		})
	}
}
