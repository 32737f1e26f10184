package simulation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// removeMetadataOfSoleNode cuts the power of a sole primary, and removes its metadata files whose names have one of lostPrefixes.
// It returns the content of a block that only that node has.
func (c *scenario) removeMetadataOfSoleNode(lostPrefixes ...string) []byte {
	c.createColdVolume()
	c.excludeSecondary()
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
	c.RunFor(commitTime)
	c.isIdle = true
	c.cutPower(c.primary)
	disk := c.Hosts[c.primary].Disk
	removeFiles(disk, slices.DeleteFunc(disk.ListPaths(), func(path string) bool {
		return !slices.ContainsFunc(lostPrefixes, func(prefix string) bool { return strings.HasPrefix(path, metadataDirectory+prefix) })
	}))
	return bytes.Clone(disk.GetCurrentBlock(getImagePath(coldVolume), 0))
}

func TestNodeWithoutCatalogKeepsImagesUntilRejoin(t *testing.T) {
	for name, lostPrefixes := range map[string][]string{"all metadata": {""}, "superblocks and catalog": {"superblock", "catalog"}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				expected := c.removeMetadataOfSoleNode(lostPrefixes...)
				c.promoteSecondary()
				c.waitUntil(recoveryTimeout, "promoted at the witness", func() bool { return c.Witness.GetSnapshot().Record.IsForced })
				c.start(c.primary)
				c.RunFor(time.Duration(c.Random.IntN(300)) * time.Millisecond)
				c.cutPower(c.primary)
				c.start(c.primary)
				c.RunFor(20 * time.Second)
				actual := c.Hosts[c.primary].Disk.GetCurrentBlock(getImagePath(coldVolume), 0)
				require(bytes.Equal(expected, actual), "node %s was overwritten without a rejoin", c.primary)
				c.requireProblems(c.primary, "rejoin --discard-local-writes")
				c.discardLocalWrites(c.primary)
				c.awaitInSync()
				c.requireIdentical(coldVolume, 0, 1)
			})
		})
	}
}

func TestNodeWithoutSuperblocksKeepsDataUntilRejoin(t *testing.T) {
	for name, test := range map[string]struct {
		lostPrefix            string
		startsBeforePromotion bool
	}{
		"start before the promotion":                      {"superblock", true},
		"start after the promotion":                       {"superblock", false},
		"start before the promotion without any metadata": {"", true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				expected, disk := c.removeMetadataOfSoleNode(test.lostPrefix), c.Hosts[c.primary].Disk
				if test.startsBeforePromotion {
					c.start(c.primary)
				}
				c.start(c.secondary)
				c.RunFor(time.Second)
				c.forcePromotion(c.secondary)
				if !test.startsBeforePromotion {
					c.RunFor(5 * time.Second)
					c.start(c.primary)
				}
				c.RunFor(20 * time.Second)
				require(bytes.Equal(expected, disk.GetCurrentBlock(getImagePath(coldVolume), 0)), "node %s was overwritten without a rejoin", c.primary)
				c.requireProblems(c.primary, "rejoin --discard-local-writes")
				c.discardLocalWrites(c.primary)
				c.awaitInSync()
				c.requireIdentical(coldVolume, 0, 1)
			})
		})
	}
}

// All log files of a sole node lose the record of a write, which held the block's only checksum. Damage to that block then equals a write.
func TestPromotionServesNoBlockWhoseChecksumIsLost(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.excludeSecondary()
		c.RunFor(time.Second) // The exclusion's checkpoint must not store the write's checksum.
		disk := c.Hosts[c.primary].Disk
		backup := disk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, loggedBlockCount))
		c.RunFor(2 * settleTime)
		c.cutPower(c.primary)
		disk.RestoreFile(backup, logPath)
		disk.RestoreFile(backup, getTwinPath(logPath))
		written := disk.GetDurableBlock(coldPath, 0)
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		c.RunFor(time.Second)
		require(c.readColdBlock(0) != nil, "a block without a checksum was served")
		c.requireReport(divergence.NoGoodCopy)
		c.requireFirstBlock(written)
	})
}

// requireRefusalWithoutRecord reboots the secondary without its superblock, and requires that it cannot be promoted. The primary stays off.
func (c *scenario) requireRefusalWithoutRecord(failWitness func()) {
	c.takeIdleSnapshot(c.secondary)
	for _, id := range bothNodes {
		c.Hosts[id].PowerOff()
	}
	for _, path := range listSuperblockPaths() {
		c.Hosts[c.secondary].Disk.RemoveFile(path)
	}
	failWitness()
	c.start(c.secondary)
	c.RunFor(time.Second)
	err := c.runCommand(c.secondary, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) })
	requireErrorText(err, "has no record of the pair", "start the witness or the peer")
	c.requireProblems(c.secondary, "has no record of the pair", "start the witness or the peer", "on an empty disk")
	require(c.getStatus(c.secondary).Term == 0, "the refused promotion has created a record")
}

