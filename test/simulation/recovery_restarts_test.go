package simulation

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/export"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// takeoverLimit is the time within which the secondary serves after the primary's last sign of life.
const takeoverLimit = 3500 * time.Millisecond

// slowDownDisk makes a stop, a start and the start of a session each outlast the takeover timeout.
func (c *scenario) slowDownDisk(id block.NodeID) {
	c.isIdle = true
	c.RunFor(time.Second)
	c.Hosts[id].Disk.Faults.ExtraDelay = world.Delay{Min: 400 * time.Millisecond, Max: 500 * time.Millisecond}
}

func (c *scenario) stopCleanly(id block.NodeID) {
	c.stop(id)
	c.waitUntil(time.Minute, "stopped", func() bool { return !c.isRunning(id) })
}

func (c *scenario) requireRestartKeepsPrimary(stop func(block.NodeID)) {
	promotionTerm, stoppedAt := c.record.PromotionTerm, c.Now()
	stop(c.primary)
	c.start(c.primary)
	c.waitUntil(2*time.Minute, "served", func() bool { return c.getStatus(c.primary).Serving || c.record.Primary != c.primary })
	require(c.record.PromotionTerm == promotionTerm, "the restart caused a failover: the record is %+v", c.record)
	require(c.Now()-stoppedAt > 2*takeoverLimit, "the restart took only %v", c.Now()-stoppedAt)
	c.isIdle = false
	c.requireRecovery()
}

func TestSlowRestartOfPrimaryCausesNoFailover(t *testing.T) {
	for name, slowNodes := range map[string]func(c *scenario) []block.NodeID{
		"own disk":   func(c *scenario) []block.NodeID { return []block.NodeID{c.primary} },
		"both disks": func(c *scenario) []block.NodeID { return []block.NodeID{c.primary, c.secondary} },
	} {
		for signal, getStop := range map[string]func(c *scenario) func(block.NodeID){
			"stop":  func(c *scenario) func(block.NodeID) { return c.stopCleanly },
			"crash": func(c *scenario) func(block.NodeID) { return c.crash },
		} {
			t.Run(name+","+signal, func(t *testing.T) {
				runScenario(t, func(c *scenario) {
					for _, id := range slowNodes(c) {
						c.slowDownDisk(id)
					}
					c.requireRestartKeepsPrimary(getStop(c))
				})
			})
		}
	}
}

func TestSlowCloseOfManyExportsCausesNoFailover(t *testing.T) {
	const volumeCount, closeDelay, slowPath = 64, 3 * takeoverLimit / 64, "/slow-close"
	runScenario(t, func(c *scenario) {
		n := c.nodes[c.primary]
		c.Hosts[c.primary].Disk.StatDelays = map[string]time.Duration{slowPath: (volumeCount + 1) * closeDelay}
		n.onApplyExports = func(offer export.Set) {
			if !offer.IsStopping {
				return
			}
			for id := range uint64(volumeCount) {
				n.pair.AcquireVolumeLoop(id)
				n.pair.After(time.Duration(id)*closeDelay, func() { n.pair.ReleaseVolumeLoop(id) })
			}
			_, _ = n.process.FileSystem().Stat(slowPath)
		}
		c.requireRestartKeepsPrimary(c.stopCleanly)
	})
}

func TestSlowRestartOfPrimaryKeepsTheSecondaryListed(t *testing.T) {
	runScenario(t, func(c *scenario) {
		term := c.record.Term
		c.slowDownDisk(c.primary)
		c.crashAndRestart(c.primary)
		c.waitUntil(2*time.Minute, "served", func() bool { return c.getStatus(c.primary).Serving })
		require(c.record.Term == term, "the record changed to %+v", c.record)
	})
}

func TestPrimaryThatEndsOrHangsDuringItsStartIsReplacedInTime(t *testing.T) {
	for name, injectFault := range map[string]func(c *scenario){
		"crash":     func(c *scenario) { c.crash(c.primary) },
		"pause":     func(c *scenario) { c.pause(c.primary) },
		"hung disk": func(c *scenario) { c.Hosts[c.primary].Disk.SetHung(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.slowDownDisk(c.primary)
				c.crashAndRestart(c.primary)
				c.RunFor(takeoverLimit)
				require(!c.isUp(c.primary) && c.record.Primary == c.primary, "the start has ended, or the record is %+v", c.record)
				injectFault(c)
				c.awaitSoleServer(c.secondary, takeoverLimit)
				c.isIdle = false
				c.requireRecovery()
			})
		})
	}
}

