package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// The secondary's backup has the flushed write and its checkpoint. Its run directory is newer than that backup.
func TestLaterBackupOfPeerExposesRestoreOfRebootedNode(t *testing.T) {
	runChecked(t, 8, func(r *checkedRun) {
		r.isIdle = true
		earlierBackup := r.takeBackup(r.primary)
		r.writeAndFlush(r.coldBlocks[0])
		r.RunFor(commitTime)
		r.cutBothPower()
		laterBackup := r.takeBackup(r.secondary)
		r.start(r.secondary)
		r.RunFor(time.Second)
		r.stopAndWait(r.secondary)
		r.restoreStore(r.secondary, laterBackup)
		r.restoreStore(r.primary, earlierBackup)
		r.start(nodeA)
		r.start(nodeB)
		require(!r.runUntilInSync(operatorDelay), "the pair is in sync without the flushed write to block %d", r.coldBlocks[0])
	})
}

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

// No checkpoint follows the backups, so only the log's tail on the node that keeps running exposes them.
func TestRunDirectoryExposesRestoreOfRebootedPeer(t *testing.T) {
	runChecked(t, 24, func(r *checkedRun) {
		r.isIdle = true
		backups := [2]backup{r.takeBackup(nodeA), r.takeBackup(nodeB)}
		b := r.oracle.getBlock(volumeNames[0], r.coldBlocks[0])
		write := &block.Request{Op: block.OpWrite, Offset: b.index * block.Size, Length: block.Size, FUA: r.DrawBool(0.5)}
		requireNoError(r.execute(b.volume, write))
		if !write.FUA {
			requireNoError(r.execute(b.volume, &block.Request{Op: block.OpFlush}))
		}
		r.RunFor(commitTime)
		rebooted := drawElement(r.simulation, bothNodes)
		r.crashBoth()
		r.cutPower(rebooted)
		r.restoreStore(rebooted, backups[rebooted])
		r.removeMetadata(rebooted.Peer())
		r.restoreImage(rebooted.Peer(), volumeNames[0], backups[rebooted.Peer()])
		r.start(nodeA)
		r.start(nodeB)
		require(!r.runUntilInSync(operatorDelay), "the pair is in sync without the write to block %d of %s", b.index, b.volume)
	})
}

// No catalog has the identity of the second node's images, because both are restored to the time before it joined.
func TestImageOfForgottenVolumeIsKeptBeforeItIsOverwritten(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		r := startDegradedAdoption(s)
		r.isIdle = true
		r.start(nodeB)
		r.awaitInSync()
		r.noteRecovery()
		r.writeAndFlush(r.warmBlocks...)
		r.RunFor(time.Second)
		r.cutBothPower()
		r.restoreStore(nodeA, r.backups[nodeA][0])
		r.restoreMetadata(nodeB, r.backups[nodeB][0])
		r.Witness.Wipe()
		r.oracle.noteFault()
		r.requireCorrectOutcome()
	})
}

// One read fails: that of the screen, the examination or the fetch.
func TestUnexplainedBytesOfPeerAreKeptAfterFailedRead(t *testing.T) {
	runChecked(t, 16, func(r *checkedRun) {
		r.isIdle = true
		b, disk := r.drawColdBlock(), r.Hosts[r.secondary].Disk
		r.flipBit(r.secondary, b)
		damaged := slices.Clone(r.oracle.getCopy(r.secondary, b))
		observe, readsUntilError := disk.Observer, 1+r.Random.IntN(3)
		disk.Observer = func(path string, op *store.Op) {
			offset := b.index * block.Size
			if op.Kind == store.Read && path == getImagePath(b.volume) && op.Offset <= offset && offset < op.Offset+int64(len(op.Data)) {
				readsUntilError--
			}
			if readsUntilError == 0 {
				op.Err, disk.Observer = unix.EIO, observe
			}
			observe(path, op)
		}
		r.runVerify()
		r.runVerify()
		require(r.Hosts[r.primary].Disk.ContainsBytes(quarantineDirectory, damaged), "block %d of %s was overwritten and not kept", b.index, b.volume)
	})
}

// In these histories a node returns to a backup after a request that the nodes have not finished together.

// startRequest submits request to the primary, and does not wait for the reply.
func (r *checkedRun) startRequest(volume string, request *block.Request) {
	a := r.nodes[r.primary].attachments[volume]
	a.Executor.Post(func() { r.submit(a, request, func() {}) })
}

