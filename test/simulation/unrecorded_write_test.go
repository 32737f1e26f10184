package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// In both histories here, both nodes have lost power, only the primary's log lists a write, and the primary's copy is unreadable.
// In the first, that copy is the only one of a flushed write. In the second, the record is open, and the secondary's copy stands.

func TestWriteSurvivesReadErrorBesideRolledBackLog(t *testing.T) {
	useBasePath(t)
	runScenario(t, func(c *scenario) {
		c.writeColdVolume()
		disk, peerDisk := c.Hosts[c.primary].Disk, c.Hosts[c.secondary].Disk
		backup, oldContent := peerDisk.TakeSnapshot(), peerDisk.GetCurrentBlock(coldPath, faultyBlock)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
		c.Hosts[c.secondary].PowerOff()
		c.Hosts[c.primary].PowerOff()
		peerDisk.SetBlock(coldPath, faultyBlock, oldContent)
		peerDisk.RestoreFile(backup, logPath)
		failReadsOfFaultyBlock(disk)
		c.startBothNodes()
		c.RunFor(15 * time.Second)
		require(c.readColdBlock(faultyBlock) != nil, "block %d was served without a readable copy of its last write", faultyBlock)
		c.requireLostWriteIsCopied(c.primary)
	})
}

func TestReadSucceedsBesideWriteThatPeerNeverReceived(t *testing.T) {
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
		r.requireReadable(volume, faultyBlock*block.Size, block.Size)
		r.requireCorrectOutcome()
	})
}
