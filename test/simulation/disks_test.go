package simulation

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/envelope"
	"twindisk/internal/membership"
	"twindisk/internal/pair"
	"twindisk/internal/store"
	"twindisk/test/simulation/world"
)

const superblockPath, catalogPath = "/metadata/superblock", "/metadata/catalog"

// Row 4 of the field scenarios, as are the next four tests.
func TestOldDiskIsExposedByPeer(t *testing.T) {
	runForEachRole(t, func(c *scenario, victim membership.Node) {
		c.createVolume("cold", 1<<20)
		c.takeSnapshot(victim)
		requireNoError(c.writeBlocks(c.primary, "cold", 0, 1))
		c.RunFor(3 * time.Second)
		c.stopWitness()
		c.cutPower(victim)
		c.Hosts[victim].Disk.Restore(*c.snapshots[victim])
		c.start(victim)
		c.awaitInSync()
		c.requireIdentical("cold", 0, 1)
		c.requireReport(divergence.OldDisk)
		c.requireRecovery(divergence.OldDisk)
	})
}

func TestOldDiskIsExposedByWitness(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.takeSnapshot(c.primary)
		c.RunFor(8 * time.Second)
		c.cutPower(c.primary)
		c.Hosts[c.primary].Disk.Restore(*c.snapshots[c.primary])
		c.start(c.primary)
		c.requireRefusal(c.primary, "older than it once was", "promote --force")
	})
}

func TestEmptyDiskRejoins(t *testing.T) {
	runForEachRole(t, func(c *scenario, victim membership.Node) {
		c.createVolume("cold", 1<<20)
		requireNoError(c.writeBlocks(c.primary, "cold", 0, 1))
		c.RunFor(3 * time.Second)
		c.cutPower(victim)
		disk := c.Hosts[victim].Disk
		disk.Wipe()
		disk.SetBlock(getImagePath("cold"), 1, []byte("left by an earlier use"))
		c.pause(victim.Peer())
		c.start(victim)
		c.requireRefusal(victim, "empty or partly resynced", "start the peer")
		c.requireRecovery()
		c.requireIdentical("cold", 0, 2)
		c.requireReadable("cold", 0, 2*block.Size)
	})
}

func TestDiskOfAnotherPairIsRefused(t *testing.T) {
	runForEachRole(t, func(c *scenario, victim membership.Node) {
		var foreign world.DiskSnapshot
		_, err := runSeed(c.Random.Uint64(), func(other *simulation) {
			other.setUp(volumeSize, volumeNames...)
			foreign = other.Hosts[victim].Disk.TakeSnapshot()
		})
		requireNoError(err)
		c.cutPower(victim)
		c.Hosts[victim].Disk.Restore(foreign)
		c.start(victim)
		c.awaitSoleServer(victim.Peer(), 5*time.Second)
		c.RunFor(5 * time.Second)
		require(!c.getStatus(victim).Serving && c.isExcluded(victim), "the foreign disk has joined")
		c.requireProblems(victim, "belongs to another pair", "empty this node's data directory")
		c.crash(victim)
		c.Hosts[victim].Disk.Wipe()
		c.requireRecovery()
	})
}

func TestCopyOfPeersDiskIsRefused(t *testing.T) {
	runForEachRole(t, func(c *scenario, victim membership.Node) {
		c.cutPower(victim)
		c.Hosts[victim].Disk.Restore(c.Hosts[victim.Peer()].Disk.TakeSnapshot())
		c.requireStartError(victim, "belongs to node "+victim.Peer().String())
		c.Hosts[victim].Disk.Wipe()
		c.requireRecovery()
	})
}

// A backup of a sealed disk must not take over after the pair has written again.
func TestBackupOfSealedDiskIsNotPromoted(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.stopWitness()
		c.stop(c.secondary)
		c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(c.secondary) })
		c.takeSnapshot(c.secondary)
		c.start(c.secondary)
		c.awaitInSync()
		c.Witness.SetDown(false)
		c.RunFor(2500 * time.Millisecond)
		c.crash(c.primary)
		c.crash(c.secondary)
		c.Hosts[c.secondary].Disk.Restore(*c.snapshots[c.secondary])
		c.noteLostCache(c.secondary)
		c.start(c.secondary)
		c.requireRefusal(c.secondary, "start the peer")
		c.requireRecovery(divergence.OldDisk, divergence.UncleanRestart)
	})
}

