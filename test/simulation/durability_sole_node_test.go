package simulation

import (
	"bytes"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/test/simulation/world"
)

// In these tests a sole node has acknowledged a small write, and no time passes before the next step.

const loggedBlockCount = 4

var imageFaults = map[string]world.DiskFaults{
	"failed syncs":  {PathSuffix: coldPath, SyncErrorRate: 1},
	"failed writes": {PathSuffix: coldPath, WriteErrorRate: 1},
	"full disk":     {PathSuffix: coldPath, IsFull: true},
}

// writeAloneBeforeFaults lets the primary acknowledge a write alone, and then gives its disk faults.
func (c *scenario) writeAloneBeforeFaults(faults world.DiskFaults) {
	c.createColdVolume()
	c.crash(c.secondary)
	c.awaitSoleServer(c.primary, 2*time.Second)
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, loggedBlockCount))
	c.Hosts[c.primary].Disk.Faults = faults
}

func (c *scenario) requireColdWriteReadable() {
	c.requireReadable(coldVolume, 0, loggedBlockCount*block.Size)
}

func (c *scenario) requireColdWriteInImage() {
	c.requireOnDisk("a write", c.primary, coldVolume, 0, loggedBlockCount*block.Size, anyWrite)
}

// overwriteAlone returns the content of the first cold block before and after that write. prepare runs before it.
func (c *scenario) overwriteAlone(prepare func(disk *world.Disk)) (previous, written []byte) {
	c.createColdVolume()
	c.excludeSecondary()
	disk := c.Hosts[c.primary].Disk
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, loggedBlockCount))
	c.RunFor(settleTime)
	previous, written = bytes.Clone(disk.GetDurableBlock(coldPath, 0)), make([]byte, block.Size)
	prepare(disk)
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, loggedBlockCount))
	fillStamp(written, c.lastStamp)
	return previous, written
}

func (c *scenario) restartAlone() {
	c.start(c.primary)
	c.awaitSoleServer(c.primary, recoveryTimeout)
}

func TestRestoredMetadataOfSoleNodeLeavesLaterWrite(t *testing.T) {
	for name, request := range laterWrites {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.overwriteAlone(func(*world.Disk) {})
				disk := c.Hosts[c.primary].Disk
				backup := disk.TakeSnapshot()
				c.Witness.SetReachable(c.primary, false)
				expected := c.writeLater(request)
				c.cutPower(c.primary)
				c.restoreMetadataFiles(c.primary, backup)
				c.endFaults()
				c.RunFor(30 * time.Second)
				require(bytes.Equal(disk.GetCurrentBlock(coldPath, 0), expected), "the image lacks the later write")
			})
		})
	}
}

func TestSoleWriteSurvivesStartOnCloneOfImage(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.overwriteAlone(func(*world.Disk) {})
		c.crash(c.primary)
		disk := c.Hosts[c.primary].Disk
		var original [loggedBlockCount][]byte
		for index := range original {
			original[index] = bytes.Clone(disk.GetCurrentBlock(coldPath, int64(index)))
		}
		c.restartAlone()
		c.stopAndWait(c.primary)
		for index, content := range original {
			disk.SetBlock(coldPath, int64(index), content)
		}
		c.restartAlone()
		c.requireColdWriteReadable()
		c.requireRecovery()
	})
}

func TestSoleWriteOverUnnoticedDamageSurvivesPowerLoss(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.overwriteAlone(func(disk *world.Disk) { disk.SetBlock(coldPath, 0, bytes.Repeat([]byte{0xDA}, block.Size)) })
		c.cutPower(c.primary)
		c.restartAlone()
		c.requireColdWriteReadable()
		c.requireColdWriteInImage()
	})
}

