package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// interruptFirstCopy leaves both nodes down, and the secondary with a part of the returning volume.
// It returns the primary's disk from before the latest write of each block, and the paths of that volume's metadata.
func (c *scenario) interruptFirstCopy() (backup world.DiskSnapshot, metadataPaths []string) {
	c.excludeSecondary()
	disk, earlierPaths := c.Hosts[c.primary].Disk, c.listMetadataPaths(c.primary)
	c.createVolume(returningName, returningBlockCount*block.Size)
	c.fillReturningVolume()
	metadataPaths = slices.DeleteFunc(c.listMetadataPaths(c.primary), func(path string) bool { return slices.Contains(earlierPaths, path) })
	backup = disk.TakeSnapshot()
	c.fillReturningVolume()
	c.start(c.secondary)
	require(c.RunUntil(recoveryTimeout, func() bool {
		return slices.Contains(c.Hosts[c.secondary].Disk.ListPaths(), getImagePath(returningName)) && c.hasCopiedBlock(0)
	}), "the copy has not started after %v", recoveryTimeout)
	c.cutPower(c.primary)
	c.RunFor(time.Second)
	c.stopAndWait(c.secondary)
	require(!c.hasCopiedBlock(lastReturningBlock), "the copy ended before the power loss")
	return backup, metadataPaths
}

func removeFiles(disk *world.Disk, paths []string) {
	for _, path := range paths {
		disk.RemoveFile(path)
	}
}

func TestOutdatedPeerOverwritesNoUnfinishedFirstCopy(t *testing.T) {
	imagePath := getImagePath(returningName)
	for name, damageDisk := range map[string]func(*world.Disk, world.DiskSnapshot, []string){
		"missing image": func(disk *world.Disk, _ world.DiskSnapshot, metadataPaths []string) {
			removeFiles(disk, append(metadataPaths, imagePath))
		},
		"truncated image": func(disk *world.Disk, _ world.DiskSnapshot, metadataPaths []string) {
			removeFiles(disk, metadataPaths)
			disk.TruncateFile(imagePath, block.Size)
		},
		"zeroed image": func(disk *world.Disk, _ world.DiskSnapshot, metadataPaths []string) {
			removeFiles(disk, metadataPaths)
			for index := range int64(returningBlockCount) {
				disk.SetBlock(imagePath, index, make([]byte, block.Size))
			}
		},
		"backup": func(disk *world.Disk, backup world.DiskSnapshot, _ []string) { disk.Restore(backup) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				backup, metadataPaths := c.interruptFirstCopy()
				disk := c.Hosts[c.primary].Disk
				expected := bytes.Clone(c.Hosts[c.secondary].Disk.GetCurrentBlock(imagePath, 0))
				damageDisk(disk, backup, metadataPaths)
				c.promoteSecondary()
				c.startRejoin()
				if c.DrawBool(0.5) { // The next connection must decide alike.
					require(c.RunUntil(recoveryTimeout, func() bool { return bytes.Equal(expected, disk.GetCurrentBlock(imagePath, 0)) }), "block 0 has not reached the peer")
					c.cutPower(c.primary)
					c.start(c.primary)
				}
				c.awaitInSync()
				c.requireReadable(returningName, 0, block.Size)
				c.requireIdentical(returningName, 0, 1)
				require(bytes.Equal(expected, disk.GetCurrentBlock(imagePath, 0)), "the outdated image has replaced the copied block")
				require(c.readLastReturningBlock() != nil, "a block that no node has was served")
			})
		})
	}
}

func TestImageWithoutMetadataCompletesUnfinishedFirstCopy(t *testing.T) {
	runScenario(t, func(c *scenario) {
		_, metadataPaths := c.interruptFirstCopy()
		expected := c.copyReturningBlock(lastReturningBlock)
		removeFiles(c.Hosts[c.primary].Disk, metadataPaths)
		c.promoteSecondary()
		c.startRejoin()
		c.requireReturnedContent(expected)
		require(c.hasReportedAcceptedLoss(), "the content without checksums is not reported")
	})
}
