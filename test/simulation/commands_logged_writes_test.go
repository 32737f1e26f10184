package simulation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
	"twindisk/test/simulation/world"
)

// A command that reads or hands over a raw image accounts for the writes that only the log holds, or fails.
// These tests flush a small write, and cut the power before its write-back.

const loggedIndex = 3

// flushAndCutPower returns the content of block loggedIndex of volume, which no image at path has.
func (c *scenario) flushAndCutPower(volume, path string) []byte {
	requireNoError(c.writeBlocks(c.primary, volume, loggedIndex, 1))
	requireNoError(c.execute(volume, &block.Request{Op: block.OpFlush}))
	logged := c.getPayload(c.primary, volume, loggedIndex)
	c.cutPowerOfBoth()
	for _, id := range bothNodes {
		require(logged != nil && !bytes.Equal(c.Hosts[id].Disk.GetDurableBlock(path, loggedIndex), logged), "the image of node %s has the write", id)
	}
	return logged
}

// promoteRestoredSecondary follows flushAndCutPower.
func (c *scenario) promoteRestoredSecondary(backup world.DiskSnapshot) {
	c.Hosts[c.secondary].Disk.Restore(backup)
	c.promoteSecondary()
}

func (c *scenario) removeCatalog(id block.NodeID) {
	removeFiles(c.Hosts[id].Disk, slices.DeleteFunc(c.listMetadataPaths(id), func(path string) bool {
		return !strings.HasPrefix(path, metadataDirectory+"catalog")
	}))
}

func TestRejoinListsLoggedWrites(t *testing.T) {
	for name, losesCatalog := range map[string]bool{"open volume": false, "lost catalog": true} {
		t.Run(name, func(t *testing.T) {
			runPayloadScenario(t, func(c *scenario) {
				backup := c.takeIdleSnapshot(c.secondary)
				logged := c.flushAndCutPower(coldVolume, coldPath)
				c.promoteRestoredSecondary(backup)
				if losesCatalog {
					c.removeCatalog(c.primary)
				}
				c.start(c.primary)
				c.awaitComparison(c.primary)
				c.RunFor(5 * time.Second)
				c.requireListedBlocks(c.primary, coldVolume, rangeset.Range{First: loggedIndex, Count: 1})
				require(c.getStatus(c.primary).Replica == membership.Diverged, "the node has discarded its write without a command")
				if !losesCatalog { // The operator saves the image.
					c.crash(c.primary)
					requireErrorText(c.completeImages(c.primary, true), "have this node's logged writes", "diverged")
					c.requireInImage(c.primary, loggedIndex, logged)
				}
			})
		})
	}
}

const loggingVolume, loggingPath = "logging", "/volumes/logging.img"

// createLoggingVolume creates a volume at loggingPath, whose next small write is logged.
func (c *scenario) createLoggingVolume(isNamed bool) {
	spec := admin.VolumeSpec{Name: loggingVolume, Size: 64 * block.Size, Provisioning: admin.Thick}
	if isNamed {
		spec.Paths = [2]string{loggingPath, loggingPath}
		for _, host := range c.Hosts {
			host.Disk.SetBlock(loggingPath, 0, zeroContent)
		}
	}
	c.histories[loggingVolume] = history{}
	requireNoError(c.runCommand(c.primary, func(t *task.Task, p *pair.Pair) error { return p.CreateVolume(t, spec, admin.Operation{}) }))
	requireNoError(c.writeBlocks(c.primary, loggingVolume, 0, 32))
	c.RunFor(time.Second)
}

// hideImage makes path lead to no file, and returns the function that undoes that.
func hideImage(disk *world.Disk, path string) (undo func()) {
	disk.RenameFile(path, path+".hidden")
	return func() { disk.RenameFile(path+".hidden", path) }
}

