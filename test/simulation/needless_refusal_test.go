package simulation

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/test/simulation/world"
)

// In each test here a read needs the only intact copy while a resync runs.

func (c *scenario) awaitPrimaryExport(volume string) {
	c.waitUntil(recoveryTimeout, "served", func() bool { return c.getStatus(c.primary).Serving && c.nodes[c.primary].attachments[volume] != nil })
}

// startResyncOfRestoredSecondary leaves the primary serving beside a slow secondary that was restored, and never excluded.
func (c *scenario) startResyncOfRestoredSecondary() {
	c.isIdle = true
	c.takeSnapshot(c.secondary)
	c.createVolume("bulk", bulkRangeCount*bulkStride*block.Size)
	for index := range int64(bulkRangeCount) {
		requireNoError(c.writeBlocks(c.primary, "bulk", index*bulkStride, 1))
	}
	c.RunFor(settleDuration)
	c.crash(c.primary)
	c.crash(c.secondary)
	c.Hosts[c.secondary].Disk.Restore(*c.snapshots[c.secondary])
	c.delayDisk(c.secondary, 20*time.Millisecond)
	c.start(c.secondary)
	c.start(c.primary)
	c.awaitPrimaryExport(volumeNames[0])
}

// The write fails on the primary's full disk, and succeeds on the restored secondary, which was never excluded. The primary cannot store that later version.
func TestReadSucceedsAfterRefusedWriteDuringResync(t *testing.T) {
	for name, endFault := range map[string]func(c *scenario){
		"space freed": func(c *scenario) { c.Hosts[c.primary].Disk.Faults = world.DiskFaults{} },
		"peer lost": func(c *scenario) {
			c.crash(c.secondary)
			c.RunFor(2 * time.Second)
		},
		"resync ended": func(c *scenario) {
			c.delayDisk(c.secondary, 0)
			c.waitUntil(recoveryTimeout, "in sync", c.isInSync)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.startResyncOfRestoredSecondary()
				c.Hosts[c.primary].Disk.Faults = world.DiskFaults{IsFull: true, PathSuffix: ".img"}
				const holeIndex = 2 * areaBlocks
				err := c.writeBlocks(c.primary, volumeNames[0], holeIndex, 16)
				require(errors.Is(err, block.ErrNoSpace), "a write that needs space ended with %v", err)
				readBlock := func() error {
					return c.execute(volumeNames[0], &block.Request{Op: block.OpRead, Offset: holeIndex * block.Size, Length: block.Size})
				}
				requireNoError(readBlock())
				endFault(c)
				requireNoError(readBlock())
			})
		})
	}
}

// The primary's image is healthy. Its log refuses the record of the write, and then that of the repair.
func TestReadSucceedsAfterFailedLogWriteDuringResync(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.startResyncOfRestoredSecondary()
		c.waitUntil(recoveryTimeout, "resyncing", func() bool { return c.getStatus(c.primary).Resync.Running })
		disk, volume := c.Hosts[c.primary].Disk, volumeNames[0]
		disk.Faults = world.DiskFaults{WriteErrorRate: 1, PathSuffix: logPath}
		const holeIndex = 2 * areaBlocks
		err := c.writeBlocks(c.primary, volume, holeIndex, 1)
		require(errors.Is(err, block.ErrIO), "a write without a log commit ended with %v", err)
		require(bytes.Equal(disk.GetCurrentBlock(getImagePath(volume), holeIndex), zeroContent), "the failed write has changed the primary's copy")
		disk.Faults = world.DiskFaults{}
		c.requireReadable(volume, holeIndex*block.Size, block.Size)
	})
}

// Only the primary records the write. The truncation makes the secondary no source, so both nodes have a storage fault.
func TestBadSectorIsUnreadableDuringResyncOfTruncatedImage(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 2)) // The truncation removes the second block.
		c.RunFor(settleDuration)
		c.Witness.SetDown(true)
		c.RunFor(300 * time.Millisecond)
		c.Network.Cut()
		a := c.nodes[c.primary].attachments[coldVolume]
		a.Executor.Post(func() {
			c.submit(a, &block.Request{Op: block.OpWrite, Offset: faultyBlock * block.Size, Length: block.Size}, func() {})
		})
		c.RunFor(commitTime)
		c.crash(c.secondary)
		c.cutPower(c.primary)
		c.Hosts[c.primary].Disk.MarkUnreadable(coldPath, faultyBlock)
		c.Hosts[c.secondary].Disk.TruncateFile(coldPath, (faultyBlock+1)*block.Size)
		c.heal(c.primary)
		c.start(c.secondary)
		c.start(c.primary)
		c.awaitPrimaryExport(coldVolume)
		require(c.readColdBlock(faultyBlock) != nil, "block %d was served from a replaced image", faultyBlock)
		c.awaitInSync()
		scope := admin.Scope{Volume: coldVolume, Offset: faultyBlock * block.Size, Length: block.Size}
		c.repair(admin.RepairSpec{Scope: scope, Source: c.secondary, AcceptsLoss: true, OverwritesUnreadable: true})
		requireNoError(c.readColdBlock(faultyBlock))
		c.awaitRepairs()
	})
}