// requireRecoveryByPromotion promotes the former secondary, which has a record by now, and lets its stopped peer rejoin. No flushed write may be lost.
func (c *scenario) requireRecoveryByPromotion() {
	requireNoError(c.runCommand(c.secondary, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }))
	c.startRejoin()
	c.awaitInSync()
	c.releaseLostBlocks() // The checksums belonged to the lost superblock.
	c.requireRecovery(divergence.ForcedPromotion, divergence.NoGoodCopy, divergence.AcceptedLoss)
}

func TestPromotionWithoutRecordWaitsForWitness(t *testing.T) {
	runSmallScenario(t, func(c *scenario) {
		c.requireRefusalWithoutRecord(c.stopWitness)
		c.Witness.SetDown(false)
		c.requireRecoveryByPromotion()
	})
}

// Two nodes without a record create a new one.
func TestPromotionWithoutRecordWaitsForEmptyPeer(t *testing.T) {
	runSmallScenario(t, func(c *scenario) {
		c.requireRefusalWithoutRecord(c.Witness.Wipe)
		c.Hosts[c.primary].Disk.Wipe()
		c.start(c.primary)
		c.waitUntil(5*time.Second, "a record", func() bool { return c.getStatus(c.secondary).Term > 0 })
		c.RunFor(time.Duration(c.Random.Int64N(int64(5 * time.Second))))
		c.stopAndWait(c.primary)
		c.requireRecoveryByPromotion()
	})
}

// An emptied witness lets the later promotion have the lower term. The earlier one's disk must not stop the pair.
func TestDiskOfEarlierPromotionNeverServesAfterReadmissionOfItsSuccessor(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const repetitionCount = 4
		c.mayRepeatTerms = true
		c.promoteExcludedNode()
		for range repetitionCount {
			c.cutPower(c.secondary)
			c.Witness.Wipe()
			c.promoteSecondary()
		}
		requireNoError(c.writeBlocks(c.secondary, volumeNames[0], 0, 1))
		c.stopAndWait(c.secondary)
		c.cutPower(c.secondary)
		c.takeSnapshot(c.secondary)
		earlierTerm := c.record.Term

		c.Witness.Wipe()
		c.Network.Heal()
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		c.Hosts[c.secondary].Disk.Wipe()
		c.start(c.secondary)
		c.awaitInSync()
		require(c.getStatus(c.primary).Term < earlierTerm, "the later promotion has the higher term")
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		disk, path := c.Hosts[c.primary].Disk, getImagePath(volumeNames[0])
		expected := bytes.Clone(disk.GetCurrentBlock(path, 0))

		c.cutPower(c.secondary)
		c.RunFor(3 * time.Second)
		c.Hosts[c.secondary].Disk.Restore(*c.snapshots[c.secondary])
		c.start(c.secondary)
		isServing := func() bool { return c.getStatus(c.secondary).Serving }
		require(!c.RunUntil(30*time.Second, isServing), "the disk of the earlier promotion serves")
		require(bytes.Equal(disk.GetCurrentBlock(path, 0), expected), "the later write is lost without a command")
		require(c.getStatus(c.primary).Serving, "the disk of the earlier promotion has stopped the primary")

		c.discardLocalWrites(c.secondary)
		c.awaitInSync()
		require(bytes.Equal(disk.GetCurrentBlock(path, 0), expected), "the rejoin has replaced the later write")
		c.requireIdentical(volumeNames[0], 0, 1)
		c.requireReadable(volumeNames[0], 0, block.Size)
	})
}

// A sole node loses power after unflushed writes, and returns as a file-by-file copy. Its image is unreadable until the
// forced promotion has ended. The writes must then be readable, and reach the peer.
func TestWritesOfSoleNodeOutlastPromotionOnUnreadableImage(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeAloneBeforeFaults(world.DiskFaults{})
		c.isIdle = true
		c.cutPower(c.primary)
		disk := c.Hosts[c.primary].Disk
		disk.Faults = world.DiskFaults{PathSuffix: coldPath, ReadErrorRate: 1}
		c.restoreAsCopy(c.primary, disk.TakeSnapshot())
		c.requireRefusal(c.primary, "copied")
		c.forcePromotion(c.primary)
		c.RunFor(time.Second)
		disk.Faults = world.DiskFaults{}
		c.requireColdWriteReadable()
		c.requireColdWriteInImage()

		c.start(c.secondary)
		c.awaitComparison(c.secondary)
		c.discardLocalWrites(c.secondary)
		c.awaitInSync()
		c.awaitResolvedReports()
		c.requireIdentical(coldVolume, 0, loggedBlockCount)
	})
}
