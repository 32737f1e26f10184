package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

func TestReconnectionAfterOutageFailsNoSplitWrite(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		c.cutPowerOfBoth()
		for _, host := range c.Hosts {
			failReadsOfFaultyBlock(host.Disk) // That prolongs the resync, also if the primary's write has outlasted the power loss.
		}
		c.start(nodeA)
		c.start(nodeB)
		c.waitUntil(recoveryTimeout, "resyncing", func() bool {
			return c.getStatus(c.primary).Resync.Running && c.nodes[c.primary].attachments[coldVolume] != nil
		})
		c.Hosts[c.secondary].Disk.Faults.WriteDelay = 200 * time.Millisecond
		c.After(100*time.Millisecond, func() {
			c.crash(c.secondary)
			c.Hosts[c.secondary].Disk.Faults.WriteDelay = 0
			c.start(c.secondary)
		})
		a, requests := c.nodes[c.primary].attachments[coldVolume], listStream(64*block.Size+block.SectorSize, 2*block.Size, 4)
		pendingCount := len(requests)
		a.Executor.Post(func() {
			for _, request := range requests {
				c.submit(a, request, func() { pendingCount-- })
			}
		})
		c.waitUntil(recoveryTimeout, "answered", func() bool { return pendingCount == 0 })
		for _, request := range requests {
			requireNoError(request.Err)
		}
		c.requireReadable(coldVolume, 64*block.Size, 9*block.Size)
	})
}