// breakDisk makes a disk fail its writes or syncs, hang, or be full.
func (c *scenario) breakDisk(id membership.Node, kind string) {
	disk := c.Hosts[id].Disk
	switch kind {
	case "write-errors":
		disk.Faults.WriteErrorRate = 1
	case "sync-errors":
		disk.Faults.SyncErrorRate, c.hasBadDisk[id] = 1, true
		c.noteLostCache(id)
	case "image-sync-errors":
		disk.Faults.PathSuffix = ".img"
		c.breakDisk(id, "sync-errors")
	case "hung":
		disk.SetHung(true)
	case "full":
		disk.Faults.IsFull = true
	}
}

// startAllocatingWrite submits a write to a block that is a hole on both nodes.
func (c *scenario) startAllocatingWrite() {
	a := c.nodes[c.primary].attachments[volumeNames[0]]
	a.Executor.Post(func() {
		c.submit(a, &block.Request{Op: block.OpWrite, Offset: areaBlocks * block.Size, Length: block.Size}, func() {})
	})
}

// Includes row 10 of the field scenarios, as does the next test.
func TestOneBadDiskIsExcluded(t *testing.T) {
	for _, kind := range []string{"write-errors", "sync-errors", "image-sync-errors", "hung", "full"} {
		t.Run(kind, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, victim membership.Node) {
				c.breakDisk(victim, kind)
				c.startAllocatingWrite()
				c.awaitSoleServer(victim.Peer(), 9*time.Second)
				errorCount := c.errorCount
				requireNoError(c.writeBlocks(victim.Peer(), volumeNames[0], areaBlocks+1, 1))
				c.RunFor(6 * time.Second)
				require(c.record.Primary != victim && !c.getStatus(victim.Peer()).CanFailOver, "the node with the bad disk has rejoined")
				require(victim == c.primary || c.errorCount == errorCount, "%d requests failed", c.errorCount-errorCount)
				c.requireRecovery(divergence.ChecksumMismatch)
				c.requireIdentical(volumeNames[0], areaBlocks, 2)
			})
		})
	}
}

func TestTwoFullDisksFailOnlyWrites(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, areaBlocks))
		c.RunFor(100 * time.Millisecond)
		term := c.record.Term
		c.breakDisk(nodeA, "full")
		c.breakDisk(nodeB, "full")
		err := c.writeBlocks(c.primary, volumeNames[0], areaBlocks-1, 2)
		require(errors.Is(err, block.ErrNoSpace), "a write that needs space ended with %v", err)
		c.RunFor(15 * time.Second)
		c.requireReadable(volumeNames[0], 0, (areaBlocks+1)*block.Size)
		require(c.record.Term == term, "the record changed to %+v", c.record)
		c.endFaults()
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], areaBlocks, 1))
		c.requireRecovery()
	})
}

func TestTwoBadDisksRecover(t *testing.T) {
	for _, kind := range []string{"write-errors", "hung"} {
		t.Run(kind, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.breakDisk(nodeA, kind)
				c.breakDisk(nodeB, kind)
				c.startBurst()
				c.RunFor(8 * time.Second)
				require(!c.record.Degraded, "the record changed to %+v", c.record)
				c.requireProblems(c.primary, "check the disk")
				c.requireRecovery()
			})
		})
	}
}

// A restarted primary that cannot copy from its secondary reconnects again and again.
func TestSecondaryTakesOverFromPrimaryThatCannotCatchUp(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		c.RunFor(100 * time.Millisecond)
		c.breakDisk(c.primary, "full")
		c.Hosts[c.primary].Disk.Faults.PathSuffix = ".img"
		c.startAllocatingWrite()
		c.RunUntil(time.Second, func() bool {
			return slices.Max(c.Hosts[c.secondary].Disk.GetCurrentBlock(getImagePath(volumeNames[0]), areaBlocks)) != 0
		})
		c.crashAndRestart(c.primary)
		c.awaitSoleServer(c.secondary, 14*time.Second)
		c.requireRecovery()
	})
}

