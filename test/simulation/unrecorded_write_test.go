package simulation

import (
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// The two histories here leave the same evidence: both nodes have lost power, only the primary's log lists a write, and the primary's copy is unreadable.
// In the first, that copy is the only one of an acknowledged write. So the secondary's copy must not stand in the second either.

func TestWriteSurvivesReadErrorBesideRolledBackLog(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeColdVolume()
		disk, peerDisk := c.Hosts[c.primary].Disk, c.Hosts[c.secondary].Disk
		backup, oldContent := peerDisk.TakeSnapshot(), peerDisk.GetCurrentBlock(coldPath, faultyBlock)
		peerDisk.HoldWrites(groupLogPath) // The power loss precedes the next background commit.
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		newContent := disk.GetCurrentBlock(coldPath, faultyBlock)
		c.Hosts[c.secondary].PowerOff()
		c.Hosts[c.primary].PowerOff()
		peerDisk.HoldWrites("")
		disk.SetBlock(coldPath, faultyBlock, newContent)
		peerDisk.SetBlock(coldPath, faultyBlock, oldContent)
		for _, path := range c.listMetadataPaths(c.secondary) {
			if strings.HasSuffix(path, ".log") {
				peerDisk.RestoreFile(backup, path)
			}
		}
		failReadsOfFaultyBlock(disk)
		c.startBothNodes()
		c.RunFor(15 * time.Second)
		require(c.readColdBlock(faultyBlock) != nil, "block %d was served without a readable copy of its last write", faultyBlock)
		c.requireLostWriteIsCopied(c.primary)
	})
}

func TestOracleAllowsFailedReadBesideWriteThatPeerNeverReceived(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		r := startCheckedRun(s)
		r.isIdle = true
		r.RunFor(settleTime)
		r.Witness.SetDown(true)
		r.cutPower(r.secondary)
		volume := volumeNames[0]
		a := r.nodes[r.primary].attachments[volume]
		a.Executor.Post(func() {
			r.submit(a, &block.Request{Op: block.OpWrite, Offset: faultyBlock * block.Size, Length: block.Size}, func() {})
		})
		r.RunFor(commitTime)
		r.cutPower(r.primary)
		r.Hosts[r.primary].Disk.Faults.PathSuffix, r.Hosts[r.primary].Disk.Faults.ReadErrorRate = ".img", 1
		r.Witness.SetDown(false)
		r.startBothNodes()
		r.RunFor(15 * time.Second)
		err := r.execute(volume, &block.Request{Op: block.OpRead, Offset: faultyBlock * block.Size, Length: block.Size})
		require(err != nil, "block %d was served beside an unreadable copy that may hold a later write", faultyBlock)
		r.requireCorrectOutcome()
	})
}