func TestKeptImageHasLoggedWrites(t *testing.T) {
	for name, test := range map[string]struct{ isNamed, hasStaleCatalog bool }{
		"default path":                {},
		"named image":                 {isNamed: true},
		"default path, closed volume": {hasStaleCatalog: true},
		"named image, closed volume":  {isNamed: true, hasStaleCatalog: true},
	} {
		t.Run(name, func(t *testing.T) {
			runPayloadScenario(t, func(c *scenario) {
				backup, disk := c.takeIdleSnapshot(c.secondary), c.Hosts[c.primary].Disk
				c.createLoggingVolume(test.isNamed)
				earlier := disk.TakeSnapshot()
				c.createVolume(returningName, block.Size)
				logged := c.flushAndCutPower(loggingVolume, loggingPath)
				c.promoteRestoredSecondary(backup)
				if test.hasStaleCatalog {
					disk.RestoreFile(earlier, metadataDirectory+"catalog")
					disk.RestoreFile(earlier, getTwinPath(metadataDirectory+"catalog"))
				}
				c.startRejoin()
				c.awaitInSync()
				path := c.findKeptImage(c.primary, loggingVolume)
				require(bytes.Equal(disk.GetDurableBlock(path, loggedIndex), logged), "the kept image %q lacks the flushed write", path)
			})
		})
	}
}

func TestLoggedWritesOfAbsentKeptImageGoToQuarantine(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		backup := c.takeIdleSnapshot(c.secondary)
		c.createLoggingVolume(true)
		logged := c.flushAndCutPower(loggingVolume, loggingPath)
		c.promoteRestoredSecondary(backup)
		hideImage(c.Hosts[c.primary].Disk, loggingPath)
		c.startRejoin()
		c.awaitInSync()
		c.requireInQuarantine(c.primary, logged)
	})
}

func TestRejoinListsAbsentImage(t *testing.T) {
	for name, losesCatalog := range map[string]bool{"offline volume": false, "lost catalog": true} {
		t.Run(name, func(t *testing.T) {
			runPayloadScenario(t, func(c *scenario) {
				c.createLoggingVolume(true)
				c.takeIdleSnapshot(c.secondary)
				c.excludeSecondary()
				requireNoError(c.writeBlocks(c.primary, loggingVolume, 0, 32))
				c.promoteSecondary()
				disk := c.Hosts[c.primary].Disk
				expected, returnImage := readImage(disk, loggingPath), hideImage(disk, loggingPath)
				if losesCatalog {
					c.removeCatalog(c.primary)
				}
				c.start(c.primary)
				c.awaitComparison(c.primary)
				returnImage()
				c.RunFor(30 * time.Second)
				require(slices.EqualFunc(expected, readImage(disk, loggingPath), bytes.Equal), "the image was overwritten without a rejoin")
				c.requireListedBlocks(c.primary, loggingVolume, rangeset.Range{Count: 64})
				c.discardLocalWrites(c.primary)
				c.awaitInSync()
			})
		})
	}
}

// The start creates a blank image in the empty mount point, before it learns of the promotion.
func TestRejoinListsImageThatStartHasReplaced(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		c.takeIdleSnapshot(c.secondary)
		c.excludeSecondary()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 32))
		c.promoteSecondary()
		hideImage(c.Hosts[c.primary].Disk, coldPath)
		for range 2 {
			c.crash(c.primary)
			c.start(c.primary)
			c.awaitComparison(c.primary)
			c.RunFor(5 * time.Second)
			require(c.getStatus(c.primary).Replica == membership.Diverged, "the node has rejoined without a command")
			c.requireListedBlocks(c.primary, coldVolume, rangeset.Range{Count: coldBlockCount})
		}
	})
}

func TestCompletionFailsOnExcludedNode(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		logged := c.logColdBlock(0)
		c.excludeSecondary()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 1, 1))
		for _, isForced := range []bool{false, true} {
			requireErrorText(c.completeImages(c.secondary, isForced), "this node is excluded")
			c.requireInImage(c.secondary, 0, logged)
		}
	})
}

// The node's device has failed the writes that its peer has acknowledged.
func TestCompletionFailsAfterImageFailure(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		disk := c.Hosts[c.secondary].Disk
		disk.Faults = world.DiskFaults{PathSuffix: coldPath, WriteErrorRate: 1}
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 32))
		c.cutPowerOfBoth()
		disk.Faults = world.DiskFaults{}
		requireErrorText(c.completeImages(c.secondary, true), "may lack")
	})
}

