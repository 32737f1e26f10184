package simulation

import (
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/test/simulation/world"
)

// serveAloneAfterBackup returns a backup of survivor from just before it has excluded its peer and written alone.
// No checkpoint lies between the two, so only a flush that the peer has seen exposes the backup to it.
func (c *scenario) serveAloneAfterBackup(survivor block.NodeID) world.DiskSnapshot {
	c.isIdle = true
	c.RunFor(3 * time.Second)
	backup := c.Hosts[survivor].Disk.TakeSnapshot()
	requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
	requireNoError(c.execute(volumeNames[0], &block.Request{Op: block.OpFlush}))
	c.RunFor(20 * time.Millisecond)
	c.crash(survivor.Peer())
	c.awaitSoleServer(survivor, 5*time.Second)
	requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, areaBlocks))
	return backup
}

// runBrieflyOn starts the daemon of id on content, and kills it.
func (c *scenario) runBrieflyOn(id block.NodeID, content world.DiskSnapshot) {
	c.Hosts[id].Disk.Restore(content)
	c.start(id)
	c.RunFor(2 * time.Second)
	c.crash(id)
}

// removeVolumeState returns backup without the volumes' state files, so that their logs expose nothing. It overwrites the disk of id.
func (c *scenario) removeVolumeState(id block.NodeID, backup world.DiskSnapshot) world.DiskSnapshot {
	c.Hosts[id].Disk.Restore(backup)
	for _, path := range c.listMetadataPaths(id) {
		if strings.Contains(path, ".checkpoint") {
			c.Hosts[id].Disk.ZeroFile(path)
		}
	}
	return c.Hosts[id].Disk.TakeSnapshot()
}

// requireRefusalOfBackup starts both nodes, survivor on backup. The pair must wait until survivor has current again.
func (c *scenario) requireRefusalOfBackup(survivor block.NodeID, backup, current world.DiskSnapshot) {
	c.Hosts[survivor].Disk.Restore(backup)
	c.start(nodeA)
	c.start(nodeB)
	c.requireRefusal(survivor, "must learn from the witness whether it has served alone")
	require(c.Witness.GetSnapshot().Record.Term == 0, "the pair has confirmed the record from before the exclusion")

	c.Hosts[survivor].PowerOff()
	c.Hosts[survivor].Disk.Restore(current)
	c.requireRecovery()
}

func TestSyncedPositionExposesForgottenExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		backup := c.serveAloneAfterBackup(survivor)
		c.Hosts[survivor].PowerOff()
		c.Witness.Wipe()
		c.requireRefusalOfBackup(survivor, backup, c.Hosts[survivor].Disk.TakeSnapshot())
	})
}

func TestLostVolumeStateDoesNotHideExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		backup := c.serveAloneAfterBackup(survivor)
		c.Hosts[survivor].PowerOff()
		current := c.Hosts[survivor].Disk.TakeSnapshot()
		c.Witness.Wipe()
		c.requireRefusalOfBackup(survivor, c.removeVolumeState(survivor, backup), current)
	})
}

// The run directory's highest term is that of the first restore, so it does not rule out an exclusion.
func TestSecondRestoreWithinBootDoesNotHideExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		c.RunFor(3 * time.Second)
		earlierBackup := c.Hosts[survivor].Disk.TakeSnapshot()
		c.RunFor(6 * time.Second)
		backup := c.serveAloneAfterBackup(survivor)
		c.Hosts[survivor].PowerOff()
		current := c.Hosts[survivor].Disk.TakeSnapshot()
		c.Witness.Wipe()
		c.runBrieflyOn(survivor, backup)
		c.requireRefusalOfBackup(survivor, c.removeVolumeState(survivor, earlierBackup), current)
	})
}

// The peer has lost power, so only the run directory remembers the exclusion.
func TestStartWithoutDataDoesNotHideExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		c.isIdle = true
		c.RunFor(3 * time.Second)
		backup := c.Hosts[survivor].Disk.TakeSnapshot()
		c.Hosts[survivor.Peer()].PowerOff()
		c.awaitSoleServer(survivor, 5*time.Second)
		requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, areaBlocks))
		c.crash(survivor)
		current := c.Hosts[survivor].Disk.TakeSnapshot()
		c.Witness.Wipe()
		c.runBrieflyOn(survivor, world.DiskSnapshot{})
		c.requireRefusalOfBackup(survivor, c.removeVolumeState(survivor, backup), current)
	})
}