func TestOtherContentDoesNotPassAsTornSoleWrite(t *testing.T) {
	for _, name := range []string{"previous version", "foreign bytes"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				content, written := c.overwriteAlone(func(*world.Disk) {})
				c.cutPower(c.primary)
				if name == "foreign bytes" {
					content = bytes.Repeat([]byte{0xDA}, block.Size)
				}
				disk := c.Hosts[c.primary].Disk
				require(bytes.Equal(disk.GetDurableBlock(coldPath, 0), written), "the image lacks the acknowledged write")
				disk.SetBlock(coldPath, 0, content)
				c.restartAlone()
				require(c.readColdBlock(0) != nil, "the read has succeeded, although no copy holds the acknowledged write")
			})
		})
	}
}

func TestSoleNodeDiscardsOnFullDisk(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.excludeSecondary()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		c.RunFor(settleTime)
		c.Hosts[c.primary].Disk.Faults = imageFaults["full disk"]
		holes := rangeset.Range{First: 1, Count: loggedBlockCount}
		err := c.writeBlocks(c.primary, coldVolume, holes.First, holes.Count)
		require(err != nil, "a write to holes of a full disk has succeeded")
		requireNoError(c.discardColdBlocks(0, holes.End()))
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
		c.requireReadable(coldVolume, 0, holes.End()*block.Size)
	})
}

func TestPeerTakesOverFromSurvivorWhoseImageFailsEverySync(t *testing.T) {
	for name, continueAlone := range map[string]func(c *scenario){
		"small write": func(*scenario) {},
		"large write": func(c *scenario) { _ = c.writeBlocks(c.primary, coldVolume, 16, 16) },
		"every image": func(c *scenario) { c.Hosts[c.primary].Disk.Faults.PathSuffix = ".img" },
		"restart":     func(c *scenario) { c.crashAndRestart(c.primary) },
		"power loss": func(c *scenario) {
			c.cutPower(c.primary)
			c.start(c.primary)
			c.RunFor(membership.WitnessLeaseDuration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeAloneBeforeFaults(world.DiskFaults{PathSuffix: coldPath, SyncErrorRate: 1})
				require(c.writeBlocks(c.primary, coldVolume, loggedBlockCount, 1) != nil, "a write without a sync has succeeded")
				continueAlone(c)
				c.RunFor(2 * time.Second)
				c.start(c.secondary)
				c.waitUntil(recoveryTimeout, "readmitted", func() bool { return c.getStatus(c.primary).State == admin.InSync })
				c.RunFor(100 * time.Millisecond)
				_ = c.writeBlocks(c.primary, coldVolume, loggedBlockCount, 16) // It is too large for a payload.
				c.awaitSoleServer(c.secondary, 5*time.Second)
				c.requireColdWriteReadable()
				c.requireRecovery()
			})
		})
	}
}

// The backup is too recent for a checkpoint number to expose it.
func TestWitnessExposesRestoreOfSoleNodeToBeforeDurableWrite(t *testing.T) {
	for name, requests := range map[string][]block.Request{
		"flush": {{Op: block.OpWrite, Length: block.Size}, {Op: block.OpFlush}},
		"FUA":   {{Op: block.OpWrite, Length: block.Size, FUA: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runDegraded(t, func(c *scenario, survivor block.NodeID) {
				c.isIdle = true
				c.RunFor(settleTime)
				disk := c.Hosts[survivor].Disk
				backup := disk.TakeSnapshot()
				for _, request := range requests {
					requireNoError(c.executeOn(survivor, volumeNames[0], &request))
				}
				c.cutPower(survivor)
				current := disk.TakeSnapshot()
				disk.Restore(backup)
				c.start(survivor)
				c.requireRefusal(survivor, "disk was rolled back", "promote --force")

				c.Hosts[survivor].PowerOff()
				disk.Restore(current)
				c.requireRecovery()
			})
		})
	}
}

// A lower number would no longer expose the backups between the two.
func TestLatePublicationLowersNoCheckpoint(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Witness.Faults = world.WitnessFaults{LateCommitRate: 0.5}
		highest := c.Witness.GetSnapshot().Checkpoints
		c.RunUntil(time.Minute, func() bool {
			for id, current := range c.Witness.GetSnapshot().Checkpoints {
				require(current.Number >= highest[id].Number, "the witness has checkpoint %d after %d", current.Number, highest[id].Number)
				highest[id] = current
			}
			return false
		})
	})
}
