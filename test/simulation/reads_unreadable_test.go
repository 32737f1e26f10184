package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
	"twindisk/test/simulation/world"
)

// restoreSecondaryBesideUnreadablePrimary gives the secondary metadata from before the last write of faultyBlock. The
// primary can then read neither its image nor its checksums for duration, of which 6 s pass.
func restoreSecondaryBesideUnreadablePrimary(s *simulation, restoresImages bool, duration time.Duration) *checkedRun {
	r := startRunWithoutChecksumCache(s)
	r.isIdle = true
	r.RunFor(settleTime)
	backup := r.takeBackup(r.secondary)
	r.writeAndFlush(faultyBlock)
	r.RunFor(10 * time.Second)
	r.Witness.SetDown(true) // The secondary stays listed.
	r.stopAndWait(r.secondary)
	if restoresImages {
		r.restoreStore(r.secondary, backup)
	} else {
		r.restoreMetadata(r.secondary, backup)
	}
	r.failReads(r.primary, "", 1, duration)
	r.start(r.secondary)
	r.RunFor(time.Second)
	r.Witness.SetDown(false)
	r.RunFor(5 * time.Second)
	return r
}

// No readable checksum shows that the secondary's copy is that write's, so the read must fail whether it is or not.
func TestReadFailsWithUnreadableChecksumsBesideRestoredPeer(t *testing.T) {
	for name, restoresImages := range map[string]bool{"metadata": false, "store": true} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 2, func(s *simulation) {
				r := restoreSecondaryBesideUnreadablePrimary(s, restoresImages, 20*time.Second)
				err := r.readBlock(r.oracle.getBlock(volumeNames[0], faultyBlock))
				require(err != nil, "block %d was served without a readable checksum of its last write", faultyBlock)
				r.RunFor(20 * time.Second)
				r.requireCorrectOutcome()
			})
		})
	}
}

// The restored node is readmitted, and takes over once its source gives up its disk. It needs no operator once that is back.
func TestSourceWithUnreadableChecksumsProvesBlocksOnItsReturn(t *testing.T) {
	forEachSeed(t, 1, func(s *simulation) {
		r := restoreSecondaryBesideUnreadablePrimary(s, true, time.Minute)
		r.awaitSoleRole(r.secondary, recoveryTimeout)
		r.inject(r.crash, r.primary)
		require(r.getStatus(r.secondary).UnrepairedDivergences > 0, "no block is reported")
		b := r.oracle.getBlock(volumeNames[0], faultyBlock)
		require(r.readBlock(b) != nil, "block %d was served without a copy of its last write", faultyBlock)
		r.Hosts[r.primary].Disk.Faults = world.DiskFaults{}
		r.start(r.primary)
		require(r.runUntilInSync(recoveryTimeout), "the pair is not in sync")
		requireNoError(r.readBlock(b))
	})
}

// Without the retry, both logs would count as lost.
func TestTransientReadErrorOfLogsAtStartNeedsNoOperator(t *testing.T) {
	runWithUnreadableLogs(t, func(path string, offset int64) bool {
		return strings.HasPrefix(path, logPath) && offset >= 2*block.Size
	})
}

// The second file has a header, but no batches.
func TestTransientReadErrorOfLogHeadersNeedsNoOperator(t *testing.T) {
	runWithUnreadableLogs(t, func(path string, offset int64) bool { return path == logPath && offset < 2*block.Size })
}

func runWithUnreadableLogs(t *testing.T, isUnreadable func(path string, offset int64) bool) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r := startCheckedRun(s)
		r.RunFor(time.Second)
		r.isIdle = true
		r.writeAndFlush(faultyBlock)
		r.cutBothPower()
		for _, id := range []block.NodeID{r.primary, r.secondary} {
			deadline := r.Now() + 5*time.Second
			r.Hosts[id].Disk.OnApply = func(path string, op *store.Op) {
				if op.Kind == store.Read && isUnreadable(path, op.Offset) && r.Now() < deadline {
					op.Err = unix.EIO
				}
			}
			r.start(id)
		}
		r.RunFor(8 * time.Second)
		r.requireCorrectOutcome()
	})
}

// A read error says nothing about an image's identity, and `volume accept-image` would give up its bytes.
func TestUnreadableImageIsNotTakenForForeignOne(t *testing.T) {
	forEachSeed(t, 4, func(s *simulation) {
		for _, host := range s.Hosts {
			host.Disk.HasSeparateImages = true
		}
		r := startCheckedRun(s)
		blocks := listSpacedBlocks(300, 4000)
		r.oracle.trackBlocks(blocks)
		r.writeAndFlush(blocks...)
		r.cutBothPower()
		r.failReads(r.secondary, ".img", 1, 5*time.Second)
		r.start(r.secondary)
		r.RunFor(3 * time.Second)
		message := fmt.Sprint(r.nodes[r.secondary].startErr)
		require(!strings.Contains(message, "accept-image"), "the start has failed with: %s", message)
		r.requireCorrectOutcome()
	})
}