func TestPrimaryWithHungSealIsDemoted(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.breakDisk(c.primary, "hung")
		c.Network.Cut()
		c.awaitSoleServer(c.secondary, 5*time.Second)
		c.waitUntil(2*time.Second, "demoted", func() bool { return c.nodes[c.primary].offer.IsSecondary })
		c.requireRecovery()
	})
}

func (c *scenario) requireStartError(id membership.Node, phrases ...string) {
	c.start(id)
	c.waitUntil(time.Second, "refused to start", func() bool { return !c.isRunning(id) })
	requireErrorText(c.nodes[id].startErr, phrases...)
}

func (c *scenario) requireReport(cause divergence.Cause) {
	c.waitUntil(time.Second, "reported as "+string(cause), func() bool {
		return slices.ContainsFunc(c.reports, func(report divergence.Report) bool { return report.Cause == cause })
	})
}

// editFirstBlock durably changes the first block of each file whose path ends with suffix.
func (c *scenario) editFirstBlock(id membership.Node, suffix string, edit func(content []byte)) {
	disk, editCount := c.Hosts[id].Disk, 0
	for _, path := range disk.ListPaths() {
		if strings.HasSuffix(path, suffix) {
			content := slices.Clone(disk.GetCurrentBlock(path, 0))
			edit(content)
			disk.SetBlock(path, 0, content)
			editCount++
		}
	}
	require(editCount > 0, "no file ends with %q", suffix)
}

const payloadOffset = 16

func damageEnvelope(content []byte) { content[payloadOffset] ^= 1 }

func raiseFormatVersion(content []byte) {
	end := payloadOffset + binary.LittleEndian.Uint32(content[12:])
	binary.LittleEndian.PutUint32(content[8:], envelope.FormatVersion+1)
	binary.LittleEndian.PutUint32(content[end:], crc32.Checksum(content[:end], crc32.MakeTable(crc32.Castagnoli)))
}

// The survivor's record of its degraded writes is damaged, and must not be taken as clean.
func TestDamagedVolumeMetadataIsNotClean(t *testing.T) {
	for _, suffix := range []string{".state", ".intent", ".summary", superblockPath} {
		t.Run(suffix[1:], func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.createVolume("cold", 1<<20)
				c.crash(c.secondary)
				c.awaitSoleServer(c.primary, 2*time.Second)
				requireNoError(c.writeBlocks(c.primary, "cold", 0, 1))
				if c.DrawBool(0.5) {
					c.stop(c.primary)
					c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(c.primary) })
				}
				c.crash(c.primary)
				c.editFirstBlock(c.primary, suffix, damageEnvelope)
				c.requireRecovery()
				c.requireIdentical("cold", 0, 1)
			})
		})
	}
}

func TestUnusableMetadataStopsNode(t *testing.T) {
	for name, test := range map[string]struct {
		suffix, phrase string
		edit           func([]byte)
	}{
		"damaged-catalog":  {catalogPath, "move that directory away", damageEnvelope},
		"newer-catalog":    {catalogPath, "install that version again", raiseFormatVersion},
		"newer-superblock": {superblockPath, "install that version again", raiseFormatVersion},
		"newer-state":      {".state", "written by a newer twindisk", raiseFormatVersion},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				victim := membership.Node(c.Random.IntN(2))
				c.stop(victim)
				c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(victim) })
				c.editFirstBlock(victim, test.suffix, test.edit)
				c.requireStartError(victim, test.phrase)
				c.noteLostCache(victim)
				c.Hosts[victim].Disk.Wipe()
				c.requireRecovery()
			})
		})
	}
}