func TestCompletionFailsOnTruncatedImage(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		c.cutPowerOfBoth()
		c.Hosts[c.primary].Disk.TruncateFile(coldPath, block.Size)
		requireErrorText(c.completeImages(c.primary, true), "volume "+coldVolume, "awaits a resync")
	})
}

func TestPromotionOfCopiedMetadataServesLoggedWrites(t *testing.T) {
	for name, readErrorRate := range map[string]float64{"readable": 0, "unreadable": 1} {
		t.Run(name, func(t *testing.T) {
			runPayloadScenario(t, func(c *scenario) {
				logged, disk := c.flushAndCutPower(coldVolume, coldPath), c.Hosts[c.primary].Disk
				disk.Faults = world.DiskFaults{PathSuffix: coldPath, ReadErrorRate: readErrorRate}
				c.restoreAsCopy(c.primary, disk.TakeSnapshot())
				c.RunFor(time.Second)
				if c.DrawBool(0.5) {
					c.cutPower(c.primary)
					c.start(c.primary)
				}
				c.requireRefusal(c.primary, "copied")
				c.forcePromotion(c.primary)
				disk.Faults = world.DiskFaults{}
				requireNoError(c.readColdBlock(loggedIndex))
				c.requireInImage(c.primary, loggedIndex, logged)
			})
		})
	}
}

// The copy is a backup, and the image has a later write to the block of its payload.
func TestPromotionOfCopiedBackupKeepsLaterWrite(t *testing.T) {
	for name, wipesWitness := range map[string]bool{"exposed by the witness": false, "emptied witness": true} {
		t.Run(name, func(t *testing.T) {
			runPayloadScenario(t, func(c *scenario) {
				disk := c.Hosts[c.primary].Disk
				c.logColdBlock(loggedIndex)
				backup := disk.TakeSnapshot()
				later := c.logColdBlock(loggedIndex)
				c.RunFor(3 * time.Second)
				c.cutPowerOfBoth()
				c.restoreMetadataFiles(c.primary, backup)
				if c.mayRepeatTerms = wipesWitness; wipesWitness {
					c.Witness.Wipe()
				}
				c.restoreAsCopy(c.primary, disk.TakeSnapshot())
				c.RunFor(time.Second)
				c.forcePromotion(c.primary)
				c.RunFor(time.Second)
				c.requireInImage(c.primary, loggedIndex, later)
			})
		})
	}
}

// runStop returns the result of a clean stop of id.
func (c *scenario) runStop(id block.NodeID) error {
	defer c.nodes[id].exit()
	return c.runCommand(id, func(t *task.Task, p *pair.Pair) error { return p.Stop(t) })
}

func TestStopFailsUnlessImageHasLoggedWrites(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		logged, id := c.flushAndCutPower(coldVolume, coldPath), drawElement(c.simulation, bothNodes)
		c.start(id)
		c.RunFor(5 * time.Second)
		requireErrorText(c.runStop(id), "volume complete", coldVolume)
		requireNoError(c.completeImages(id, true))
		c.requireInImage(id, loggedIndex, logged)
		c.start(id)
		c.RunFor(time.Second)
		requireNoError(c.runStop(id))
	})
}

func TestStopReplaysProvenLog(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		logged, id := c.logColdBlock(loggedIndex), drawElement(c.simulation, bothNodes)
		c.crash(nodeA)
		c.crash(nodeB)
		c.Witness.SetDown(true)
		c.start(id)
		c.RunFor(time.Second)
		requireNoError(c.runStop(id))
		c.requireInImage(id, loggedIndex, logged)
	})
}

func TestImageThatBothCatalogsLackHasLoggedWritesAfterRejoin(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		backup := c.takeIdleSnapshot(c.secondary)
		c.createLoggingVolume(false)
		logged := c.flushAndCutPower(loggingVolume, loggingPath)
		c.promoteRestoredSecondary(backup)
		c.removeCatalog(c.primary)
		c.startRejoin()
		c.awaitInSync()
		require(bytes.Equal(c.Hosts[c.primary].Disk.GetDurableBlock(loggingPath, loggedIndex), logged), "the image lacks the flushed write")
	})
}
