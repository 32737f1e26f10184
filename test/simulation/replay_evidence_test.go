package simulation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/metadata"
	"twindisk/test/simulation/world"
)

// In these tests a sole node has an acknowledged write to block 0 of coldVolume that no flush covers, and that only its group log holds.

// writeUnflushed makes that write over a hole, and returns its content. The full disk keeps it from the image.
func (c *scenario) writeUnflushed() []byte {
	disk, content := c.Hosts[c.primary].Disk, make([]byte, block.Size)
	disk.Faults = imageFaults["full disk"]
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
	disk.Faults = world.DiskFaults{}
	fillStamp(content, c.lastStamp)
	return content
}

func (c *scenario) degradeAndWriteUnflushed() []byte {
	c.enablePayloads()
	c.createColdVolume()
	c.excludeSecondary()
	c.RunFor(settleTime)
	return c.writeUnflushed()
}

// tearFirstBlock gives the image only the first sector of content.
func (c *scenario) tearFirstBlock(content []byte) {
	c.Hosts[c.primary].Disk.SetBlock(coldPath, 0, slices.Concat(content[:block.SectorSize], make([]byte, block.Size-block.SectorSize)))
}

// requireFirstBlock requires that the current primary reads block 0, and that its image then holds expected.
func (c *scenario) requireFirstBlock(expected []byte) {
	c.RunFor(settleTime)
	requireNoError(c.readColdBlock(0))
	require(bytes.Equal(c.Hosts[c.record.Primary].Disk.GetDurableBlock(coldPath, 0), expected), "block 0 has another version")
}

// The image holds the version before the payload, as it does before a write-back.
func TestSupersededPayloadLeavesLaterDiscard(t *testing.T) {
	for name, stopPrimary := range map[string]func(c *scenario){
		"witness":       func(c *scenario) { c.cutPower(c.primary) },
		"run directory": func(c *scenario) { c.crash(c.primary); c.Witness.SetDown(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				content := c.degradeAndWriteUnflushed()
				backup := c.Hosts[c.primary].Disk.TakeSnapshot()
				requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpZero, Length: block.Size, FUA: true}))
				c.RunFor(5 * time.Second)
				stopPrimary(c)
				c.restoreMetadataFiles(c.primary, backup)
				c.start(c.primary)
				c.RunFor(time.Second)
				c.crashAndRestart(c.primary)
				c.RunFor(time.Second)
				c.Witness.SetDown(false)
				c.forcePromotion(c.primary)
				c.requireFirstBlock(make([]byte, block.Size))
				// The run directory still has the record of the discard, so that replay skips the payload.
				isKept := c.Hosts[c.primary].Disk.ContainsBytes(quarantineDirectory, content)
				require(isKept == (name == "witness"), "the quarantine holds the payload: %t", isKept)
				if isKept {
					c.requireReport(divergence.Unverified)
				}
			})
		})
	}
}

// That leaves the same files as the history above.
func TestDiskRestoredWithPendingPayloadStaysReadable(t *testing.T) {
	runScenario(t, func(c *scenario) {
		content, disk := c.degradeAndWriteUnflushed(), c.Hosts[c.primary].Disk
		backup := disk.TakeSnapshot()
		c.RunFor(5 * time.Second)
		c.cutPower(c.primary)
		disk.Restore(backup)
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		c.RunFor(settleTime)
		requireNoError(c.readColdBlock(0))
		require(bytes.Equal(disk.GetDurableBlock(coldPath, 0), content) || disk.ContainsBytes(quarantineDirectory, content), "the logged write is in neither the image nor the quarantine")
	})
}