// After an outage under load, one node may have lost records or metadata, and cannot read its images for longer than the resync waits.
func TestRandomReadErrorsAfterOutage(t *testing.T) {
	forEachSeed(t, 40, func(s *simulation) {
		s.repeatRate = drawElement(s, []float64{0, 0, 0.5})
		r := startCheckedRun(s)
		id := drawElement(s, bothNodes)
		r.RunFor(settleTime / 2)
		r.noteRecovery()
		r.backups[id] = []backup{r.takeBackup(id)}
		r.startBurst()
		r.cutBothPower()
		r.inject(drawElement(s, []fault{
			func(block.NodeID) {},
			func(block.NodeID) { r.damageFiles(id, staleFile, logPath) },
			func(block.NodeID) { r.damageFiles(id, missingFile, logPath, getTwinPath(logPath)) },
			func(block.NodeID) { r.restoreMetadata(id, r.backups[id][0]) },
		}), id)
		r.restart(id)
		r.RunFor(100 * time.Millisecond) // The start reads a sample of each image.
		r.failReads(id, ".img", 1, time.Duration(r.Random.Int64N(int64(30*time.Second))))
		r.restart(id.Peer())
		r.runUntilInSync(15 * time.Second)
		r.runSteps(r.drawSteps([]fault{r.crash, r.cutPower, r.stop, r.restart, r.restart, r.switchOver})[:3])
	})
}

// In each test here, a listed node's disk loses an acknowledged write to faultyBlock, and its peer holds that write but cannot read it.
// Every successful read is checked against the guests' history.

// loseWriteBesideReadError returns once the pair is in sync without a verdict on the block. The holder loses power too if isOutage is set.
func (c *scenario) loseWriteBesideReadError(loser block.NodeID, isOutage bool) {
	c.createColdVolume()
	requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
	c.RunFor(settleDuration)
	holder, disk := loser.Peer(), c.Hosts[loser].Disk
	oldContent := disk.GetCurrentBlock(coldPath, faultyBlock)
	c.Witness.SetDown(true)
	c.RunFor(300 * time.Millisecond)
	requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
	c.awaitWriteBack(coldVolume, faultyBlock)
	newContent := disk.GetCurrentBlock(coldPath, faultyBlock)
	c.RunFor(commitTime)
	c.Hosts[loser].PowerOff()
	disk.SetBlock(coldPath, faultyBlock, oldContent)
	if isOutage {
		c.Hosts[holder].PowerOff()
		c.Hosts[holder].Disk.SetBlock(coldPath, faultyBlock, newContent)
		c.start(holder)
	}
	failReadsOfFaultyBlock(c.Hosts[holder].Disk)
	c.start(loser)
	c.RunFor(2 * time.Second)
	c.Witness.SetDown(false)
	c.RunFor(15 * time.Second)
	require(!c.record.Degraded && c.getStatus(c.record.Primary).Serving, "the pair does not serve with the record %+v", c.record)
	require(c.readColdBlock(faultyBlock) != nil, "block %d was served without a readable copy of its last write", faultyBlock)
}

func runForEachLoss(t *testing.T, script func(c *scenario, loser block.NodeID)) {
	for name, isOutage := range map[string]bool{"one node without power": false, "both nodes without power": true} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, loser block.NodeID) {
				c.loseWriteBesideReadError(loser, isOutage)
				script(c, loser)
			})
		})
	}
}

func (c *scenario) requireLostWriteIsCopied(holder block.NodeID) {
	c.Hosts[holder].Disk.OnApply = nil
	c.endFaults()
	requireNoError(c.readColdBlock(faultyBlock))
	c.requireIdentical(coldVolume, faultyBlock, 1)
}

func TestWriteSurvivesReadErrorOfItsOnlyCopy(t *testing.T) {
	runForEachLoss(t, func(c *scenario, loser block.NodeID) {
		c.requireLostWriteIsCopied(loser.Peer())
		c.requireCauses(divergence.ReadError, divergence.ChecksumMismatch)
	})
}

func TestSurvivorDoesNotServeBlockWhoseWriteItLost(t *testing.T) {
	runForEachLoss(t, func(c *scenario, loser block.NodeID) {
		c.crash(loser.Peer())
		c.awaitSoleRole(loser, recoveryTimeout)
		require(c.readColdBlock(faultyBlock) != nil, "node %s has served block %d without its last write", loser, faultyBlock)
		c.requireLostWriteIsCopied(loser.Peer())
	})
}

