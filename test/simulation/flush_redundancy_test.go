package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// Both nodes lose power directly after a flush. One node's log loses its last batches, and its peer is restored.
func TestFlushedWriteIsKeptAfterRollbackOfBothLogs(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpWrite, Length: block.Size, FUA: true}))
		c.RunFor(2 * settleTime)
		disk, peerDisk := c.Hosts[c.primary].Disk, c.Hosts[c.secondary].Disk
		backup, peerBackup := disk.TakeSnapshot(), peerDisk.TakeSnapshot()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
		flushed := disk.GetCurrentBlock(coldPath, 0)
		c.cutPower(c.primary)
		c.cutPower(c.secondary)
		disk.RestoreFile(backup, logPath)
		peerDisk.Restore(peerBackup)
		c.start(c.primary)
		c.start(c.secondary)
		c.RunFor(20 * time.Second)
		// No log has the write, so it equals damage. The repair keeps and reports it.
		isKept := slices.ContainsFunc(c.Hosts[:], func(host *world.Host) bool { return host.Disk.ContainsBytes(quarantineDirectory, flushed) })
		require(bytes.Equal(disk.GetCurrentBlock(coldPath, 0), flushed) || isKept && len(c.reports) > 0, "the flushed write has left no trace")
	})
}
