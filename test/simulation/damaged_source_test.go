package simulation

import (
	"bytes"
	"testing"

	"twindisk/internal/base/block"
)

// This test shows an open bug: a damaged block without a checksum replaces the promoted node's intact copy.
// The oracle does not excuse that, so the test runs without it.
func TestDamagedImageWithoutMetadataOverwritesUnfinishedFirstCopy(t *testing.T) {
	imagePath := getImagePath(returningName)
	runScenario(t, func(c *scenario) {
		_, metadataPaths := c.interruptFirstCopy()
		disk, promotedDisk := c.Hosts[c.primary].Disk, c.Hosts[c.secondary].Disk
		intact := bytes.Clone(promotedDisk.GetCurrentBlock(imagePath, 0))
		damaged := bytes.Clone(intact)
		damaged[block.Size-1] ^= 1
		removeFiles(disk, metadataPaths)
		disk.SetBlock(imagePath, 0, damaged)
		c.promoteSecondary()
		c.startRejoin()
		c.awaitInSync()
		require(bytes.Equal(damaged, promotedDisk.GetCurrentBlock(imagePath, 0)),
			"the damage has not reached block 0 of the promoted node, so this open bug is fixed: require the intact content here, and remove the known issue")
		require(c.RunUntil(recoveryTimeout, c.hasReportedAcceptedLoss), "the content without checksums is not reported as accepted-loss")
		require(promotedDisk.ContainsBytes(quarantineDirectory, intact), "the quarantine lacks the intact content of block 0")
	})
}
