package simulation

import (
	"testing"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

func (c *scenario) discardColdBlocks(first, count int64) error {
	return c.execute(coldVolume, &block.Request{Op: block.OpZero, Offset: first * block.Size, Length: count * block.Size})
}

func TestFullSoleNodeDiscardsWrite(t *testing.T) {
	for name, test := range map[string]struct{ first, count int64 }{
		"whole volume": {0, coldBlockCount}, "written blocks": {0, loggedBlockCount}, "one written block": {1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeAloneBeforeFaults(imageFaults["full disk"])
				requireNoError(c.discardColdBlocks(test.first, test.count))
				c.requireColdWriteReadable()
				if c.Random.IntN(2) == 0 {
					requireNoError(c.execute(coldVolume, &block.Request{Op: block.OpFlush}))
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

func TestDiscardFreesSpaceAfterManyFailedWrites(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeAloneBeforeFaults(world.DiskFaults{PathSuffix: ".img", IsFull: true})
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