func TestPayloadThatIsNewerThanRestoredSuperblockIsReplayed(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.enablePayloads()
		c.createColdVolume()
		c.excludeSecondary()
		disk := c.Hosts[c.primary].Disk
		backup := disk.TakeSnapshot()
		c.RunFor(5 * time.Second)
		content := c.writeUnflushed()
		c.cutPower(c.primary)
		for _, path := range listSuperblockPaths() {
			disk.RestoreFile(backup, path)
		}
		c.start(c.primary)
		c.requireRefusal(c.primary, "disk was rolled back")
		c.forcePromotion(c.primary)
		c.requireFirstBlock(content)
	})
}

func TestPayloadOfBlockThatIsUnreadableAtPromotionIsReplayedLater(t *testing.T) {
	for name, hasLaterWrite := range map[string]bool{"no later write": false, "discard after the promotion": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				expected, disk := c.degradeAndWriteUnflushed(), c.Hosts[c.primary].Disk
				c.cutPower(c.primary)
				disk.Faults = world.DiskFaults{PathSuffix: coldPath, ReadErrorRate: 1}
				c.restoreAsCopy(c.primary, disk.TakeSnapshot())
				c.RunFor(time.Second)
				c.forcePromotion(c.primary)
				if hasLaterWrite {
					requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpZero, Length: block.Size}))
					clear(expected)
				}
				c.RunFor(settleTime)
				c.cutPower(c.primary)
				disk.Faults = world.DiskFaults{}
				c.start(c.primary)
				c.awaitSoleRole(c.primary, recoveryTimeout)
				c.requireFirstBlock(expected)
			})
		})
	}
}

func TestRejoinReplaysTornWriteBackOfKeptImage(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.enablePayloads()
		c.excludeSecondary()
		c.createColdVolume()
		content := c.writeUnflushed()
		c.cutPower(c.primary)
		c.tearFirstBlock(content)
		c.start(c.secondary)
		c.RunFor(time.Second)
		c.forcePromotion(c.secondary)
		c.startRejoin()
		c.awaitInSync()
		kept := c.Hosts[c.primary].Disk.GetDurableBlock(c.findKeptImage(c.primary, coldVolume), 0)
		require(bytes.Equal(content, kept), "the kept image lacks the logged write")
	})
}

func (c *scenario) removeStateFiles() {
	for _, path := range c.listMetadataPaths(c.primary) {
		if strings.HasSuffix(strings.TrimSuffix(path, metadata.MirrorSuffix), ".state") {
			c.Hosts[c.primary].Disk.RemoveFile(path)
		}
	}
}

func TestTornWriteBackIsReplayedAfterLossOfStateFiles(t *testing.T) {
	for name, isRebooted := range map[string]bool{"crash": false, "power loss": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				content := c.degradeAndWriteUnflushed()
				if c.crash(c.primary); isRebooted {
					c.Hosts[c.primary].PowerOff()
				}
				c.tearFirstBlock(content)
				c.removeStateFiles()
				c.start(c.primary)
				c.RunFor(time.Second)
				c.forcePromotion(c.primary)
				c.requireFirstBlock(content)
				c.requireReport(divergence.Unverified)
			})
		})
	}
}

// The payload is older than the superblock, as it would be in a restored group log.
func TestUndecidedTornWriteBackIsNotServedAfterLossOfStateFiles(t *testing.T) {
	runScenario(t, func(c *scenario) {
		content, disk := c.degradeAndWriteUnflushed(), c.Hosts[c.primary].Disk
		disk.Faults = imageFaults["full disk"]
		c.RunFor(5 * time.Second)
		c.cutPower(c.primary)
		disk.Faults = world.DiskFaults{}
		c.tearFirstBlock(content)
		torn := bytes.Clone(disk.GetDurableBlock(coldPath, 0))
		c.removeStateFiles()
		c.start(c.primary)
		c.RunFor(time.Second)
		c.forcePromotion(c.primary)
		require(c.readColdBlock(0) != nil, "the read of the torn block has succeeded")
		require(bytes.Equal(disk.GetDurableBlock(coldPath, 0), torn), "the payload has replaced content that may be later")
	})
}