func TestBlockWhoseOnlyCopyIsUnreadableIsResolved(t *testing.T) {
	for name, resolve := range map[string]func(c *scenario, holder block.NodeID){
		"readable again": func(c *scenario, holder block.NodeID) { c.Hosts[holder].Disk.OnApply = nil },
		"loss accepted": func(c *scenario, holder block.NodeID) {
			c.Hosts[holder].Disk.OnApply = nil
			c.Hosts[holder].Disk.MarkUnreadable(coldPath, faultyBlock) // The repair's write ends that error.
			c.acceptLoss()
			c.repair(admin.RepairSpec{Scope: admin.Scope{Volume: coldVolume}, Source: holder.Peer(), AcceptsLoss: true, OverwritesUnreadable: true})
		},
		"written again": func(c *scenario, _ block.NodeID) {
			requireNoError(c.writeBlocks(c.record.Primary, coldVolume, faultyBlock, 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, loser block.NodeID) {
				c.loseWriteBesideReadError(loser, false)
				require(hasUnrepairedReport(c.reports, loser.Peer(), divergence.ReadError), "the reports are %+v", c.reports)
				resolve(c, loser.Peer())
				requireNoError(c.readColdBlock(faultyBlock))
				c.requireIdentical(coldVolume, faultyBlock, 1)
			})
		})
	}
}

// Both images hold an interrupted write, whose checksum the primary cannot add to its table.
func TestReadOfEqualGoodCopiesSurvivesFailedChecksumUpdate(t *testing.T) {
	forEachSeed(t, 24, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.Checksums = checksum.NewCache(0) }
		r := startCheckedRun(s)
		r.isIdle = true
		b := r.drawColdBlock()
		r.writeAndFlush(b.index)
		r.executeAll(block.OpWrite, r.listMainBlocks(r.warmBlocks...), func(*blockState, error) {})
		previous := bytes.Clone(r.oracle.getCopy(r.primary, b))
		r.startRequest(b.volume, &block.Request{Op: block.OpWrite, Offset: b.index * block.Size, Length: block.Size})
		r.RunUntil(time.Second, func() bool { return !bytes.Equal(r.oracle.getCopy(r.primary, b), previous) })
		r.crash(r.primary)
		r.Witness.SetDown(true)
		r.RunFor(commitTime)
		for _, host := range r.Hosts {
			host.Disk.Faults = world.DiskFaults{IsFull: true}
		}
		r.start(r.primary)
		if r.RunUntil(5*time.Second, func() bool { return r.nodes[r.primary].attachments[b.volume] != nil }) {
			_ = r.readBlock(b) // The oracle decides whether it may fail.
		}
		r.requireCorrectOutcome()
	})
}

// A write fails on a sole node's full disk between the end of a resync and the readmission, and reaches only the peer.
func TestReadSucceedsAfterFailedWritesBeforeReadmission(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.excludeSecondary()
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.Witness.SetDown(true)
		c.start(c.secondary)
		isResyncRunning := func() bool { return c.getStatus(c.primary).Resync.Running }
		require(c.RunUntil(recoveryTimeout, isResyncRunning), "the resync has not started")
		require(c.RunUntil(recoveryTimeout, func() bool { return !isResyncRunning() }), "the resync has not ended")
		disk := c.Hosts[c.primary].Disk
		disk.Faults = imageFaults["full disk"]
		for _, blockCount := range []int64{largeAreaBlocks, 1} {
			err := c.writeBlocks(c.primary, coldVolume, 0, blockCount)
			require(errors.Is(err, block.ErrNoSpace), "a write of %d blocks ended with %v", blockCount, err)
		}
		require(c.record.Degraded, "the peer was readmitted before the read")
		requireNoError(c.readColdBlock(0))
		peerContent := c.Hosts[c.secondary].Disk.GetCurrentBlock(coldPath, 0)
		require(bytes.Equal(peerContent, disk.GetCurrentBlock(coldPath, 0)), "the peer lacks the version that the read has returned")
		c.requireRecovery()
	})
}

func TestSurvivorThatMissedDeferredWriteIsNotReportedAsDamaged(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.readmitWithoutWrite(func() {})
		c.crash(c.primary)
		c.awaitSoleRole(c.secondary, recoveryTimeout)
		c.RunFor(2 * time.Second)
		require(c.readColdBlock(faultyBlock) != nil, "block %d was served without its last write", faultyBlock)
		c.requireLostWriteIsCopied(c.primary)
		for _, report := range c.reports {
			require(report.DamagedNode == nil || *report.DamagedNode == c.primary, "the report %+v names the healthy node", report)
		}
		c.requireCauses(divergence.ReadError, divergence.NoGoodCopy)
	})
}
