package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// These tests replay payloads that may come from a restored log.

// restoreLogUnderLaterWrite leaves the primary without power, and with the log of a backup that has the payload logged.
// Its image has the content later, which it has acknowledged alone.
func (c *scenario) restoreLogUnderLaterWrite() (logged, later []byte) {
	logged = c.logColdBlock(0)
	disk := c.Hosts[c.primary].Disk
	c.crash(c.secondary)
	backup := disk.TakeSnapshot()
	c.awaitSoleServer(c.primary, 5*time.Second)
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
	later = disk.GetDurableBlock(coldPath, 0)
	c.cutPower(c.primary)
	c.restoreMetadataFiles(c.primary, backup)
	return logged, later
}

// completeImages runs `volume complete` on the stopped node id.
func (c *scenario) completeImages(id block.NodeID, isForced bool) error {
	c.nodes[id] = c.newNode(c.Hosts[id])
	defer c.nodes[id].exit()
	return c.runCommand(id, func(t *task.Task, p *pair.Pair) error {
		_, err := p.CompleteImages(t, isForced)
		return err
	})
}

func (c *scenario) requireInQuarantine(id block.NodeID, content []byte) {
	isKept := c.Hosts[id].Disk.ContainsBytes(quarantineDirectory, content)
	require(isKept, "%s is not in the quarantine of node %s", describeContent(content), id)
}

func TestCompletionRefusesLogThatWitnessExposes(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		_, later := c.restoreLogUnderLaterWrite()
		for _, isForced := range []bool{false, true} {
			requireErrorText(c.completeImages(c.primary, isForced), "lost or old")
			c.requireInImage(c.primary, 0, later)
		}
	})
}

func TestCompletionFromRestoredLogKeepsLaterWrite(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		logged, later := c.restoreLogUnderLaterWrite()
		drawElement(c.simulation, []func(){c.Witness.Wipe, func() { c.Witness.SetDown(true) }})()
		requireErrorText(c.completeImages(c.primary, false), "--force")
		c.requireInImage(c.primary, 0, later)
		requireNoError(c.completeImages(c.primary, true))
		c.requireInImage(c.primary, 0, logged)
		c.requireInQuarantine(c.primary, later)
	})
}

// The witness learns of an in-sync pair's progress only once a second, so its record proves no log.
func TestCompletionRefusesRecentBackupOfPairInSync(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		id := drawElement(c.simulation, bothNodes)
		c.logColdBlock(0)
		backup := c.Hosts[id].Disk.TakeSnapshot()
		later := c.logColdBlock(0)
		c.RunFor(100 * time.Millisecond)
		c.cutPowerOfBoth()
		c.restoreMetadataFiles(id, backup)
		requireErrorText(c.completeImages(id, false), "start")
		c.requireInImage(id, 0, later)
	})
}

// Only the witness could tell that the peer has served alone since, so the command succeeds only on the operator's word.
func TestReplayAfterCrashNeedsNoWitness(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		logged := c.logColdBlock(0)
		c.crash(nodeA)
		c.crash(nodeB)
		c.Witness.SetDown(true)
		for _, id := range bothNodes {
			requireErrorText(c.completeImages(id, false), "have this node's logged writes", "--force")
			c.requireInImage(id, 0, logged)
			requireNoError(c.completeImages(id, true))
		}
	})
}

func TestCompletionOfRebootedSoleNodeNeedsOnlyWitness(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		disk := c.Hosts[c.primary].Disk
		disk.Faults = world.DiskFaults{PathSuffix: coldPath, WriteErrorRate: 1}
		logged := c.logColdBlock(0)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.cutPower(c.primary)
		disk.Faults = world.DiskFaults{}
		requireNoError(c.completeImages(c.primary, false))
		c.requireInImage(c.primary, 0, logged)
	})
}

// Nothing exposes this restore, so the replay is right for a power loss at the time of the backup.
func TestReplayAfterUnnoticedRestoreKeepsLaterWrite(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		_, later := c.restoreLogUnderLaterWrite()
		c.Witness.Wipe()
		c.mayRepeatTerms = true
		c.start(nodeA)
		c.start(nodeB)
		c.awaitInSync()
		c.requireInQuarantine(c.primary, later)
	})
}