// Under inherent limit 3 the exclusion has never happened, so the secondary is listed and has a record of an unfinished write.
func TestWriteInFlightAtUndoneExclusionMayBeTorn(t *testing.T) {
	useBasePath(t)
	runChecked(t, 4, func(r *checkedRun) {
		r.isIdle = true
		r.RunFor(settleTime)
		b := r.drawColdBlock()
		r.writeAndFlush(b.index)
		r.RunFor(commitTime)
		backup := r.takeBackup(r.primary)
		r.Hosts[r.secondary].Disk.Faults = world.DiskFaults{PathSuffix: ".img", WriteDelay: time.Minute}
		r.startRequest(b.volume, &block.Request{Op: block.OpWrite, Offset: b.index * block.Size, Length: block.Size})
		r.RunFor(commitTime)
		r.crash(r.secondary)
		r.awaitSoleServer(r.primary, 5*time.Second)
		r.writeAndFlush(b.index)
		r.RunFor(commitTime)
		r.cutPower(r.primary)
		r.restoreMetadata(r.primary, backup)
		r.Witness.Wipe()
		r.flipBit(r.secondary, b)
		damaged := r.oracle.getCopy(r.secondary, b) // The oracle has seen the write end, and does not know that the restore has undone that.
		b.allowCause(divergence.Unverified, nodeA, nodeB)
		b.copies[r.secondary].damage.isAccepted = true
		r.histories[b.volume].addContent(b.index, damaged, r.Now()).isDamage = true
		r.recoverPair()
		requireNoError(r.readBlock(b))
		r.RunFor(time.Second)
		require(isReported(r.listReports(), b, divergence.Unverified), "block %d of %s is not reported as unverified", b.index, b.volume)
	})
}

// The secondary never learns that the primary has synced the write, so it later copies that like any missed one.
func TestFlushOfSoleNodeProvesNoSyncOfItsPeer(t *testing.T) {
	runChecked(t, 4, func(r *checkedRun) {
		r.isIdle = true
		r.RunFor(settleTime)
		b, backup := r.drawColdBlock(), r.takeBackup(r.primary)
		r.stopWitness()
		r.RunFor(settleTime)
		requireNoError(r.writeBlocks(r.primary, b.volume, b.index, 1))
		r.RunFor(commitTime)
		r.startRequest(b.volume, &block.Request{Op: block.OpFlush})
		r.RunFor(500 * time.Microsecond) // The flush has left, but not the primary's result.
		r.Network.CutFrom(r.primary)
		r.RunFor(30 * time.Millisecond)
		r.crash(r.secondary)
		r.RunFor(time.Second)
		r.crash(r.primary)
		r.restoreStore(r.primary, backup)
		r.heal(r.primary)
		r.start(r.secondary)
		r.awaitSoleServer(r.secondary, 3*membership.WitnessLeaseDuration)
		r.writeAndFlush(r.warmBlocks...)
		r.RunFor(2 * commitTime)
	})
}

// Only a volume's log still shows that its node has served alone. The peer has the record of an earlier write to the same block.
func TestVolumeLogExposesStaleSuperblockOfSoleNode(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		c.createColdVolume()
		c.RunFor(3 * time.Second)
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		c.crash(survivor.Peer())
		backup := c.Hosts[survivor].Disk.TakeSnapshot()
		c.awaitSoleRole(survivor, 5*time.Second)
		requireNoError(c.writeBlocks(survivor, coldVolume, 0, 1))

		c.Hosts[survivor].PowerOff()
		for _, path := range listSuperblockPaths() {
			c.Hosts[survivor].Disk.RestoreFile(backup, path)
		}
		c.Witness.Wipe()
		c.start(nodeA)
		c.start(nodeB)
		if c.RunUntil(3*membership.WitnessLeaseDuration, c.isInSync) {
			requireNoError(c.readColdBlock(0))
		}
		c.requireProblems(survivor.Peer(), "node "+survivor.String()+" has new or restored metadata", "promote --force")

		// The guests accept no loss.
		requireNoError(c.runCommand(survivor, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }))
		c.waitUntil(5*time.Second, "diverged", func() bool { return c.getStatus(survivor.Peer()).Replica == membership.Diverged })
		c.discardLocalWrites(survivor.Peer())
		c.requireRecovery(divergence.ForcedPromotion)
		requireNoError(c.readColdBlock(0))
	})
}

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
	c.RunFor(commitTime + 3*time.Second) // The promotion replaces the lease, so only a published checkpoint remains as evidence.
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
