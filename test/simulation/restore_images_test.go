package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

const (
	namedVolume = "named"
	// settleDuration covers the checkpoint after which the nodes forget a write.
	settleDuration = 5500 * time.Millisecond
	// lastArea is the first block of an area in another intent region than block 0.
	lastArea = volumeSize/block.Size - 1000
)

// imageScenario adds a volume whose images have paths of their own, and are restored without the metadata.
type imageScenario struct {
	*scenario
	// backup holds the content, at the time of the backup, of each block that was written since.
	backup map[int64][]byte
	// causes lists the reports that the run may raise.
	causes []divergence.Cause
}

func runImageScenario(t *testing.T, script func(c *imageScenario, faultyNode block.NodeID)) {
	runForEachRole(t, func(base *scenario, faultyNode block.NodeID) {
		c, path := &imageScenario{scenario: base, backup: map[int64][]byte{}}, getImagePath(namedVolume)
		c.histories[namedVolume] = history{}
		for _, host := range c.Hosts {
			host.Disk.SetBlock(path, volumeSize/block.Size-1, make([]byte, block.Size))
		}
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error {
			spec := admin.VolumeSpec{Name: namedVolume, Provisioning: admin.Adopted, Paths: [2]string{path, path}}
			return p.CreateVolume(t, spec, admin.Operation{})
		}))
		c.RunFor(settleDuration)
		c.causes = []divergence.Cause{divergence.ChecksumMismatch, divergence.Unverified}
		script(c, faultyNode)
		c.requireRecovery(c.causes...)
	})
}

// writeEach writes the blocks at indexes, one after the other.
func (c *imageScenario) writeEach(indexes ...int64) {
	for _, index := range indexes {
		if c.backup[index] == nil {
			c.backup[index] = c.Hosts[c.record.Primary].Disk.GetCurrentBlock(getImagePath(namedVolume), index)
		}
		requireNoError(c.writeBlocks(c.record.Primary, namedVolume, index, 1))
	}
}

// writeSettled is writeEach, and waits until a checkpoint has covered the writes.
func (c *imageScenario) writeSettled(indexes ...int64) {
	c.writeEach(indexes...)
	c.RunFor(settleDuration)
}

func (c *scenario) stopAndWait(ids ...block.NodeID) {
	for _, id := range ids {
		c.stop(id)
	}
	c.waitUntil(recoveryTimeout, "stopped", func() bool { return !slices.ContainsFunc(ids, c.isRunning) })
}

// restartCleanly stores the metadata of id, and gives it its former role.
func (c *imageScenario) restartCleanly(id block.NodeID) {
	c.stopAndWait(id)
	c.rejoin()
}

// rejoin starts the stopped nodes, and restores the roles of the scenario's start.
func (c *imageScenario) rejoin() {
	if c.endFaults(); c.record.Primary != c.primary {
		requireNoError(c.executeSwitchover(c.record.Primary))
		c.awaitInSync()
	}
}

// requireCatchUp restores the image of the stopped node id, and requires the latest writes on both nodes once no image is unchecked.
func (c *imageScenario) requireCatchUp(id block.NodeID) {
	for index := range int64(volumeSize / block.Size) {
		if content := c.backup[index]; content != nil {
			c.Hosts[id].Disk.SetBlock(getImagePath(namedVolume), index, content)
		}
	}
	c.start(nodeA)
	c.start(nodeB)
	require(c.RunUntil(recoveryTimeout, c.isChecked), "the pair is not in sync and checked")
	for index := range c.backup {
		for _, holder := range []block.NodeID{nodeA, nodeB} {
			c.requireOnDisk("the image of an in-sync pair", holder, namedVolume, index*block.Size, block.Size, anyWrite)
		}
	}
}

// listSpacedBlocks returns count indexes from first, which lie far apart.
func listSpacedBlocks(count, first int64) (indexes []int64) {
	for index := range count {
		indexes = append(indexes, first+index*50)
	}
	return indexes
}

func TestRestoredImageIsNotExcusedByOutdatedDirtySet(t *testing.T) {
	runImageScenario(t, func(c *imageScenario, faultyNode block.NodeID) {
		c.configure = func(options *pair.Options) { options.LogSize = smallLogSize }
		c.restartCleanly(faultyNode)
		writeRepeatedly := func(indexes ...int64) {
			for deadline := c.Now() + settleDuration; c.Now() < deadline; c.RunFor(100 * time.Millisecond) {
				c.writeEach(indexes...)
			}
		}
		hotBlocks := listSpacedBlocks(8, 1000)
		c.writeEach(append([]int64{500}, hotBlocks...)...)
		writeRepeatedly(hotBlocks...)
		c.writeEach(lastArea)
		writeRepeatedly(hotBlocks...)
		writeRepeatedly(0)
		c.crash(faultyNode)
		c.requireCatchUp(faultyNode)
	})
}

