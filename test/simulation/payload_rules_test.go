package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// Without a reboot the log needs no confirmation, so the replay itself must find the conflict.
func TestReplayAfterCrashKeepsUnexplainedContent(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.logColdWrite(imageFaults["failed writes"])
		c.crash(c.primary)
		disk := c.Hosts[c.primary].Disk
		disk.Faults = world.DiskFaults{}
		disk.DamageBlock(coldPath, 0)
		content := disk.GetCurrentBlock(coldPath, 0)
		c.start(c.primary)
		c.awaitSoleServer(c.primary, recoveryTimeout)
		c.RunFor(writeBackTime)
		c.requireColdWriteInImage()
		require(disk.ContainsBytes(quarantineDirectory, content), "the replay has overwritten block 0 without keeping its bytes")
		c.requireReport(divergence.Unverified)
	})
}

// A large write's sync fails and drops the first writes of a slow write-back, whose own sync then succeeds.
func TestWriteBackOutlastsFailedSyncOfAnotherWrite(t *testing.T) {
	const volume, loggedCount, largeBlockCount = "paced", 64, 16
	runScenario(t, func(c *scenario) {
		c.enablePayloads()
		c.isIdle = true
		c.createVolume(volume, (2*loggedCount+largeBlockCount)*block.Size)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		disk, path, a := c.Hosts[c.primary].Disk, getImagePath(volume), c.nodes[c.primary].attachments[volume]
		submitWrite := func(firstBlock, blockCount int64) {
			a.Executor.Post(func() {
				c.submit(a, &block.Request{Op: block.OpWrite, Offset: firstBlock * block.Size, Length: blockCount * block.Size}, func() {})
			})
		}
		disk.Faults = world.DiskFaults{PathSuffix: path, WriteErrorRate: 1} // The next attempt then has all payloads.
		for index := range int64(loggedCount) {
			submitWrite(2*index, 1)
		}
		c.RunFor(writeBackTime)
		disk.Faults = world.DiskFaults{PathSuffix: path, ExtraDelay: world.Delay{Min: 250 * time.Millisecond, Max: 250 * time.Millisecond}}
		var writtenIndexes []int64
		disk.OnApply = func(opPath string, op *store.Op) {
			if opPath == path && op.Kind == store.Write {
				writtenIndexes = append(writtenIndexes, op.Offset/block.Size)
			}
		}
		c.waitUntil(5*time.Second, "written back", func() bool { return len(writtenIndexes) >= loggedCount/8 })
		disk.Faults.SyncErrorRate = 1
		submitWrite(2*loggedCount, largeBlockCount)
		c.waitUntil(time.Second, "a failed sync", func() bool { return disk.GetSyncFailureTime(path) > 0 })
		disk.Faults.SyncErrorRate = 0
		disk.SetBlock(path, writtenIndexes[0], nil) // The simulated disk drops only a random subset.
		c.RunFor(10 * time.Second)
		c.requireOnDisk("a logged write", c.primary, volume, 0, 2*loggedCount*block.Size, true, anyWrite)
	})
}