func TestPromotionAfterUnnoticedRestoreKeepsLaterWrite(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		_, later := c.restoreLogUnderLaterWrite()
		c.Witness.Wipe()
		c.mayRepeatTerms = true
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		c.requireInQuarantine(c.primary, later)
	})
}

// The write is flushed, but neither node has closed its record, so no position exposes the restore. Only the payload
// beside the replaced image has it.
func TestPayloadBesideReplacedImageOutlastsRestoreOfPeer(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		c.isIdle = true
		c.RunFor(time.Second)
		restored := drawElement(c.simulation, bothNodes)
		backup := c.Hosts[restored].Disk.TakeSnapshot()
		logged := c.logColdBlock(3)
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
		c.cutPowerOfBoth()
		c.Hosts[restored].Disk.Restore(backup)
		c.Hosts[restored.Peer()].Disk.TruncateFile(coldPath, block.Size)
		c.start(nodeA)
		c.start(nodeB)
		c.awaitInSync()
		c.requireReadable(coldVolume, 0, 32*block.Size)
		c.RunFor(time.Second)
		c.requireInImage(nodeA, 3, logged)
		c.requireInImage(nodeB, 3, logged)
	})
}

// The backup has the write's record, so the peer's position does not expose it. Only the peer's close entry shows that
// the previous content is old.
func TestCloseEntryBesideReplacedImageOutlastsRestoreOfPeer(t *testing.T) {
	useBasePath(t)
	runPayloadScenario(t, func(c *scenario) {
		c.isIdle = true
		c.RunFor(time.Second)
		restored := drawElement(c.simulation, bothNodes)
		disk := c.Hosts[restored].Disk
		var backup world.DiskSnapshot
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			if path == coldPath && op.Kind == store.Write {
				backup, disk.GetExtraDelay = disk.TakeSnapshot(), nil
			}
			return 0
		}
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpWrite, Offset: 3 * block.Size, Length: block.Size, FUA: true}))
		c.cutPowerOfBoth()
		disk.Restore(backup)
		c.Hosts[restored.Peer()].Disk.TruncateFile(coldPath, block.Size)
		c.start(nodeA)
		c.start(nodeB)
		c.awaitInSync()
		err := c.execute(coldVolume, &block.Request{Op: block.OpRead, Offset: 3 * block.Size, Length: block.Size})
		require(err != nil, "the block was served although no copy has its last write")
	})
}

// Table B must not take a replaced image for a torn copy, even after a promotion.
func TestReplacedImageIsNoTornCopy(t *testing.T) {
	useBasePath(t)
	runPayloadScenario(t, func(c *scenario) {
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, coldVolume, 3, 1))
		c.cutPowerOfBoth()
		c.Hosts[c.secondary].Disk.TruncateFile(coldPath, block.Size)
		c.start(c.secondary)
		if c.DrawBool(0.5) {
			c.RunFor(time.Second)
			c.forcePromotion(c.secondary)
		} else {
			c.Hosts[c.primary].Disk.Wipe()
			c.start(c.primary)
			c.awaitInSync()
		}
		err := c.execute(coldVolume, &block.Request{Op: block.OpRead, Offset: 3 * block.Size, Length: block.Size})
		require(err != nil, "the block was served from a replaced image")
	})
}

// With log_directory, the log stays the same while an earlier copy of the data directory is mounted by mistake.
func TestStartOnOldDataDirectoryKeepsSeparateLog(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		disk := c.Hosts[c.primary].Disk
		mountDataDirectory := func(snapshot world.DiskSnapshot) {
			for _, path := range disk.ListPaths() {
				if path != logPath && path != getTwinPath(logPath) {
					disk.RestoreFile(snapshot, path)
				}
			}
			c.start(c.primary)
		}
		c.excludeSecondary()
		old := disk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 32))
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
		c.RunFor(5 * time.Second)
		c.cutPower(c.primary)
		current := disk.TakeSnapshot()
		for range 2 {
			mountDataDirectory(old)
			c.requireRefusal(c.primary, "rolled back")
			c.stopAndWait(c.primary)
			c.cutPower(c.primary)
		}
		mountDataDirectory(current)
		c.awaitSoleRole(c.primary, recoveryTimeout)
		c.requireReadable(coldVolume, 0, 32*block.Size)
	})
}
