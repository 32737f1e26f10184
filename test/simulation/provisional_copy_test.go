package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

func TestUnfinishedFirstCopyOverwritesNoUndatedData(t *testing.T) {
	imagePath := getImagePath(returningName)
	for name, damageDisk := range map[string]func(*world.Disk, world.DiskSnapshot, []string){
		"truncated image": func(disk *world.Disk, _ world.DiskSnapshot, metadataPaths []string) {
			removeFiles(disk, metadataPaths)
			disk.TruncateFile(imagePath, lastReturningBlock*block.Size)
		},
		"restored metadata": func(disk *world.Disk, backup world.DiskSnapshot, _ []string) { disk.Restore(backup) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				backup, metadataPaths := c.interruptFirstCopy()
				disk, promotedDisk := c.Hosts[c.primary].Disk, c.Hosts[c.secondary].Disk
				copied, latest := bytes.Clone(promotedDisk.GetCurrentBlock(imagePath, 0)), slices.Repeat([]byte{0x5a}, block.Size)
				damageDisk(disk, backup, metadataPaths)
				disk.SetBlock(imagePath, 0, latest) // It stands for a write that followed the copy.
				c.promoteSecondary()
				c.startRejoin()
				for range 2 { // The next connection must decide alike.
					c.awaitInSync()
					require(bytes.Equal(latest, disk.GetCurrentBlock(imagePath, 0)), "the unfinished copy has replaced block 0 of the peer")
					require(bytes.Equal(copied, promotedDisk.GetCurrentBlock(imagePath, 0)), "the peer has replaced block 0 of the unfinished copy")
					require(c.RunUntil(recoveryTimeout, c.hasReportedAcceptedLoss), "the unfinished copy is not reported as accepted-loss")
					c.stopAndWait(c.primary)
					c.start(c.primary)
				}
			})
		})
	}
}

func TestUnfinishedFirstCopyOverwritesNoBrieflyUnreadableData(t *testing.T) {
	imagePath := getImagePath(returningName)
	runScenario(t, func(c *scenario) {
		_, metadataPaths := c.interruptFirstCopy()
		disk, latest := c.Hosts[c.primary].Disk, slices.Repeat([]byte{0x5a}, block.Size)
		removeFiles(disk, metadataPaths)
		disk.TruncateFile(imagePath, lastReturningBlock*block.Size)
		disk.SetBlock(imagePath, 0, latest) // It stands for a write that followed the copy.
		disk.MarkUnreadable(imagePath, 0)
		c.promoteSecondary()
		c.startRejoin()
		c.RunFor(5 * time.Second)
		require(disk.IsUnreadable(imagePath, 0), "the unfinished copy has replaced the unreadable block 0 of the peer")
		disk.SetBlock(imagePath, 0, latest) // The read error ends.
		c.awaitInSync()
		c.RunFor(recoveryTimeout)
		require(bytes.Equal(latest, disk.GetCurrentBlock(imagePath, 0)), "the unfinished copy has replaced block 0 of the peer")
	})
}
