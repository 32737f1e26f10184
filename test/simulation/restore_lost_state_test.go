package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// In these tests a node's state is replaced by an earlier one, and little else remembers the later one.

// restoreMetadataFiles returns the metadata of the stopped node id to the state of snapshot, in place. The images stay.
func (c *scenario) restoreMetadataFiles(id block.NodeID, snapshot world.DiskSnapshot) {
	for _, path := range c.listMetadataPaths(id) {
		c.Hosts[id].Disk.RestoreFile(snapshot, path)
	}
}

// takeIdleSnapshot writes, and returns a snapshot that has the checkpoint of that write.
func (c *scenario) takeIdleSnapshot(id block.NodeID) world.DiskSnapshot {
	c.isIdle = true
	requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, areaBlocks))
	c.RunFor(3 * time.Second)
	return c.Hosts[id].Disk.TakeSnapshot()
}

// Only the image of the sole node still shows that it has served alone.
func TestSoleNodeKeepsWritesAfterLossOfMetadataAndWitness(t *testing.T) {
	for name, test := range map[string]struct {
		isRebooted, isIdleBackup, isRemoved, isCopied bool
		idleDuration                                  time.Duration
	}{
		"same boot":               {isIdleBackup: true},
		"exposed by the peer":     {isRebooted: true},
		"idle after the backup":   {isRebooted: true, isIdleBackup: true, idleDuration: 6 * time.Second},
		"exposed as a copy":       {isRebooted: true, isIdleBackup: true, isCopied: true},
		"superblocks are removed": {isRebooted: true, isRemoved: true},
	} {
		t.Run(name, func(t *testing.T) {
			runSmallScenario(t, func(c *scenario) {
				survivor := drawElement(c.simulation, bothNodes)
				disk := c.Hosts[survivor].Disk
				backup := disk.TakeSnapshot()
				if idleBackup := c.takeIdleSnapshot(survivor); test.isIdleBackup {
					backup = idleBackup
				}
				c.RunFor(test.idleDuration)
				witnessBackup := c.Witness.GetSnapshot()
				c.isolate(survivor.Peer())
				c.awaitSoleServer(survivor, 5*time.Second)
				c.isIdle = true
				requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, areaBlocks))
				for _, name := range volumeNames { // Only the group log, which is about to be lost, holds an unflushed write.
					requireNoError(c.executeOn(survivor, name, &block.Request{Op: block.OpFlush}))
				}
				c.isIdle = false

				if c.crash(survivor); test.isRebooted {
					c.Hosts[survivor].PowerOff()
				}
				for _, path := range listSuperblockPaths() {
					if test.isRemoved || test.isCopied {
						disk.RemoveFile(path)
					}
				}
				if !test.isRemoved {
					disk.RestoreFile(backup, superblockPath)
					disk.RestoreFile(backup, superblockPath+mirrorSuffix)
					c.restoreMetadataFiles(survivor, backup)
				}
				if c.Witness.Restore(witnessBackup); c.DrawBool(0.5) {
					c.Witness.Wipe()
				}
				c.heal(survivor)
				c.start(survivor)
				require(!c.RunUntil(3*membership.WitnessLeaseDuration, func() bool { return c.getStatus(nodeA).Serving || c.getStatus(nodeB).Serving }), "the pair has formed from the excluded node")
				c.requireProblems(survivor.Peer(), "node "+survivor.String()+" has new or restored metadata", "promote --force")

				// The guests accept no loss.
				requireNoError(c.runCommand(survivor, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }))
				c.waitUntil(5*time.Second, "diverged", func() bool { return c.getStatus(survivor.Peer()).Replica == membership.Diverged })
				c.isIdle = true // A flush would expect the lost blocks on both disks.
				c.discardLocalWrites(survivor.Peer())
				c.awaitInSync()
				c.releaseLostBlocks() // The restored checksums do not know the writes.
				c.isIdle = false
				c.requireRecovery(divergence.ForcedPromotion, divergence.ChecksumMismatch, divergence.Unverified, divergence.NoGoodCopy, divergence.AcceptedLoss)
			})
		})
	}
}

func listSuperblockPaths() []string { return []string{superblockPath, superblockPath + mirrorSuffix} }

