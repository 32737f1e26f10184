package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
)

// The backup has the pending exclusion, and so the node's latest checkpoint number and its highest term.
// The volumes' metadata is lost, so only the run directory shows that the node has learned the outcome.
func TestRunDirectoryExposesBackupFromPendingExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		c.createColdVolume()
		c.crash(survivor.Peer())
		require(c.RunUntil(5*time.Second, func() bool { return c.record.Degraded }), "node %s has not excluded its peer", survivor)
		backup := c.Hosts[survivor].Disk.TakeSnapshot()
		c.awaitSoleRole(survivor, 5*time.Second)
		requireNoError(c.writeBlocks(survivor, coldVolume, 0, 1))
		c.crash(survivor)
		c.Hosts[survivor].Disk.Restore(c.removeVolumeState(survivor, backup))
		c.Witness.Wipe()
		c.start(nodeA)
		c.start(nodeB)
		if c.RunUntil(3*membership.WitnessLeaseDuration, c.isInSync) {
			requireNoError(c.readColdBlock(0))
		}
		c.requireRefusal(survivor, "disk was rolled back")
	})
}

// Only the primary's tail exposes the restore of both nodes, and a store without data has replaced that tail's log.
func TestNewLogKeepsEvidenceOfRestore(t *testing.T) {
	runChecked(t, scenarioSeedCount, func(r *checkedRun) {
		r.isIdle = true
		id, peer := r.primary, r.secondary
		r.Witness.SetReachable(peer, false)
		ownBackup, peerBackup := r.takeBackup(id), r.takeBackup(peer)
		r.writeAndFlush(r.drawColdBlock().index)
		r.RunFor(2 * commitTime)
		r.crash(id)
		r.restoreMetadata(id, backup{})
		r.RunFor(1200 * time.Millisecond) // Its lease expires.
		r.start(id)
		r.RunFor(300 * time.Millisecond)
		r.crash(id)
		r.cutPower(peer)
		r.restoreStore(id, ownBackup)
		r.restoreStore(peer, peerBackup)
	})
}
