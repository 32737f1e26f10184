package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

func (c *scenario) discardColdBlocks(first, count int64) error {
	return c.execute(coldVolume, &block.Request{Op: block.OpZero, Offset: first * block.Size, Length: count * block.Size})
}

func TestFullSoleNodeDiscardsLoggedWrite(t *testing.T) {
	for name, test := range map[string]struct {
		first, count int64
		isFlushable  bool
	}{"whole volume": {0, coldBlockCount, true}, "logged blocks": {0, loggedBlockCount, true}, "one logged block": {1, 1, false}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.logColdWrite(imageFaults["full disk"])
				requireNoError(c.discardColdBlocks(test.first, test.count))
				c.requireColdWriteReadable()
				if c.Random.IntN(2) == 0 {
					err := c.execute(coldVolume, &block.Request{Op: block.OpFlush})
					require((err == nil) == test.isFlushable, "the flush has returned %v", err)
				}
				c.cutPower(c.primary)
				c.start(c.primary)
				c.awaitSoleServer(c.primary, recoveryTimeout)
				c.requireColdWriteReadable()
				c.requireRecovery()
			})
		})
	}
}

func TestDiscardFreesSpaceForWriteBackWhileGroupLogIsFull(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.logColdWrite(world.DiskFaults{PathSuffix: ".img", IsFull: true})
		// Each volume accepts payloads until its first write-back has failed.
		pendingCount := 0
		for range 2000 {
			pendingCount++
			a, request := c.nodes[c.primary].attachments[coldVolume], &block.Request{Op: block.OpWrite, Offset: int64(pendingCount%8) * 8 * block.Size, Length: 8 * block.Size}
			a.Executor.Post(func() { c.submit(a, request, func() { pendingCount-- }) })
		}
		c.waitUntil(recoveryTimeout, "answered", func() bool { return pendingCount == 0 })
		disk := c.Hosts[c.primary].Disk
		disk.OnApply = func(path string, op *store.Op) {
			if path == coldPath && op.Kind == store.Discard && op.Offset+op.Length == coldBlockCount*block.Size {
				disk.Faults.IsFull = false
			}
		}
		requireNoError(c.discardColdBlocks(0, coldBlockCount))
		c.requireColdWriteReadable()
		c.requireRecovery()
	})
}

func TestPeerTakesOverFromFullSoleNode(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.logColdWrite(imageFaults["full disk"])
		c.start(c.secondary)
		servesInSync := func() bool { return !c.record.Degraded && c.getStatus(c.primary).CanFailOver }
		require(!c.RunUntil(10*time.Second, servesInSync), "the pair is in sync although the primary's image lacks a write")
		c.awaitSoleServer(c.secondary, 10*time.Second)
		c.requireOnDisk("a logged write", c.secondary, coldVolume, 0, loggedBlockCount*block.Size, true, anyWrite)
		c.requireColdWriteReadable()
		require(!c.RunUntil(20*time.Second, func() bool { return !c.record.Degraded }), "a node whose image lacks a logged write was readmitted")
		c.requireRecovery()
		c.requireColdWriteInImage()
	})
}