// The default intervals apply: an intent bit is cleared after 5 to 10 idle minutes.
func TestClearedIntentKeepsDirtyBlocks(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 24 * time.Hour }
		c := startScenario(s)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], areaBlocks, 1))
		c.RunFor(11 * time.Minute)
		c.Hosts[c.primary].PowerOff()
		c.endFaults()
		c.requireIdentical(volumeNames[0], areaBlocks, 1)
		resync := c.getStatus(c.primary).Resync
		// Only the secondary's intent regions are compared whole, and the primary has forgotten what was in doubt.
		require(resync.CopiedBytes <= (4*areaBlocks+1)*block.Size, "the resync was %+v", resync)

		c.RunFor(11 * time.Minute)
		c.cutPower(nodeA)
		c.cutPower(nodeB)
		c.endFaults()
		resync = c.getStatus(c.primary).Resync
		require(resync.TotalBytes <= (4*areaBlocks+1)*block.Size, "after idleness, a power loss left %d bytes to compare", resync.TotalBytes)
		c.requireRecovery()
	})
}

// Only the superblock is lost, so the volumes' metadata claims that nothing differs.
func TestBlankSuperblockCausesFullComparison(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createVolume("cold", 1<<20)
		c.takeSnapshot(c.secondary)
		requireNoError(c.writeBlocks(c.primary, "cold", 0, 1))
		c.RunFor(3 * time.Second)
		c.cutPower(c.secondary)
		disk := c.Hosts[c.secondary].Disk
		disk.Restore(*c.snapshots[c.secondary])
		disk.SetBlock(superblockPath, 0, nil)
		disk.SetBlock(superblockPath, 1, nil)
		c.endFaults()
		c.requireIdentical("cold", 0, 1)
		c.requireRecovery()
	})
}

// A process crashes between the write of an intent bit and its sync, and its successor finds the bit set.
func TestUnsyncedMetadataIsNotTrusted(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createVolume("cold", 1<<20)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.isIdle = true
		c.RunFor(time.Second)
		disk, intentPath := c.Hosts[c.primary].Disk, ""
		disk.OnApply = func(path string, op *store.Op) {
			if strings.HasSuffix(path, ".intent") && op.Kind == store.Write {
				intentPath = path
			}
		}
		a := c.nodes[c.primary].attachments["cold"]
		a.Executor.Post(func() { c.submit(a, &block.Request{Op: block.OpWrite, Length: block.Size}, func() {}) })
		require(c.RunUntil(time.Second, func() bool { return intentPath != "" }), "no intent bit was written")
		c.crashAndRestart(c.primary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		requireNoError(c.writeBlocks(c.primary, "cold", 0, 1))
		require(slices.Equal(disk.GetCurrentBlock(intentPath, 0), disk.GetDurableBlock(intentPath, 0)), "a write relied on an unsynced intent bit")
		c.requireRecovery()
	})
}

func TestSoleNodeFailsWritesThatFailedSyncMayHaveLost(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{PathSuffix: ".img", SyncErrorRate: 0.3}
		for index := range int64(50) {
			a := c.nodes[c.primary].attachments[volumeNames[0]]
			for offset := (areaBlocks + 4*index) * block.Size; offset < (areaBlocks+4*index+4)*block.Size; offset += block.Size {
				a.Executor.Post(func() { c.submit(a, &block.Request{Op: block.OpWrite, Offset: offset, Length: block.Size}, func() {}) })
			}
			c.RunFor(5 * time.Millisecond)
		}
		require(c.errorCount > 0, "no write failed")
		c.requireRecovery()
	})
}

func TestSecondaryKeepsIntentBitOfWriteInFlight(t *testing.T) {
	forEachSeed(t, 5*scenarioSeedCount, func(s *simulation) {
		s.configure = func(options *pair.Options) {
			options.StateInterval, options.IntentInterval = time.Millisecond, time.Millisecond
		}
		c := startScenario(s)
		c.isIdle = true
		disk := c.Hosts[c.secondary].Disk
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		// One write takes seconds, and the operations after it do not.
		disk.Faults.ExtraDelay = world.Delay{Min: 3 * time.Second, Max: 3 * time.Second}
		c.startAllocatingWrite()
		c.RunFor(2 * time.Millisecond)
		disk.Faults = world.DiskFaults{}
		c.RunUntil(4*time.Second, func() bool { return slices.Max(disk.GetCurrentBlock(getImagePath(volumeNames[0]), areaBlocks)) != 0 })
		c.crash(c.secondary)
		c.requireRecovery()
	})
}
