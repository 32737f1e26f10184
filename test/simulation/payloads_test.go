package simulation

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/test/simulation/world"
)

// writeBackTime exceeds the time in which the image of a sole node with a healthy disk gets a logged write:
// a payload's longest lifetime, and the disk operations of the write-back that its end starts.
var writeBackTime = 300*time.Millisecond + diskTime

// loggedBlockCount is small enough for a payload.
const loggedBlockCount = 4

var imageFaults = map[string]world.DiskFaults{
	"failed syncs":  {PathSuffix: coldPath, SyncErrorRate: 1},
	"failed writes": {PathSuffix: coldPath, WriteErrorRate: 1},
	"full disk":     {PathSuffix: coldPath, IsFull: true},
}

// enablePayloads lets the running and all later processes log payloads, as releases 0.3.0 and 0.4.0 did.
func (s *simulation) enablePayloads() {
	s.logsPayloads = true
	for _, n := range s.nodes {
		n.pair.EnablePayloads()
	}
}

// logColdWrite lets the primary acknowledge a write alone, under faults that may keep it from the image.
func (c *scenario) logColdWrite(faults world.DiskFaults) {
	c.enablePayloads()
	c.createColdVolume()
	c.crash(c.secondary)
	c.awaitSoleServer(c.primary, 2*time.Second)
	c.Hosts[c.primary].Disk.Faults = faults
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, loggedBlockCount))
}

func (c *scenario) requireColdWriteReadable() {
	c.requireReadable(coldVolume, 0, loggedBlockCount*block.Size)
}

func (c *scenario) requireColdWriteInImage() {
	c.requireOnDisk("a logged write", c.primary, coldVolume, 0, loggedBlockCount*block.Size, true, anyWrite)
}

func TestLoggedWriteOutlivesImageFaultsAndPowerLoss(t *testing.T) {
	for name, faults := range imageFaults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.logColdWrite(faults)
				for index := range int64(300) { // The other volume's writes fill each segment of the group log.
					requireNoError(c.writeBlocks(c.primary, volumeNames[0], index%areaBlocks, 1))
				}
				c.requireColdWriteReadable()
				c.cutPower(c.primary)
				c.Hosts[c.primary].Disk.Faults = world.DiskFaults{}
				c.Hosts[c.primary].Disk.RemoveFile(groupLogPath + drawElement(c.simulation, writelog.GroupSuffixes[:]))
				c.start(c.primary)
				c.awaitSoleServer(c.primary, recoveryTimeout)
				c.RunFor(writeBackTime)
				c.requireColdWriteInImage()
				c.requireRecovery()
			})
		})
	}
}

func TestResyncCopiesLoggedWriteAndReadmissionAwaitsImage(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.logColdWrite(imageFaults["full disk"])
		c.start(c.secondary)
		c.RunFor(5 * time.Second)
		c.requireOnDisk("a logged write", c.secondary, coldVolume, 0, loggedBlockCount*block.Size, true, anyWrite)
		require(c.record.Degraded, "the peer was readmitted although the primary's image lacks a write")
		c.requireColdWriteReadable()
		c.requireRecovery()
		c.requireColdWriteInImage()
	})
}

// The background attempt is a second away, and the readmission does not rely on its earlier result.
func TestReadmissionFollowsWriteBackAfterEarlierError(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.logColdWrite(imageFaults["failed writes"])
		c.RunFor(writeBackTime)
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{}
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return !c.record.Degraded }), "the peer was not readmitted")
		c.requireColdWriteInImage()
	})
}

func TestPeerTakesOverFromSoleNodeWhoseWriteBackFails(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.logColdWrite(imageFaults["failed writes"])
		c.start(c.secondary)
		c.awaitSoleServer(c.secondary, 10*time.Second)
		c.requireOnDisk("a logged write", c.secondary, coldVolume, 0, loggedBlockCount*block.Size, true, anyWrite)
		require(!c.RunUntil(20*time.Second, func() bool { return !c.record.Degraded }), "a node whose image lacks a logged write was readmitted")
		c.requireRecovery()
		c.requireColdWriteInImage()
	})
}

func TestVerifyOfSoleNodeSeesLoggedWrite(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.logColdWrite(imageFaults["full disk"])
		c.crash(c.primary)
		c.start(c.primary) // It checks its images in full.
		c.awaitSoleServer(c.primary, recoveryTimeout)
		c.waitUntil(recoveryTimeout, "checked", func() bool { return len(c.getStatus(c.primary).Unchecked) == 0 })
		c.requireColdWriteReadable()
		c.requireRecovery()
	})
}

func TestReplayDoesNotUndoWriteAfterReadmission(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.logColdWrite(world.DiskFaults{})
		c.start(c.secondary)
		c.awaitInSync()
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpWrite, Length: block.Size, FUA: true}))
		c.cutPower(c.secondary)
		c.cutPower(c.primary)
		c.start(c.primary)
		c.RunFor(time.Second)
		c.requireColdWriteInImage()
		c.requireRecovery()
	})
}

func TestReplayKeepsAndReportsContentThatNoWriteExplains(t *testing.T) {
	for name, isTorn := range map[string]bool{"torn": true, "unexplained": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.logColdWrite(imageFaults["full disk"])
				c.cutPower(c.primary)
				disk, content := c.Hosts[c.primary].Disk, make([]byte, block.Size)
				if isTorn {
					fillStamp(content[:block.SectorSize], c.lastStamp)
				} else {
					fillStamp(content, math.MaxUint64)
				}
				disk.Faults = world.DiskFaults{}
				disk.SetBlock(coldPath, 1, content)
				c.start(c.primary)
				c.awaitSoleServer(c.primary, recoveryTimeout)
				c.RunFor(writeBackTime)
				expectedCause := divergence.Unverified
				if isTorn {
					c.requireColdWriteInImage()
				} else {
					require(bytes.Equal(disk.GetCurrentBlock(coldPath, 1), content), "the replay has overwritten content that may be a later write")
					fillStamp(content, c.lastStamp)
					expectedCause = divergence.ChecksumMismatch
				}
				require(disk.ContainsBytes(quarantineDirectory, content), "the discarded version is not in the quarantine")
				reports := c.nodes[c.primary].pair.ListDivergences()
				if !isTorn { // The image check reports the same block.
					reports = slices.DeleteFunc(reports, func(r divergence.Report) bool {
						return r.Cause == divergence.NoGoodCopy && r.FirstBlock == 1 && r.BlockCount == 1
					})
				}
				require(len(reports) == 1 && reports[0].FirstBlock == 1 && reports[0].BlockCount == 1, "got the reports %+v, expected one of block 1", reports)
				require(reports[0].Cause == expectedCause && !reports[0].Repaired, "wrong report %+v", reports[0])
				require((c.readColdBlock(1) == nil) == isTorn, "expected the read to succeed: %t", isTorn)
			})
		})
	}
}

func TestCleanStopLeavesCompleteImage(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.logColdWrite(world.DiskFaults{})
		requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.Stop(t) }))
		c.requireColdWriteInImage()
	})
}

func TestCleanStopNamesIncompleteImage(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.logColdWrite(imageFaults["full disk"])
		err := c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.Stop(t) })
		requireErrorText(err, "the image of volume "+coldVolume+" lacks writes")
		c.crash(c.primary)
		c.requireRecovery()
		c.requireColdWriteInImage()
	})
}