func TestPrimaryThatCrashesAtEachStartIsReplaced(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.slowDownDisk(c.primary)
		for range 7 {
			c.crashAndRestart(c.primary)
			c.RunFor(time.Second)
		}
		require(c.record.Primary == c.secondary, "the record is %+v", c.record)
		c.isIdle = false
		c.requireRecovery()
	})
}

func TestForcedPromotionFailsHeldRequests(t *testing.T) {
	runWithHosts(t, func(c *scenario, primaryHost *suspendingHost) {
		c.stopWitness()
		c.crash(c.secondary)
		c.RunFor(20 * time.Second)
		require(primaryHost.isSuspended, "the guests run without quorum")
		c.isIdle = true
		c.cutPower(c.secondary)
		c.Witness.Wipe()
		c.Witness.SetDown(false)
		answerCount, attached := c.answerCount, c.nodes[c.primary].attachments[volumeNames[0]]
		requireNoError(c.runForcePromote(c.primary))
		c.RunFor(time.Second)
		require(attached.isClosed, "a VM from before the promotion is still attached")
		require(c.errorCount > 0 && c.answerCount == answerCount, "%d requests failed, and %d succeeded", c.errorCount, c.answerCount-answerCount)
		c.awaitSoleServer(c.primary, time.Second)
	})
}

// cutHeartbeats cuts the control connection from sender. It suspends the guests, whose reads would wait for a lease.
func (c *scenario) cutHeartbeats(sender block.NodeID) {
	c.isIdle = true
	c.RunFor(time.Second)
	c.Network.CutControlFrom(sender)
}

// keepLinkBusy writes to one volume for at least duration.
func (c *scenario) keepLinkBusy(duration time.Duration) {
	const interval = 100 * time.Millisecond
	for range duration / interval {
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.RunFor(interval)
	}
}

func TestSaturatedLinkDelaysHeartbeatsWithoutExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, sender block.NodeID) {
		term, reconnectCount := c.record.Term, c.getStatus(c.primary).Counters.Reconnects
		c.cutHeartbeats(sender)
		// Four successive retransmission timeouts take 3.75 s, which exceeds the takeover timeout too.
		c.keepLinkBusy(4 * time.Second)
		c.Network.Heal()
		c.keepLinkBusy(time.Second) // The next retransmission is still to come.
		c.isIdle = false
		c.RunFor(2 * time.Second)
		require(c.getStatus(c.primary).Counters.Reconnects == reconnectCount, "the session ended")
		require(c.isInSync() && c.record.Term == term && c.errorCount == 0, "%d requests failed, and the record is %+v", c.errorCount, c.record)
	})
}

func TestStuckControlConnectionExcludesSecondary(t *testing.T) {
	runForEachRole(t, func(c *scenario, sender block.NodeID) {
		promotionTerm := c.record.PromotionTerm
		c.cutHeartbeats(sender)
		c.keepLinkBusy(7 * time.Second)
		c.isIdle = false
		c.awaitSoleServer(c.primary, time.Second)
		c.requireRecovery()
		require(c.record.PromotionTerm == promotionTerm && c.errorCount == 0, "%d requests failed, and the record is %+v", c.errorCount, c.record)
	})
}

func TestStuckLinkExcludesSecondaryAlthoughHeartbeatsArrive(t *testing.T) {
	runForEachRole(t, func(c *scenario, sender block.NodeID) {
		promotionTerm := c.record.PromotionTerm
		c.Network.CutLinkFrom(sender)
		c.awaitSoleServer(c.primary, 15*time.Second)
		c.keepLinkBusy(5 * time.Second)
		c.requireRecovery()
		require(c.record.PromotionTerm == promotionTerm && c.errorCount == 0, "%d requests failed, and the record is %+v", c.errorCount, c.record)
	})
}

// The takeover timeout is 3 s.
func TestTakeoverTimeoutCountsFromTheEndOfTheSecondarysOutage(t *testing.T) {
	restartSwitch := func(c *scenario) {
		for _, id := range []block.NodeID{nodeA, nodeB} {
			c.isolate(id)
		}
		c.RunFor(8 * time.Second)
		c.Witness.SetReachable(c.secondary, true)
	}
	t.Run("the primary returns", func(t *testing.T) {
		runScenario(t, func(c *scenario) {
			promotionTerm := c.record.PromotionTerm
			restartSwitch(c)
			c.RunFor(2 * time.Second)
			c.requireRecovery()
			require(c.record.PromotionTerm == promotionTerm, "the secondary has taken over: %+v", c.record)
		})
	})
	t.Run("the primary stays away", func(t *testing.T) {
		runScenario(t, func(c *scenario) {
			restartSwitch(c)
			c.awaitSoleServer(c.secondary, 6*time.Second)
			c.requireRecovery()
		})
	})
}