// The run directory shows that the lost state had no later term.
func TestDiskRestoredWithinBootCatchesUpAfterWitnessRestart(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		backup := c.Hosts[faultyNode].Disk.TakeSnapshot()
		c.takeIdleSnapshot(faultyNode)
		c.stopWitness()
		c.crash(faultyNode)
		c.Hosts[faultyNode].Disk.Restore(backup)
		c.Witness.Restart()
		c.requireRecovery(divergence.ChecksumMismatch)
	})
}

// The node has written nothing between the backup and the last renewal of its lease.
func TestRenewalExposesBackupOfIdleSoleNode(t *testing.T) {
	for name, awaitRenewal := range map[string]func(c *scenario, id block.NodeID){
		"periodic": func(c *scenario, _ block.NodeID) { c.RunFor(1300 * time.Millisecond) },
		"first of a process": func(c *scenario, id block.NodeID) {
			c.crashAndRestart(id)
			c.awaitSoleServer(id, time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDegraded(t, func(c *scenario, survivor block.NodeID) {
				c.isIdle = true
				c.RunFor(5 * time.Second)
				backup := c.Hosts[survivor].Disk.TakeSnapshot()
				awaitRenewal(c, survivor)
				requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, areaBlocks))
				c.Hosts[survivor].PowerOff()
				c.Hosts[survivor].Disk.Restore(backup)
				c.start(survivor)
				c.requireRefusal(survivor, "disk was rolled back")
			})
		})
	}
}

// restoreAsCopy reboots id with new files that have the content of snapshot.
func (c *scenario) restoreAsCopy(id block.NodeID, snapshot world.DiskSnapshot) {
	c.Hosts[id].PowerOff()
	disk := c.Hosts[id].Disk
	disk.Restore(snapshot)
	for _, path := range listSuperblockPaths() {
		disk.RemoveFile(path)
		disk.RestoreFile(snapshot, path)
	}
	c.start(id)
}

// The witness has heard of nothing since the copy was made.
func TestCopiedFilesOfSoleNodeAreRefused(t *testing.T) {
	runDegraded(t, func(c *scenario, survivor block.NodeID) {
		c.stopWitness()
		backup := c.Hosts[survivor].Disk.TakeSnapshot()
		requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, areaBlocks))
		c.restoreAsCopy(survivor, backup)
		c.Witness.SetDown(false)
		c.requireRefusal(survivor, "rolled back or copied")
	})
}

func TestCopiedFilesOfBothNodesAndWitnessAreRefused(t *testing.T) {
	runScenario(t, func(c *scenario) {
		backups, witnessBackup := [2]world.DiskSnapshot{c.Hosts[nodeA].Disk.TakeSnapshot(), c.Hosts[nodeB].Disk.TakeSnapshot()}, c.Witness.GetSnapshot()
		c.takeIdleSnapshot(nodeA)
		c.restoreAsCopy(nodeA, backups[nodeA])
		c.restoreAsCopy(nodeB, backups[nodeB])
		c.Witness.Restore(witnessBackup)
		c.requireRefusal(c.primary, "rolled back or copied")
	})
}

// An operator moves the data directory while the daemon is stopped.
func TestFilesCopiedWithinBootStayCurrent(t *testing.T) {
	runDegraded(t, func(c *scenario, survivor block.NodeID) {
		c.stopAndWait(survivor)
		disk := c.Hosts[survivor].Disk
		snapshot := disk.TakeSnapshot()
		for _, path := range listSuperblockPaths() {
			disk.RemoveFile(path)
			disk.RestoreFile(snapshot, path)
		}
		c.start(survivor)
		c.awaitSoleServer(survivor, 2*time.Second)
		c.Hosts[survivor].PowerOff()
		c.requireRecovery(divergence.Unverified)
	})
}

// The secondary never reaches the witness, so the primary must publish and check the checkpoints of both.
func TestBothNodesRestoredToOneMomentAreRefused(t *testing.T) {
	for name, endService := range map[string]func(c *scenario){
		"published":  func(c *scenario) { c.RunFor(4 * time.Second) },
		"clean stop": func(c *scenario) { c.stopAndWait(c.primary) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.Witness.SetReachable(c.secondary, false)
				c.takeIdleSnapshot(nodeA)
				backups := [2]world.DiskSnapshot{c.Hosts[nodeA].Disk.TakeSnapshot(), c.Hosts[nodeB].Disk.TakeSnapshot()}
				requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, areaBlocks))
				endService(c)
				for _, id := range bothNodes {
					c.Hosts[id].PowerOff()
					c.Hosts[id].Disk.Restore(backups[id])
				}
				c.start(nodeA)
				c.start(nodeB)
				c.requireRefusal(c.secondary, "disk was rolled back")
			})
		})
	}
}

