package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

func TestImageCheckResumesOnlyAfterCleanStopWithUnchangedImage(t *testing.T) {
	const minCheckedBytes, spreadBytes = 2 << 30, spreadCount * spreadBlocks * block.Size
	for name, test := range map[string]struct {
		interrupt     func(c *scenario, id block.NodeID)
		keepsProgress bool
	}{
		"clean stop": {func(c *scenario, id block.NodeID) { c.stopAndWait(id) }, true},
		"crash after a clean restart": {func(c *scenario, id block.NodeID) {
			c.stopAndWait(id)
			c.start(id)
			c.awaitInSync()
			requireNoError(c.writeBlocks(c.record.Primary, spreadVolume, 0, 1))
			c.crash(id)
		}, false},
		"changed image": {func(c *scenario, id block.NodeID) {
			disk := c.Hosts[id].Disk
			backup := disk.TakeSnapshot()
			c.stopAndWait(id)
			disk.RestoreFile(backup, getImagePath(spreadVolume))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, id block.NodeID) {
				c.createSpreadVolume()
				c.crash(id)
				c.delayDisk(id, 40*time.Millisecond)
				c.start(id)
				c.waitUntil(recoveryTimeout, "partly checked", func() bool {
					return c.getUncheckedBytes(id) > 0 && c.getUncheckedBytes(id) < spreadBytes-minCheckedBytes
				})
				before := c.getUncheckedBytes(id)
				test.interrupt(c, id)
				c.start(id)
				c.waitUntil(recoveryTimeout, "started", func() bool { return c.isUp(id) })
				after := c.getUncheckedBytes(id)
				require(after > 0 && (after <= before) == test.keepsProgress && (after >= spreadBytes) != test.keepsProgress, "%d bytes are unchecked, and %d before the restart", after, before)
				c.awaitCheckedImages(id)
			})
		})
	}
}

func (c *scenario) getUncheckedBytes(id block.NodeID) (uncheckedBytes int64) {
	if !c.isUp(id) {
		return 0
	}
	for _, images := range c.getStatus(id).Unchecked {
		if images.Node == id {
			uncheckedBytes += images.TotalBytes - images.DoneBytes
		}
	}
	return uncheckedBytes
}