func TestRestoredImageThatLacksOneWriteCatchesUp(t *testing.T) {
	for name, stopNodes := range map[string]func(c *imageScenario, faultyNode block.NodeID){
		"crashed node": func(c *imageScenario, faultyNode block.NodeID) { c.crash(faultyNode) },
		"stopped node": func(c *imageScenario, faultyNode block.NodeID) { c.stopAndWait(faultyNode) },
		"stopped pair": func(c *imageScenario, _ block.NodeID) { c.stopAndWait(nodeA, nodeB) },
		"crashed pair, after the intent mark is cleared": func(c *imageScenario, faultyNode block.NodeID) {
			c.restartCleanly(faultyNode)
			c.restartCleanly(faultyNode.Peer())
			c.crash(nodeA)
			c.crash(nodeB)
		},
		"crashed node, whose peer has crashed since the write": func(c *imageScenario, faultyNode block.NodeID) {
			c.crash(faultyNode.Peer())
			c.rejoin()
			c.RunFor(settleDuration)
			c.crash(faultyNode)
		},
		"crashed node, whose peer restarts cleanly": func(c *imageScenario, faultyNode block.NodeID) {
			c.crash(faultyNode)
			c.stopAndWait(faultyNode.Peer())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runImageScenario(t, func(c *imageScenario, faultyNode block.NodeID) {
				c.writeSettled(lastArea)
				clear(c.backup)
				c.writeSettled(7)
				stopNodes(c, faultyNode)
				c.requireCatchUp(faultyNode)
			})
		})
	}
}

// Block 5 is stale, and each later write is overwritten while the node is away.
func TestRestoredImageCatchesUpIfLaterWritesAreDirty(t *testing.T) {
	runImageScenario(t, func(c *imageScenario, faultyNode block.NodeID) {
		hotBlocks := append(listSpacedBlocks(40, 1000), 6, lastArea)
		c.writeSettled(append([]int64{5}, hotBlocks...)...)
		c.crash(faultyNode)
		c.awaitSoleServer(faultyNode.Peer(), 10*time.Second)
		c.writeEach(hotBlocks...)
		c.requireCatchUp(faultyNode)
	})
}

func TestIntactNamedImageIsNotComparedInFull(t *testing.T) {
	runImageScenario(t, func(c *imageScenario, faultyNode block.NodeID) {
		hotBlocks := append(listSpacedBlocks(40, 1000), lastArea)
		for _, stopNode := range []func(block.NodeID){c.crash, c.cutPower, func(id block.NodeID) { c.stopAndWait(id) }} {
			c.writeSettled(hotBlocks...)
			c.writeEach(hotBlocks[:30]...)
			stopNode(faultyNode)
			c.awaitSoleServer(faultyNode.Peer(), 10*time.Second)
			c.writeEach(hotBlocks[35:]...)
			c.endFaults()
			resyncBytes := c.getStatus(faultyNode.Peer()).Resync.TotalBytes
			require(resyncBytes < 4<<20, "the resync covered %d bytes", resyncBytes)
		}
		c.requireCauses()
	})
}

func TestEarlierCrashOfSourceAddsNothingToResync(t *testing.T) {
	runImageScenario(t, func(c *imageScenario, faultyNode block.NodeID) {
		c.writeSettled(lastArea, 7)
		c.crash(faultyNode.Peer())
		c.rejoin()
		c.RunFor(settleDuration)
		c.crash(faultyNode)
		c.awaitSoleServer(faultyNode.Peer(), 10*time.Second)
		c.writeEach(7)
		c.endFaults()
		resyncBytes := c.getStatus(faultyNode.Peer()).Resync.TotalBytes
		require(resyncBytes < 1<<20, "the resync covered %d bytes", resyncBytes)
	})
}

func TestOneDamagedBlockDoesNotStopSoleNode(t *testing.T) {
	runImageScenario(t, func(c *imageScenario, faultyNode block.NodeID) {
		c.writeSettled(7, lastArea)
		c.crash(faultyNode.Peer())
		c.awaitSoleServer(faultyNode, 10*time.Second)
		c.stopAndWait(faultyNode)
		c.Hosts[faultyNode].Disk.DamageBlock(getImagePath(namedVolume), lastArea)
		c.start(faultyNode)
		c.awaitSoleServer(faultyNode, 10*time.Second)
		c.endFaults()
		c.requireReadable(namedVolume, lastArea*block.Size, block.Size)
		// A scan may meet the damaged block before the peer is back. Any other report of this cause is a false alarm.
		c.reports = slices.DeleteFunc(c.reports, func(report divergence.Report) bool {
			return report.Cause == divergence.NoGoodCopy && report.Volume == namedVolume && report.FirstBlock == lastArea && report.BlockCount == 1
		})
	})
}

