package simulation

import (
	"bytes"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// A comparison of block 1 closes the later write on the secondary, while a slow write keeps the earlier one pending there.
func TestSecondaryClosesOverlappingWritesInOrder(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, 200, 1))
		a, disk := c.nodes[c.primary].attachments[coldVolume], c.Hosts[c.primary].Disk
		disk.Faults = world.DiskFaults{PathSuffix: coldPath, WriteDelay: 500 * time.Millisecond}
		slowWrite := &block.Request{Op: block.OpWrite, Offset: 100 * block.Size, Length: block.Size}
		a.Executor.Post(func() { c.submit(a, slowWrite, func() {}) })
		c.RunFor(50 * time.Millisecond)
		disk.Faults = world.DiskFaults{}
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 2))
		disk.DamageBlock(coldPath, 1) // Its read starts the comparison, as verify does without any fault.
		requireNoError(c.readColdBlock(1))
		c.RunFor(600 * time.Millisecond)
		c.crash(c.primary)
		c.awaitSoleServer(c.secondary, 10*time.Second)
		requireNoError(c.executeOn(c.secondary, coldVolume, &block.Request{Op: block.OpRead, Length: block.Size}))
	})
}

// The backup's dirty set lacks a block that was copied before it, and written again after it.
func TestTargetOfFirstCopyIsRestoredToEarlierPartOfIt(t *testing.T) {
	runScenario(t, func(c *scenario) {
		const writeCount = 1000
		c.isIdle = true
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.createVolume("bulk", writeCount*bulkStride*block.Size)
		for index := range int64(writeCount) {
			requireNoError(c.writeBlocks(c.primary, "bulk", index*bulkStride, 1))
		}
		path, disk := getImagePath("bulk"), c.Hosts[c.secondary].Disk
		c.delayDisk(c.secondary, 20*time.Millisecond)
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "partly copied", func() bool { return len(disk.ListDataBlocks(path)) > writeCount*3/4 })
		c.takeSnapshot(c.secondary)
		requireNoError(c.writeBlocks(c.primary, "bulk", 0, 1))
		requireNoError(c.execute("bulk", &block.Request{Op: block.OpFlush}))
		c.cutPower(c.secondary)
		disk.Restore(*c.snapshots[c.secondary])
		disk.Faults = world.DiskFaults{}
		c.start(c.secondary)
		c.awaitInSync()
		isEqual := bytes.Equal(disk.GetCurrentBlock(path, 0), c.Hosts[c.primary].Disk.GetCurrentBlock(path, 0))
		require(isEqual, "the pair is in sync, and the secondary lacks a flushed write")
	})
}
