package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// errorRecoveryTime is the usual limit of a server disk, and exceeds the disk timeout.
const errorRecoveryTime = 7 * time.Second

// delayReadsOfFaultyBlock applies while isSlow returns true. With blocksDisk, all other operations wait too.
func (c *scenario) delayReadsOfFaultyBlock(disk *world.Disk, blocksDisk bool, isSlow func() bool) {
	disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		if !coversFaultyBlock(path, op, store.Read) || !isSlow() {
			return 0
		}
		if blocksDisk {
			disk.SetHung(true)
			c.After(errorRecoveryTime, func() { disk.SetHung(false) })
		}
		return errorRecoveryTime
	}
}

func (c *scenario) addSlowBadSector(id block.NodeID, blocksDisk bool) {
	disk := c.Hosts[id].Disk
	disk.MarkUnreadable(coldPath, faultyBlock)
	c.delayReadsOfFaultyBlock(disk, blocksDisk, func() bool { return disk.IsUnreadable(coldPath, faultyBlock) })
}

func (c *scenario) awaitRepairOf(index int64, cause divergence.Cause) {
	c.waitUntil(2*recoveryTimeout, "repaired: "+string(cause), func() bool {
		return slices.ContainsFunc(c.reports, func(report divergence.Report) bool {
			return report.Volume == coldVolume && report.FirstBlock == index && report.Cause == cause && report.Repaired
		})
	})
}

func (c *scenario) requireStableTerm(duration time.Duration) {
	c.awaitInSync()
	term := c.record.Term
	c.RunFor(duration)
	require(c.record.Term == term, "the term has risen from %d to %d", term, c.record.Term)
}

func TestVerifyPassesSlowSector(t *testing.T) {
	for name, test := range map[string]struct{ isBad, blocksDisk bool }{
		"bad sector":                     {isBad: true},
		"bad sector that stops the disk": {isBad: true, blocksDisk: true},
		"readable sector":                {},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				c.writeColdVolume()
				if test.isBad {
					c.addSlowBadSector(faultyNode, test.blocksDisk)
					c.awaitRepairOf(faultyBlock, divergence.ReadError)
				} else {
					c.delayReadsOfFaultyBlock(c.Hosts[faultyNode].Disk, false, func() bool { return true })
					c.RunFor(40 * time.Second)
				}
				c.Hosts[faultyNode.Peer()].Disk.DamageBlock(coldPath, coldBlockCount-1)
				c.awaitRepairOf(coldBlockCount-1, divergence.ChecksumMismatch)
				c.requireStableTerm(30 * time.Second)
			})
		})
	}
}

func TestRebuildPassesSlowBadSector(t *testing.T) {
	for name, blocksDisk := range map[string]bool{"bad sector": false, "bad sector that stops the disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeColdVolume()
				c.stopAndWait(c.secondary)
				c.awaitSoleRole(c.primary, 5*time.Second)
				c.Hosts[c.secondary].Disk.Wipe()
				c.addSlowBadSector(c.primary, blocksDisk)
				c.start(c.secondary)
				c.waitUntil(2*recoveryTimeout, "in sync", c.isInSync)
				reports := c.nodes[c.primary].pair.ListDivergences()
				require(hasUnrepairedReport(reports, c.primary, divergence.ReadError), "the reports are %+v", reports)

				// The sector is read again, and copied once that works.
				disk := c.Hosts[c.primary].Disk
				disk.SetBlock(coldPath, faultyBlock, disk.GetCurrentBlock(coldPath, faultyBlock))
				c.waitUntil(10*time.Minute, "checked", c.isChecked)
				c.awaitRepairs()
			})
		})
	}
}

// The write heals the sector before the repair that the read has started reaches it.
func TestSlowBadSectorUnderReadOfTwoBlocksIsReported(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
		c := startScenario(s)
		c.writeColdVolume()
		c.addSlowBadSector(c.primary, false)
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpRead, Offset: (faultyBlock - 1) * block.Size, Length: 2 * block.Size}))
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock-1, 2))
		c.awaitInSync()
		c.RunFor(settleDuration)
		c.awaitRepairs()
		reports := c.nodes[c.primary].pair.ListDivergences()
		require(slices.ContainsFunc(reports, func(report divergence.Report) bool {
			return report.Cause == divergence.ReadError && report.FirstBlock+report.BlockCount == faultyBlock+1 && *report.DamagedNode == c.primary
		}), "got the reports %+v, expected a read error of block %d", reports, faultyBlock)
	})
}

const (
	// The first slowSectorCount blocks are bad, and healthyBlock is in their chunk.
	slowSectorCount, healthyBlock = 8, 31
	// maxGuestLatency covers one slow read and a failover.
	maxGuestLatency = 2 * errorRecoveryTime
)

