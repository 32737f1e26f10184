package simulation

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/metadata"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/envelope"
	"twindisk/test/simulation/world"
)

func (c *scenario) requireStartError(id block.NodeID, phrases ...string) {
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
func (c *scenario) editFirstBlock(id block.NodeID, suffix string, edit func(content []byte)) {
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
	for _, suffix := range []string{".checkpoint", ".checkpoint.mirror", logPath, getTwinPath(logPath), superblockPath} {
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
		"newer-catalog":    {catalogPath, "install that version again", raiseFormatVersion},
		"newer-superblock": {superblockPath, "install that version again", raiseFormatVersion},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				faultyNode := block.NodeID(c.Random.IntN(2))
				c.stop(faultyNode)
				c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(faultyNode) })
				disk := c.Hosts[faultyNode].Disk
				for _, index := range disk.ListDataBlocks(test.suffix) {
					if content := slices.Clone(disk.GetCurrentBlock(test.suffix, index)); string(content[:3]) == "TWD" {
						test.edit(content)
						disk.SetBlock(test.suffix, index, content)
					}
				}
				c.requireStartError(faultyNode, test.phrase)
				c.Hosts[faultyNode].Disk.Wipe()
				c.requireRecovery()
			})
		})
	}
}

// The default intervals apply: an intent mark is cleared after 5 to 10 idle minutes.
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
		// Only the secondary's intent regions are compared whole, and the primary has no record of the earlier writes.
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
		for _, path := range []string{superblockPath, superblockPath + metadata.MirrorSuffix} {
			for index := range disk.GetSize(path) / block.Size {
				disk.SetBlock(path, index, nil)
			}
		}
		c.endFaults()
		c.requireIdentical("cold", 0, 1)
		c.requireRecovery(divergence.ChecksumMismatch)
	})
}

func TestSoleNodeLosesNoAcknowledgedWriteToFailedSyncs(t *testing.T) {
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
		c.RunFor(time.Second)
		c.waitUntil(time.Minute, "hit by a failed sync", func() bool {
			return c.Hosts[c.primary].Disk.GetSyncFailureTime(getImagePath(volumeNames[0])) > 0
		})
		c.requireRecovery()
		for index := range int64(200) {
			c.requireReadable(volumeNames[0], (areaBlocks+index)*block.Size, block.Size)
		}
	})
}

func TestSecondaryKeepsRecordOfWriteInFlight(t *testing.T) {
	forEachSeed(t, 5*scenarioSeedCount, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.LogSize = smallLogSize }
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

func TestWriteErrorOfEachMetadataFileIsCounted(t *testing.T) {
	for _, suffix := range []string{"/superblock", "/superblock.mirror", logPath, ".checksums"} {
		t.Run(suffix, func(t *testing.T) {
			forEachSeed(t, scenarioSeedCount, func(s *simulation) {
				// With a cache, these few checksums would never be written to their files.
				s.configure = func(options *pair.Options) { options.Checksums = checksum.NewCache(0) }
				c, faultyNode := startScenario(s), bothNodes[s.seed%2]
				getErrorCount := func(id block.NodeID) int64 { return c.getStatus(id).Counters.DiskErrors }
				require(getErrorCount(faultyNode) == 0, "a healthy disk has %d errors", getErrorCount(faultyNode))
				c.Hosts[faultyNode].Disk.Faults = world.DiskFaults{PathSuffix: suffix, WriteErrorRate: 1}
				c.waitUntil(time.Minute, "counted", func() bool { return getErrorCount(faultyNode) > 0 })
				require(getErrorCount(faultyNode.Peer()) == 0, "the healthy peer has %d errors", getErrorCount(faultyNode.Peer()))
			})
		})
	}
}

// The witness loses power with the nodes. The node whose log is damaged may have served alone, so the pair may need an operator.
func TestRackOutageWithOneDamagedLogFile(t *testing.T) {
	forEachSeed(t, 100, func(s *simulation) {
		r := startCheckedRun(s)
		r.runRandomDelay()
		r.startBurst()
		r.RunFor(r.DrawDelay(world.Delay{Max: 3 * closeInterval}))
		if r.DrawBool(0.5) {
			r.isIdle = true
			r.RunFor(2 * commitTime)
		}
		r.cutBothPower()
		r.Witness.Restart()
		id := drawElement(s, bothNodes)
		r.damageFiles(id, drawElement(s, []fileDamage{zeroedFile, missingFile, staleFile, truncatedFile}), logPath)
		r.requireCorrectOutcome()
	})
}

// Only the log has the flushed write's record, and the peer is empty. Its zeros must not pass for the required version.
func TestLossOfLogIsNoticed(t *testing.T) {
	runChecked(t, 16, func(r *checkedRun) {
		r.isIdle = true
		indexes := []int64{r.drawColdBlock().index}
		r.executeAll(block.OpZero, r.listMainBlocks(indexes...), func(_ *blockState, err error) { requireNoError(err) })
		r.writeAndFlush()
		r.crash(r.secondary)
		r.requireRecovery()
		r.isIdle = true
		r.RunFor(time.Second)
		r.writeAndFlush(indexes...)
		r.RunFor(commitTime)
		r.cutBothPower()
		kind := drawElement(r.simulation, []fileDamage{zeroedFile, truncatedFile, flippedFile, staleFile})
		r.damageFiles(r.secondary, kind, logPath)
		r.wipeStore(r.primary, true)
	})
}

// The restored peer's older copy matches the checksum in the damaged log.
func TestRollbackOfLogIsNoticed(t *testing.T) {
	runChecked(t, scenarioSeedCount, func(r *checkedRun) {
		r.isIdle = true
		r.crash(r.secondary)
		r.requireRecovery()
		r.isIdle = true
		r.RunFor(2 * settleTime)
		saved := r.takeBackup(r.primary)
		r.writeAndFlush(r.warmBlocks[0])
		r.RunFor(settleTime)
		r.cutBothPower()
		kind := drawElement(r.simulation, []fileDamage{truncatedFile, flippedFile, staleFile})
		r.damageFiles(r.secondary, kind, logPath)
		r.restoreStore(r.primary, saved)
	})
}
