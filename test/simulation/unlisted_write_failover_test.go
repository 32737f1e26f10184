package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// loseRecordsBesideReadError returns once the pair is in sync after an outage. Only holder has the last writeCount
// writes to faultyBlock, and cannot read that block. Its log has lost their records, or with losesLog is gone.
func (c *scenario) loseRecordsBesideReadError(holder block.NodeID, writeCount int, losesLog bool) {
	c.writeColdVolume()
	disk := c.Hosts[holder].Disk
	backup, oldContent := disk.TakeSnapshot(), disk.GetCurrentBlock(coldPath, faultyBlock)
	for range writeCount {
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
	}
	requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
	c.cutPowerOfBoth()
	c.Hosts[holder.Peer()].Disk.SetBlock(coldPath, faultyBlock, oldContent)
	disk.RestoreFile(backup, logPath)
	if losesLog {
		disk.RemoveFile(logPath)
	}
	failReadsOfFaultyBlock(disk)
	c.startBothNodes()
	c.RunFor(20 * time.Second)
	require(!c.record.Degraded, "the pair has the record %+v", c.record)
	require(c.readColdBlock(faultyBlock) != nil, "block %d was served while a copy was unreadable", faultyBlock)
}

func TestNodeDoesNotServeBlockWhoseLostWriteOnlyItsOwnLogLists(t *testing.T) {
	useBasePath(t)
	for name, test := range map[string]struct {
		writeCount int
		losesLog   bool
	}{"one write": {1, false}, "two writes": {2, false}, "one write, no log": {1, true}, "two writes, no log": {2, true}} {
		for eventName, runEvent := range map[string]func(c *scenario, holder block.NodeID){
			"no event": func(*scenario, block.NodeID) {},
			"restart": func(c *scenario, holder block.NodeID) {
				c.crash(holder)
				c.crash(holder.Peer())
				c.startBothNodes()
				c.RunFor(20 * time.Second)
			},
			"failover": func(c *scenario, holder block.NodeID) {
				c.crash(holder)
				c.awaitSoleRole(holder.Peer(), recoveryTimeout)
			},
		} {
			t.Run(name+","+eventName, func(t *testing.T) {
				runForEachRole(t, func(c *scenario, holder block.NodeID) {
					c.loseRecordsBesideReadError(holder, test.writeCount, test.losesLog)
					runEvent(c, holder)
					require(c.readColdBlock(faultyBlock) != nil, "block %d was served without a readable copy of its last write", faultyBlock)
					c.requireLostWriteIsCopied(holder)
				})
			})
		}
	}
}