// addSlowBadSectors makes each read that covers one of them fail after delay, until that sector is written.
func addSlowBadSectors(disk *world.Disk, delay time.Duration) {
	for index := range int64(slowSectorCount) {
		disk.MarkUnreadable(coldPath, index)
	}
	disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		for index := op.Offset / block.Size; path == coldPath && op.Kind == store.Read && index*block.Size < op.Offset+int64(len(op.Data)); index++ {
			if disk.IsUnreadable(coldPath, index) {
				return delay
			}
		}
		return 0
	}
}

func (c *scenario) writeFirstChunk() {
	c.createColdVolume()
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, healthyBlock+1))
	c.RunFor(settleDuration)
}

// requireBoundedLatency writes healthyBlock until isFinished returns true. A write may fail during a failover.
func (c *scenario) requireBoundedLatency(isFinished func() bool) {
	for deadline := c.Now() + 10*time.Minute; !isFinished(); c.RunFor(200 * time.Millisecond) {
		require(c.Now() < deadline, "the scan has not finished")
		if id, startedAt := c.record.Primary, c.Now(); c.getStatus(id).Serving {
			_ = c.writeBlocks(id, coldVolume, healthyBlock, 1)
			require(c.Now()-startedAt < maxGuestLatency, "a write has waited for %v", c.Now()-startedAt)
		}
	}
}

func TestSlowSectorsDoNotStallGuestDuringVerify(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, 4 * time.Second, errorRecoveryTime} {
		t.Run(delay.String(), func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				c.writeFirstChunk()
				disk := c.Hosts[faultyNode].Disk
				addSlowBadSectors(disk, delay)
				c.requireBoundedLatency(func() bool { return !disk.IsUnreadable(coldPath, slowSectorCount-1) })
				c.awaitInSync()
				c.awaitRepairs()
				for _, report := range c.reports {
					require(report.Volume != coldVolume || report.Cause == divergence.ReadError && report.FirstBlock+report.BlockCount <= slowSectorCount, "false report %+v", report)
				}
			})
		})
	}
}

func TestSlowSectorsDoNotStallGuestDuringRebuild(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeFirstChunk()
		c.stopAndWait(c.secondary)
		c.awaitSoleRole(c.primary, 5*time.Second)
		c.Hosts[c.secondary].Disk.Wipe()
		disk := c.Hosts[c.primary].Disk
		addSlowBadSectors(disk, errorRecoveryTime)
		c.start(c.secondary)
		c.requireBoundedLatency(c.isInSync)
		c.requireIdentical(coldVolume, slowSectorCount, coldBlockCount-slowSectorCount)
		requireNoError(c.writeBlocks(c.record.Primary, coldVolume, 0, slowSectorCount))
		c.waitUntil(10*time.Minute, "checked", c.isChecked)
		c.awaitRepairs()
	})
}

func TestGuestReadsSlowSectorsBesideUnreadableBlockOfPeer(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Second, errorRecoveryTime} {
		t.Run(delay.String(), func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeFirstChunk()
				addSlowBadSectors(c.Hosts[c.primary].Disk, delay)
				c.Hosts[c.secondary].Disk.MarkUnreadable(coldPath, healthyBlock-1)
				latency, err := c.readFirstChunk()
				requireNoError(err)
				require(latency < maxGuestLatency, "the read has waited for %v", latency)
				c.awaitRepairOf(0, divergence.ReadError)
				c.awaitRepairOf(healthyBlock-1, divergence.ReadError)
			})
		})
	}
}

// The peer supplies the blocks, and crashes before the repair has found the sector, which a write then heals.
func TestSlowBadSectorIsReportedAfterLossOfPeer(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
		c := startScenario(s)
		c.writeColdVolume()
		c.addSlowBadSector(c.primary, false)
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpRead, Offset: (faultyBlock - 3) * block.Size, Length: 4 * block.Size}))
		c.crash(c.primary.Peer())
		c.awaitSoleServer(c.primary, 10*time.Second)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		c.RunFor(15 * time.Second)
		c.start(c.primary.Peer())
		c.awaitInSync()
		c.awaitRepairs()
		reports := c.nodes[c.primary].pair.ListDivergences()
		require(slices.ContainsFunc(reports, func(report divergence.Report) bool {
			return report.Cause == divergence.ReadError && report.FirstBlock+report.BlockCount == faultyBlock+1 && *report.DamagedNode == c.primary
		}), "got the reports %+v, expected a read error of block %d", reports, faultyBlock)
	})
}

// readFirstChunk reads the slow sectors and healthyBlock with one request, and returns its latency.
func (c *scenario) readFirstChunk() (time.Duration, error) {
	startedAt := c.Now()
	err := c.execute(coldVolume, &block.Request{Op: block.OpRead, Length: (healthyBlock + 1) * block.Size})
	return c.Now() - startedAt, err
}