// The primary sees its peer stop, possibly just after its latest read of the witness.
func TestPairThatStopsJustAfterWitnessResumesWithoutIt(t *testing.T) {
	forEachSeed(t, rareScenarioSeedCount, func(s *simulation) {
		c := startScenario(s)
		c.RunFor(time.Duration(c.Random.Int64N(int64(time.Second))))
		c.Witness.SetDown(true)
		c.RunFor(10 * time.Millisecond)
		c.stop(c.secondary)
		c.RunFor(time.Duration(c.Random.Int64N(int64(200 * time.Millisecond))))
		c.stopAndWait(c.primary, c.secondary)
		c.startBothNodes()
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, areaBlocks))
		c.requireRecovery()
	})
}

// The primary publishes its last checkpoint after it has closed the connection, which takes two round trips of 3.5 s.
func TestRestartBesideSlowWitnessCausesNoFailover(t *testing.T) {
	runScenario(t, func(c *scenario) {
		promotionTerm := c.record.PromotionTerm
		c.Witness.ExtraDelay = 7 * time.Second
		c.stop(c.primary)
		c.RunFor(time.Second)
		require(c.isRunning(c.primary), "the stop did not wait for the witness")
		c.Witness.ExtraDelay = 0
		c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(c.primary) })
		c.start(c.primary)
		c.requireRecovery()
		require(c.record.PromotionTerm == promotionTerm, "the restart caused a failover: the record is %+v", c.record)
	})
}

// In each test here a read needs the only intact copy while a resync runs.

func (c *scenario) awaitPrimaryExport(volume string) {
	c.waitUntil(recoveryTimeout, "served", func() bool { return c.getStatus(c.primary).Serving && c.nodes[c.primary].attachments[volume] != nil })
}

// startResyncOfRestoredSecondary leaves the primary serving beside a slow secondary that was restored, and never excluded.
func (c *scenario) startResyncOfRestoredSecondary() {
	c.isIdle = true
	c.takeSnapshot(c.secondary)
	c.createVolume("bulk", bulkRangeCount*bulkStride*block.Size)
	for index := range int64(bulkRangeCount) {
		requireNoError(c.writeBlocks(c.primary, "bulk", index*bulkStride, 1))
	}
	c.RunFor(settleDuration)
	c.crash(c.primary)
	c.crash(c.secondary)
	c.Hosts[c.secondary].Disk.Restore(*c.snapshots[c.secondary])
	c.delayDisk(c.secondary, 20*time.Millisecond)
	c.start(c.secondary)
	c.start(c.primary)
	c.awaitPrimaryExport(volumeNames[0])
}

// The write fails on the primary's full disk, and succeeds on the restored secondary, which was never excluded. The primary cannot store that later version.
func TestReadSucceedsAfterRefusedWriteDuringResync(t *testing.T) {
	for name, endFault := range map[string]func(c *scenario){
		"space freed": func(c *scenario) { c.Hosts[c.primary].Disk.Faults = world.DiskFaults{} },
		"peer lost": func(c *scenario) {
			c.crash(c.secondary)
			c.RunFor(2 * time.Second)
		},
		"resync ended": func(c *scenario) {
			c.delayDisk(c.secondary, 0)
			c.waitUntil(recoveryTimeout, "in sync", c.isInSync)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.startResyncOfRestoredSecondary()
				c.Hosts[c.primary].Disk.Faults = world.DiskFaults{IsFull: true, PathSuffix: ".img"}
				const holeIndex = 2 * areaBlocks
				err := c.writeBlocks(c.primary, volumeNames[0], holeIndex, 16)
				require(errors.Is(err, block.ErrNoSpace), "a write that needs space ended with %v", err)
				readBlock := func() error {
					return c.execute(volumeNames[0], &block.Request{Op: block.OpRead, Offset: holeIndex * block.Size, Length: block.Size})
				}
				requireNoError(readBlock())
				endFault(c)
				requireNoError(readBlock())
			})
		})
	}
}