func TestReadErrorsAtStartDoNotMakeSoleDiskOld(t *testing.T) {
	runImageScenario(t, func(c *imageScenario, soleNode block.NodeID) {
		c.writeSettled(7, lastArea)
		c.crash(soleNode.Peer())
		c.awaitSoleServer(soleNode, 10*time.Second)
		c.stopAndWait(soleNode)
		c.Hosts[soleNode].Disk.Faults.ReadErrorRate, c.Hosts[soleNode].Disk.Faults.PathSuffix = 1, getImagePath(namedVolume)
		c.start(soleNode)
		c.RunFor(3 * time.Second)
		c.Hosts[soleNode].Disk.Faults.ReadErrorRate = 0
		c.stopAndWait(soleNode)
		c.start(soleNode)
		c.awaitSoleServer(soleNode, 20*time.Second)
		c.causes = append(c.causes, divergence.ReadError) // Verify may have met the read errors too.
	})
}

// rewriteHotBlocks keeps filling the newest writes with the same few blocks.
func (c *scenario) rewriteHotBlocks(duration time.Duration) {
	const hotIndex, hotCount = 2000, 40
	for end := c.Now() + duration; c.Now() < end; c.RunFor(time.Second) {
		for index := range int64(hotCount) {
			requireNoError(c.writeBlocks(c.primary, spreadVolume, hotIndex+index, 1))
		}
	}
}

// Only a read or the continuous verify can find such a rollback.
func TestRollbackUnderRunningNodeIsRepairedWithinOneCycle(t *testing.T) {
	const lostCount, laterIndex, verifyPeriod = 40, 1000, 80 * time.Second
	restartAndCheck := func(c *scenario, id block.NodeID) {
		c.stopAndWait(id)
		c.start(id)
		c.awaitInSync()
		c.RunFor(verifyPeriod)
	}
	for name, proceed := range map[string]func(c *scenario, id block.NodeID){
		"idle": func(c *scenario, _ block.NodeID) { c.RunFor(90 * time.Second) },
		"later writes": func(c *scenario, _ block.NodeID) {
			for index := range int64(180) {
				requireNoError(c.writeBlocks(c.primary, spreadVolume, laterIndex+index, 1))
				c.RunFor(time.Duration(index/100) * time.Second)
			}
			c.RunFor(10 * time.Second)
		},
		"clean restart":    restartAndCheck,
		"rewritten blocks": func(c *scenario, _ block.NodeID) { c.rewriteHotBlocks(90 * time.Second) },
		"rewritten blocks and a clean restart": func(c *scenario, id block.NodeID) {
			c.rewriteHotBlocks(5 * time.Second)
			restartAndCheck(c, id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 4, func(s *simulation) {
				s.configure = func(options *pair.Options) { options.VerifyPeriod = verifyPeriod }
				c := startScenario(s)
				c.createSpreadVolume()
				id, path := drawElement(s, bothNodes), getImagePath(spreadVolume)
				first := int64(spreadCount*spreadBlocks - lostCount)
				for index := range int64(lostCount) {
					requireNoError(c.writeBlocks(c.primary, spreadVolume, first+index, 1))
				}
				if strings.HasPrefix(name, "rewritten") {
					c.rewriteHotBlocks(15 * time.Second)
				} else {
					c.RunFor(15 * time.Second)
				}
				for index := range int64(lostCount) {
					c.Hosts[id].Disk.SetBlock(path, first+index, zeroContent)
				}
				proceed(c, id)
				c.requireOnDisk("an image that was rolled back", id, spreadVolume, first*block.Size, lostCount*block.Size, anyWrite)
				c.requireRecovery(divergence.ChecksumMismatch)
			})
		})
	}
}

func TestRollbackThatNoScanHasReachedFailsReadsAfterFailover(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
		c := startScenario(s)
		c.writeColdVolume()
		disk := c.Hosts[c.secondary].Disk
		backup := disk.GetCurrentBlock(coldPath, faultyBlock)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		c.RunFor(settleDuration)
		disk.SetBlock(coldPath, faultyBlock, backup)
		c.crash(c.primary)
		c.awaitSoleServer(c.secondary, 10*time.Second)
		read := &block.Request{Op: block.OpRead, Offset: faultyBlock * block.Size, Length: block.Size}
		require(c.executeOn(c.secondary, coldVolume, read) != nil, "a read has returned the block that was rolled back")
		c.requireRecovery(divergence.NoGoodCopy, divergence.ChecksumMismatch)
		c.awaitRepairs()
		c.requireReadable(coldVolume, faultyBlock*block.Size, block.Size)
		c.requireIdentical(coldVolume, 0, coldBlockCount)
	})
}

// No write reads the block that it replaces.
func TestDamageThatWriteReplacesLeavesEqualCopiesAndNoReport(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
		c := startScenario(s)
		c.writeColdVolume()
		c.RunFor(settleDuration)
		c.Hosts[drawElement(s, bothNodes)].Disk.DamageBlock(coldPath, faultyBlock)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		require(len(c.runVerify().Divergences) == 0 && len(c.reports) == 0, "the reports are %+v, expected none", c.reports)
		c.requireReadable(coldVolume, faultyBlock*block.Size, block.Size)
		c.requireIdentical(coldVolume, 0, coldBlockCount)
	})
}