func TestGuestReadsSlowSectorsFromPeer(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Second, errorRecoveryTime} {
		for name, hasDamagedPeer := range map[string]bool{"intact peer": false, "other block damaged on peer": true} {
			t.Run(delay.String()+" "+name, func(t *testing.T) {
				runScenario(t, func(c *scenario) {
					c.writeFirstChunk()
					disk := c.Hosts[c.primary].Disk
					addSlowBadSectors(disk, delay)
					if hasDamagedPeer {
						c.Hosts[c.secondary].Disk.DamageBlock(coldPath, healthyBlock-1)
					}
					latency, err := c.readFirstChunk()
					requireNoError(err)
					require(latency < maxGuestLatency, "the read has waited for %v", latency)
					c.requireBoundedLatency(func() bool { return !disk.IsUnreadable(coldPath, slowSectorCount-1) })
					c.awaitRepairOf(0, divergence.ReadError)
					if hasDamagedPeer {
						c.awaitRepairOf(healthyBlock-1, divergence.ChecksumMismatch)
					}
					c.awaitInSync()
					c.awaitRepairs()
				})
			})
		}
	}
}

func TestGuestReadOfSlowSectorSucceedsWithPeer(t *testing.T) {
	for name, blocksDisk := range map[string]bool{"bad sector": false, "bad sector that stops the disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeColdVolume()
				c.addSlowBadSector(c.primary, blocksDisk)
				err := c.readColdBlock(faultyBlock)
				if blocksDisk && errors.Is(err, block.ErrUnavailable) { // A failover has ended the request.
					c.waitUntil(recoveryTimeout, "served by the peer", func() bool { return c.getStatus(c.secondary).Serving })
					err = c.executeOn(c.secondary, coldVolume, &block.Request{Op: block.OpRead, Offset: faultyBlock * block.Size, Length: block.Size})
				}
				requireNoError(err)
				c.awaitRepairOf(faultyBlock, divergence.ReadError)
			})
		})
	}
}

func TestGuestReadOfSlowSectorFailsWithoutPeer(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeColdVolume()
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.addSlowBadSector(c.primary, false)
		err := c.readColdBlock(faultyBlock)
		require(errors.Is(err, block.ErrIO), "the read has returned %v", err)
	})
}

// startWithSlowNewestWrite returns an idle pair whose primary takes 7 s to read the block of its newest write, and the count of those reads.
func startWithSlowNewestWrite(s *simulation) (c *scenario, readCount *int) {
	const slowIndex = 5
	s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
	c, readCount = startScenario(s), new(int)
	c.writeColdVolume()
	requireNoError(c.writeBlocks(c.primary, coldVolume, slowIndex, 1))
	c.RunFor(settleDuration)
	c.Hosts[c.primary].Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		if op.Kind != store.Read || path != getImagePath(coldVolume) || op.Offset != slowIndex*block.Size || len(op.Data) != block.Size {
			return 0
		}
		*readCount++
		return 7 * time.Second
	}
	return c, readCount
}

func (c *scenario) requireRestartWithoutFailover() {
	id := c.primary
	c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(id) })
	c.start(id)
	c.awaitInSync()
	require(c.primary == id, "node %s has taken over", c.primary)
	require(!c.RunUntil(15*time.Second, func() bool { return c.getStatus(id).State != admin.InSync }), "the pair has left the in-sync state")
}

func TestCleanStopDoesNotReadSlowSector(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		c, readCount := startWithSlowNewestWrite(s)
		c.stop(c.primary)
		require(c.RunUntil(time.Second, func() bool { return !c.isRunning(c.primary) }), "the stop has taken over 1 s")
		c.requireRestartWithoutFailover()
		require(*readCount > 0, "no probe has followed the start")
	})
}

func TestSlowReadOfProbeEndsBeforeClientsAreSuspended(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		c, readCount := startWithSlowNewestWrite(s)
		require(c.RunUntil(2*time.Minute, func() bool { return *readCount > 0 }), "no probe has read the block")
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.StopProbe(t) }))
		c.stop(c.primary)
		require(c.RunUntil(time.Second, func() bool { return !c.isRunning(c.primary) }), "the clients were suspended for over 1 s")
		c.requireRestartWithoutFailover()
	})
}

func TestStopServesGuestsDuringSlowReadOfProbe(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		c, readCount := startWithSlowNewestWrite(s)
		require(c.RunUntil(2*time.Minute, func() bool { return *readCount > 0 }), "no probe has read the block")
		c.stop(c.primary)
		c.RunFor(5 * time.Second)
		startedAt := c.Now()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		require(c.Now()-startedAt < 500*time.Millisecond, "a guest's write took %v", c.Now()-startedAt)
		c.requireRestartWithoutFailover()
	})
}

func TestSlowBadSectorUnderPartialWriteIsReported(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.VerifyPeriod = 10000 * time.Hour }
		c := startScenario(s)
		c.writeColdVolume()
		c.addSlowBadSector(c.primary, false)
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpWrite, Offset: faultyBlock * block.Size, Length: block.SectorSize}))
		c.awaitInSync()
		c.awaitRepairs()
		reports := c.nodes[c.primary].pair.ListDivergences()
		require(len(reports) == 1 && reports[0].Cause == divergence.ReadError && reports[0].FirstBlock == faultyBlock && *reports[0].DamagedNode == c.primary,
			"got the reports %+v, expected a read error of block %d", reports, faultyBlock)
	})
}
