package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// A growth erases no foreign data on an image that was absent during the command.

func (c *scenario) requireForeignDataBeyondVolume(id block.NodeID) {
	require(c.Hosts[id].Disk.GetCurrentBlock(grownPath, grownBlockCount-1)[0] != 0, "node %s has erased the data beyond the volume", id)
}

func TestOfflineVolumeDoesNotGrow(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createVolumeOnUsedImages()
		c.excludeSecondary()
		c.stopAndWait(c.primary)
		returnImage := hideImage(c.Hosts[c.primary].Disk, grownPath)
		c.start(c.primary)
		c.awaitSoleRole(c.primary, recoveryTimeout)
		requireErrorText(c.runCommand(c.primary, growVolume), "cannot grow", "offline")
		returnImage()
		c.RunFor(30 * time.Second)
		requireErrorText(c.runCommand(c.primary, growVolume), "holds data beyond")
		c.requireForeignDataBeyondVolume(c.primary)
	})
}

func TestMissedGrowthOfReturningImageErasesNoData(t *testing.T) {
	for name, losesCatalog := range map[string]bool{"absent image": false, "lost catalog": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.createVolumeOnUsedImages()
				c.stopAndWait(c.secondary)
				c.awaitSoleServer(c.primary, 5*time.Second)
				c.acceptImage(c.primary, grownPath)
				requireNoError(c.runCommand(c.primary, growVolume))
				returnImage := hideImage(c.Hosts[c.secondary].Disk, grownPath)
				if losesCatalog {
					c.removeCatalog(c.secondary)
				}
				c.start(c.secondary)
				c.RunFor(time.Second)
				returnImage()
				c.RunFor(40 * time.Second)
				c.requireForeignDataBeyondVolume(c.secondary)
				c.requireProblems(c.secondary, "holds data beyond")
				c.acceptImage(c.secondary, grownPath)
				c.awaitInSync()
			})
		})
	}
}