// The primary's image is healthy. Its log refuses the record of the write, and then that of the repair.
func TestReadSucceedsAfterFailedLogWriteDuringResync(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.startResyncOfRestoredSecondary()
		c.waitUntil(recoveryTimeout, "resyncing", func() bool { return c.getStatus(c.primary).Resync.Running })
		disk, volume := c.Hosts[c.primary].Disk, volumeNames[0]
		disk.Faults = world.DiskFaults{WriteErrorRate: 1, PathSuffix: logPath}
		const holeIndex = 2 * areaBlocks
		err := c.writeBlocks(c.primary, volume, holeIndex, 1)
		require(errors.Is(err, block.ErrIO), "a write without a log commit ended with %v", err)
		require(bytes.Equal(disk.GetCurrentBlock(getImagePath(volume), holeIndex), zeroContent), "the failed write has changed the primary's copy")
		disk.Faults = world.DiskFaults{}
		c.requireReadable(volume, holeIndex*block.Size, block.Size)
	})
}

// Only the primary records the write. The truncation makes the secondary no source, so both nodes have a storage fault.
func TestBadSectorIsUnreadableDuringResyncOfTruncatedImage(t *testing.T) {
	useBasePath(t)
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 2)) // The truncation removes the second block.
		c.RunFor(settleDuration)
		c.Witness.SetDown(true)
		c.RunFor(300 * time.Millisecond)
		c.Network.Cut()
		a := c.nodes[c.primary].attachments[coldVolume]
		a.Executor.Post(func() {
			c.submit(a, &block.Request{Op: block.OpWrite, Offset: faultyBlock * block.Size, Length: block.Size}, func() {})
		})
		c.RunFor(commitTime)
		c.crash(c.secondary)
		c.cutPower(c.primary)
		c.Hosts[c.primary].Disk.MarkUnreadable(coldPath, faultyBlock)
		c.Hosts[c.secondary].Disk.TruncateFile(coldPath, (faultyBlock+1)*block.Size)
		c.heal(c.primary)
		c.start(c.secondary)
		c.start(c.primary)
		c.awaitPrimaryExport(coldVolume)
		require(c.readColdBlock(faultyBlock) != nil, "block %d was served from a replaced image", faultyBlock)
		c.awaitInSync()
		scope := admin.Scope{Volume: coldVolume, Offset: faultyBlock * block.Size, Length: block.Size}
		c.repair(admin.RepairSpec{Scope: scope, Source: c.secondary, AcceptsLoss: true, OverwritesUnreadable: true})
		requireNoError(c.readColdBlock(faultyBlock))
		c.awaitRepairs()
	})
}

// The disk hangs during a scan's read of one block, fails it, and recovers. That block is the only good copy.
func TestBlockIsReadAgainAfterOneSlowFailure(t *testing.T) {
	for name, isPrimary := range map[string]bool{"primary": true, "secondary": false} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 2, func(s *simulation) {
				s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
				c := startScenario(s)
				c.writeColdVolume()
				requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
				c.RunFor(settleDuration)
				id := map[bool]block.NodeID{true: c.primary, false: c.secondary}[isPrimary]
				disk, isReading := c.Hosts[id].Disk, false
				disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
					if isReading || !coversFaultyBlock(path, op, store.Read) {
						return 0
					}
					isReading = true
					disk.Faults.ReadErrorRate, disk.Faults.PathSuffix = 1, coldPath
					return 4 * time.Second
				}
				n := c.nodes[c.primary]
				n.run(func(t *task.Task) error {
					scope := admin.Scope{Volume: coldVolume, Offset: faultyBlock * block.Size, Length: block.Size}
					_, err := n.pair.RunVerify(t, scope, admin.Operation{})
					return err
				}, func(error) {})
				require(c.RunUntil(2*time.Minute, func() bool { return isReading }), "no scan has read the block")
				c.RunFor(4100 * time.Millisecond)
				disk.Faults.ReadErrorRate = 0

				c.Hosts[id.Peer()].Disk.DamageBlock(coldPath, faultyBlock)
				c.runVerify() // Its mismatch starts a check of the image, which may repair the block first.
				c.RunFor(time.Second)
				requireBlockReport(c.reports, faultyBlock, divergence.ChecksumMismatch, id.Peer(), true)
				c.requireRecovery(divergence.ChecksumMismatch, divergence.ReadError)
			})
		})
	}
}
