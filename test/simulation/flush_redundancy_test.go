package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// Both nodes lose power directly after a flush. One node's log loses its last batches, and its peer is restored.
func TestFlushedWriteOutlivesRollbackOfLog(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpWrite, Length: block.Size, FUA: true}))
		c.RunFor(2 * settleTime)
		disk, peerDisk := c.Hosts[c.primary].Disk, c.Hosts[c.secondary].Disk
		backup, peerBackup := disk.TakeSnapshot(), peerDisk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
		c.cutPower(c.primary)
		c.cutPower(c.secondary)
		disk.RestoreFile(backup, logPath)
		peerDisk.Restore(peerBackup)
		c.start(c.primary)
		c.start(c.secondary)
		c.RunFor(20 * time.Second)
		c.requireOnDisk("a flushed write", c.primary, coldVolume, 0, block.Size, anyWrite)
	})
}
