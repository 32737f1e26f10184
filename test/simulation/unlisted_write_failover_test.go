package simulation

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
)

// loseRecordsBesideReadError returns once the pair is in sync after an outage. Only the log of the peer of holder lists the last writeCount
// writes to faultyBlock, and holder cannot read that block. Its copy has the first keptCount of them, and the peer's has none.
// If losesLog is set, holder loses all its log files, and so its checksums.
func (c *scenario) loseRecordsBesideReadError(holder block.NodeID, writeCount, keptCount int, losesLog bool) {
	c.writeColdVolume()
	disk := c.Hosts[holder].Disk
	backup, contents := disk.TakeSnapshot(), [][]byte{disk.GetCurrentBlock(coldPath, faultyBlock)}
	disk.HoldWrites(groupLogPath) // The power loss precedes the next background commit.
	for range writeCount {
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		contents = append(contents, disk.GetCurrentBlock(coldPath, faultyBlock))
	}
	c.Hosts[holder].PowerOff()
	c.Hosts[holder.Peer()].PowerOff()
	disk.HoldWrites("")
	writes := c.histories[coldVolume][faultyBlock*sectorsPerBlock]
	for _, w := range writes[len(writes)-writeCount+keptCount:] {
		w.isSaved = false
	}
	disk.SetBlock(coldPath, faultyBlock, contents[keptCount])
	c.Hosts[holder.Peer()].Disk.SetBlock(coldPath, faultyBlock, contents[0])
	for _, path := range c.listMetadataPaths(holder) {
		if losesLog && (strings.Contains(path, ".log") || strings.HasPrefix(path, groupLogPath)) {
			disk.RemoveFile(path)
		} else if strings.HasSuffix(path, ".log") {
			disk.RestoreFile(backup, path)
		}
	}
	failReadsOfFaultyBlock(disk)
	c.startBothNodes()
	c.RunFor(20 * time.Second)
	require(!c.record.Degraded, "the pair has the record %+v", c.record)
	require(c.readColdBlock(faultyBlock) != nil, "block %d was served while a copy was unreadable", faultyBlock)
}

func TestNodeDoesNotServeBlockWhoseLostWriteOnlyItsOwnLogLists(t *testing.T) {
	for name, test := range map[string]struct {
		writeCount, keptCount int
		losesLog              bool
	}{
		"write is kept": {1, 1, false}, "write is lost": {1, 0, false}, "two writes are kept": {2, 2, false}, "two writes are lost": {2, 0, false},
		"write is kept without a log": {1, 1, true}, "write is lost with the log": {1, 0, true}, "two writes are lost with the log": {2, 0, true},
	} {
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
			if name == "two writes are lost" && eventName == "failover" {
				continue // TestRejectionForSeveralUnsharedWritesOverwritesNeitherCopy has that case.
			}
			t.Run(name+","+eventName, func(t *testing.T) {
				runForEachRole(t, func(c *scenario, holder block.NodeID) {
					c.loseRecordsBesideReadError(holder, test.writeCount, test.keptCount, test.losesLog)
					runEvent(c, holder)
					require(c.readColdBlock(faultyBlock) != nil, "block %d was served without a readable copy of its last write", faultyBlock)
					c.requireLostWriteIsCopied(holder)
				})
			})
		}
	}
}

// The rejection keeps only the checksum of the last write, so it cannot tell what the other copy lacks.
func TestRejectionForSeveralUnsharedWritesOverwritesNeitherCopy(t *testing.T) {
	for name, keptCount := range map[string]int{"first write is kept": 1, "writes are lost, failover": 0} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, holder block.NodeID) {
				c.loseRecordsBesideReadError(holder, 2, keptCount, false)
				if keptCount == 0 {
					c.crash(holder)
					c.awaitSoleRole(holder.Peer(), recoveryTimeout)
				}
				disk := c.Hosts[holder].Disk
				content := disk.GetCurrentBlock(coldPath, faultyBlock)
				disk.OnApply = nil
				c.endFaults()
				require(c.readColdBlock(faultyBlock) != nil, "block %d was served without a checksum of either copy", faultyBlock)
				require(bytes.Equal(content, disk.GetCurrentBlock(coldPath, faultyBlock)), "the copy of node %s was overwritten", holder)
				c.repair(admin.RepairSpec{Scope: admin.Scope{Volume: coldVolume}, Source: holder, AcceptsLoss: true})
				c.requireLostWriteIsCopied(holder)
			})
		})
	}
}

// The peer of holder has kept an unflushed write that holder has lost, and has alone recorded a later one. No log is damaged.
func TestFallbackReplacesOlderCopyAfterUnsharedWrite(t *testing.T) {
	for name, isReadmittedFirst := range map[string]bool{"readable at its return": false, "readable after its readmission": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeColdVolume()
				holder, disk, peerDisk := c.secondary, c.Hosts[c.secondary].Disk, c.Hosts[c.primary].Disk
				oldContent := disk.GetCurrentBlock(coldPath, faultyBlock)
				c.Witness.SetDown(true)
				requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
				newContent := disk.GetCurrentBlock(coldPath, faultyBlock)
				c.Hosts[holder].PowerOff()
				a := c.nodes[c.primary].attachments[coldVolume]
				a.Executor.Post(func() {
					c.submit(a, &block.Request{Op: block.OpWrite, Offset: faultyBlock * block.Size, Length: block.Size}, func() {})
				})
				c.RunFor(commitTime)
				c.Hosts[holder.Peer()].PowerOff()
				disk.SetBlock(coldPath, faultyBlock, oldContent)
				peerDisk.SetBlock(coldPath, faultyBlock, newContent)
				failReadsOfFaultyBlock(disk)
				c.Witness.SetDown(false)
				c.startBothNodes()
				c.RunFor(20 * time.Second)
				c.crash(holder)
				c.awaitSoleRole(holder.Peer(), recoveryTimeout)
				if isReadmittedFirst {
					c.start(holder)
					c.awaitInSync()
				}
				c.requireLostWriteIsCopied(holder)
			})
		})
	}
}