// Here every backup predates a checkpoint, so something exposes it.
func TestRandomLossOfStoreAndWitness(t *testing.T) {
	forEachSeed(t, 40, func(s *simulation) {
		const checkpointDelay = 6 * time.Second
		r := startCheckedRun(s, volumeNames[:s.Random.IntN(len(volumeNames)+1)]...)
		r.RunFor(checkpointDelay)
		r.backUpWitness(nodeA)
		r.takeBackup(nodeA)
		r.takeBackup(nodeB)
		r.RunFor(checkpointDelay)
		wipe := func(block.NodeID) { r.Witness.Wipe() }
		steps := r.drawSteps([]fault{wipe, r.restoreWitness, r.backUpWitness, r.switchOver, r.cutPower, r.crash, r.isolate, r.restart, r.restart, r.healAll, r.restartAll})
		steps[3+s.Random.IntN(10)] = r.replaceRandomStore
		r.runSteps(steps)
	})
}

// Each node loses both copies of one file, or all its metadata.
func TestRandomLossOfMetadataOnBothNodes(t *testing.T) {
	forEachSeed(t, 40, func(s *simulation) {
		r := startCheckedRun(s, volumeNames[:s.Random.IntN(len(volumeNames)+1)]...)
		r.runRandomDelay()
		r.startBurst()
		first := drawElement(s, bothNodes)
		for _, id := range []block.NodeID{first, first.Peer()} {
			r.inject(r.endProcess, id)
			r.runRandomDelay()
		}
		for _, id := range bothNodes {
			paths := r.listMetadataPaths(id)
			path := drawElement(s, slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !slices.Contains(paths, getTwinPath(path)) }))
			if s.DrawBool(0.3) {
				r.inject(r.removeMetadata, id)
			} else {
				r.damageFiles(id, drawElement(s, []fileDamage{truncatedFile, zeroedFile, missingFile}), path, getTwinPath(path))
			}
		}
		if s.DrawBool(0.3) {
			r.Witness.Wipe()
		}
		// A rejoin may complete an image with the writes in its own node's log.
		permitted := map[*copyState][2][]byte{}
		for b := range r.oracle.iterateBlocks() {
			for _, id := range bothNodes {
				permitted[&b.copies[id]] = [2][]byte{bytes.Clone(r.oracle.getCopy(id, b)), bytes.Clone(r.getPayload(id, b.volume, b.index))}
			}
		}
		r.recoverPair()
		if len(r.getStatus(r.record.Primary).Volumes) == 0 {
			for b := range r.oracle.iterateBlocks() {
				for _, id := range bothNodes {
					content, earlier := r.oracle.getCopy(id, b), permitted[&b.copies[id]]
					require(bytes.Equal(content, earlier[0]) || earlier[1] != nil && bytes.Equal(content, earlier[1]),
						"block %d of %s has changed on node %s, although neither node lists its volume", b.index, b.volume, id)
				}
			}
			return
		}
		r.requireCorrectOutcome()
	})
}

func TestRolledBackCatalogDoesNotReplaceLostOne(t *testing.T) {
	runForEachRole(t, func(c *scenario, restored block.NodeID) {
		backup := c.takeIdleSnapshot(restored)
		c.createColdVolume()
		c.RunFor(settleTime)
		c.crash(nodeA)
		c.crash(nodeB)
		c.Hosts[restored].Disk.Restore(backup)
		for _, suffix := range []string{"", mirrorSuffix} {
			c.Hosts[restored.Peer()].Disk.ZeroFile(metadataDirectory + "catalog" + suffix)
		}
		c.start(nodeA)
		c.start(nodeB)
		require(!c.RunUntil(recoveryTimeout, c.isInSync), "the pair is in sync without volume %s", coldVolume)
	})
}
