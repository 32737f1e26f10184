package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/mirror/divergence"
)

// divergeAfterRollback restores the metadata of a sole primary from before its write to block 0 of volume, and promotes its peer.
// The primary, which runs and is diverged, finds the rollback before the promotion if isFoundFirst. It returns the block's content.
func (c *scenario) divergeAfterRollback(volume string, isFoundFirst bool) []byte {
	disk := c.Hosts[c.primary].Disk
	c.isIdle = true
	c.stopAndWait(c.primary)
	backup := disk.TakeSnapshot()
	c.start(c.primary)
	c.awaitSoleServer(c.primary, recoveryTimeout)
	c.awaitPrimaryExport(volume)
	requireNoError(c.writeBlocks(c.primary, volume, 0, 1))
	c.RunFor(writeBackTime + 3*time.Second) // The promotion replaces the lease, so only a published checkpoint remains as evidence.
	c.stopAndWait(c.primary)
	c.cutPower(c.primary)
	expected := bytes.Clone(disk.GetCurrentBlock(getImagePath(volume), 0))
	c.restoreMetadataFiles(c.primary, backup)
	if isFoundFirst {
		c.start(c.primary)
		c.RunFor(5 * time.Second)
		c.requireProblems(c.primary, "rolled back")
		c.stopAndWait(c.primary)
	}
	c.promoteSecondary()
	c.start(c.primary)
	c.awaitDiverged(c.primary)
	return expected
}

func (c *scenario) awaitDiverged(id block.NodeID) {
	c.awaitComparison(id)
	c.RunFor(5 * time.Second)
}

func runRollbackScenarios(t *testing.T, body func(c *scenario, isFoundFirst bool)) {
	for name, isFoundFirst := range map[string]bool{"found before the promotion": true, "found after the promotion": false} {
		t.Run(name, func(t *testing.T) { runScenario(t, func(c *scenario) { body(c, isFoundFirst) }) })
	}
}

func TestPromotionOfDivergedNodeKeepsWritesAfterRollback(t *testing.T) {
	runRollbackScenarios(t, func(c *scenario, isFoundFirst bool) {
		c.createColdVolume()
		c.excludeSecondary()
		expected := c.divergeAfterRollback(coldVolume, isFoundFirst)
		c.stopAndWait(c.secondary, c.primary)
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		c.start(c.secondary)
		c.awaitDiverged(c.secondary)
		c.discardLocalWrites(c.secondary)
		c.awaitInSync()
		actual := c.Hosts[c.primary].Disk.GetCurrentBlock(getImagePath(coldVolume), 0)
		require(bytes.Equal(expected, actual), "the discarded node's block has replaced a flushed write")
	})
}

func TestDivergedNodeReportsWritesAfterRollback(t *testing.T) {
	runRollbackScenarios(t, func(c *scenario, isFoundFirst bool) {
		c.createColdVolume()
		c.excludeSecondary()
		c.divergeAfterRollback(coldVolume, isFoundFirst)
		require(slices.ContainsFunc(c.reports, func(report divergence.Report) bool {
			return report.Volume == coldVolume && report.Cause == divergence.ForcedPromotion && report.Offset == 0
		}), "node %s does not report block 0", c.primary)
	})
}

// Only the lease has the checkpoint that exposes this backup, and the promotion replaces that lease.
func TestDivergedNodeReportsWritesAfterUnnoticedRollback(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.excludeSecondary()
		c.isIdle = true
		c.RunFor(3 * time.Second)
		backup := c.Hosts[c.primary].Disk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		requireNoError(c.executeOn(c.primary, coldVolume, &block.Request{Op: block.OpFlush}))
		c.cutPower(c.primary)
		c.restoreMetadataFiles(c.primary, backup)
		c.promoteSecondary()
		c.start(c.primary)
		c.awaitComparison(c.primary)
		c.requireListedBlocks(c.primary, coldVolume, rangeset.Range{Count: 1})
	})
}

func TestVolumeThatOnlyRolledBackPeerHasIsKept(t *testing.T) {
	runRollbackScenarios(t, func(c *scenario, isFoundFirst bool) {
		c.excludeSecondary()
		c.createVolume(returningName, 16*block.Size)
		expected := c.divergeAfterRollback(returningName, isFoundFirst)
		c.requireImagesOutlastRejoin()
		actual := c.Hosts[c.primary].Disk.GetCurrentBlock(c.findKeptImage(c.primary, returningName), 0)
		require(bytes.Equal(expected, actual), "the kept image lacks a flushed write")
	})
}