func TestAcceptingLossLeavesUnreadableCopy(t *testing.T) {
	runForEachLoss(t, func(c *scenario, loser block.NodeID) {
		err := c.runCommand(c.record.Primary, func(t *task.Task, p *pair.Pair) error {
			_, err := p.Repair(t, admin.RepairSpec{Scope: admin.Scope{Volume: coldVolume}, Source: loser, AcceptsLoss: true}, admin.Operation{})
			return err
		})
		requireErrorText(err, "node "+loser.Peer().String()+" cannot read block 3", "--overwrite-unreadable")
		c.requireLostWriteIsCopied(loser.Peer())
	})
}

func (c *scenario) requireUnsafeFailover() {
	for _, id := range bothNodes {
		status := c.getStatus(id)
		require(status.State == admin.InSync && status.WouldTakeOver && !status.CanFailOver, "node %s has the status %+v", id, status)
	}
}

func (c *scenario) awaitSafeFailover() {
	c.waitUntil(recoveryTimeout, "able to fail over", func() bool { return c.getStatus(nodeA).CanFailOver && c.getStatus(nodeB).CanFailOver })
}

func TestFailoverIsUnsafeWhileSecondaryIsUnchecked(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createSpreadVolume()
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.delayDisk(c.secondary, 40*time.Millisecond)
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "partly checked", func() bool { return c.getCheckedBytes(c.primary, c.secondary) >= 6<<30 })
		c.requireUnsafeFailover()
		c.awaitSafeFailover()
	})
}

func TestFailoverIsUnsafeWhileSecondaryLacksDeferredWrite(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		c.RunFor(commitTime)
		failReadsOfFaultyBlock(c.Hosts[c.primary].Disk)
		c.start(c.secondary)
		c.RunFor(30 * time.Second)
		c.requireUnsafeFailover()
		for _, id := range bothNodes {
			status := c.getStatus(id)
			require(status.DeferredVolumeCount == 1 && containsPhrase(status.Warnings, "block 3 of volume "+coldVolume), "node %s has the status %+v", id, status)
		}
		c.Hosts[c.primary].Disk.OnApply = nil
		c.awaitSafeFailover()
		c.requireIdentical(coldVolume, faultyBlock, 1)
	})
}

// failBothNodesAfterFlush cuts the secondary's power and crashes the primary as soon as a flush has ended.
func (r *checkedRun) failBothNodesAfterFlush() {
	r.isIdle = true
	b := r.drawColdBlock()
	r.writeAndFlush(b.index)
	r.RunFor(commitTime)
	requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
	requireNoError(r.execute(b.volume, &block.Request{Op: block.OpFlush}))
	r.cutPower(r.secondary)
	r.crash(r.primary)
}

func TestPromotionAfterDamagedLogAndWitnessRestartLosesNoWrite(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.failBothNodesAfterFlush()
		r.Witness.Restore(r.Witness.GetSnapshot())
		r.damageFiles(r.secondary, missingFile, logPath)
	})
}

func (c *scenario) removeCatalogFiles(id block.NodeID) {
	for _, suffix := range []string{"", mirrorSuffix} {
		c.Hosts[id].Disk.RemoveFile(metadataDirectory + "catalog" + suffix)
	}
}

func TestPairServesAfterOutageWithWitnessAndLossOfOneCatalog(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.writeColdVolume()
		c.cutPowerOfBoth()
		c.Witness.Restore(c.Witness.GetSnapshot())
		c.removeCatalogFiles(faultyNode)
		c.startBothAndAwaitSync()
		requireNoError(c.readColdBlock(faultyBlock))
		c.requireRecovery()
	})
}

// Only the volume's own metadata shows that the secondary has served alone.
func TestLostCatalogDoesNotHideForgottenExclusion(t *testing.T) {
	for name, removesState := range map[string]bool{"intact state files": false, "lost state files": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeColdVolume()
				c.cutPower(c.primary)
				disk := c.Hosts[c.secondary].Disk
				backup, witnessBackup := disk.TakeSnapshot(), c.Witness.GetSnapshot()
				c.awaitSoleServer(c.secondary, recoveryTimeout)
				requireNoError(c.writeBlocks(c.secondary, coldVolume, 0, 1))
				c.RunFor(commitTime)
				c.cutPower(c.secondary)
				c.Witness.Restore(witnessBackup)
				for _, path := range disk.ListPaths() {
					if strings.Contains(path, "superblock") {
						disk.RestoreFile(backup, path)
					} else if removesState && strings.Contains(path, ".checkpoint") {
						disk.RemoveFile(path)
					}
				}
				c.removeCatalogFiles(c.secondary)
				c.start(nodeA)
				c.start(nodeB)
				require(!c.RunUntil(40*time.Second, func() bool { return c.getStatus(nodeA).Serving || c.getStatus(nodeB).Serving }), "a node serves without an operator")
				c.requireProblems(c.secondary, "must learn from the witness")
			})
		})
	}
}
