package simulation

import (
	"testing"
	"time"

	"twindisk/internal/membership"
)

func TestFailoverIsUnsafeWhileSecondaryHasUnrepairedBlock(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode membership.Node) {
		c.writeColdVolume()
		failReadsOfFaultyBlock(c.Hosts[faultyNode].Disk)
		c.runVerify()
		c.RunFor(time.Minute)
		for _, id := range bothNodes {
			status := c.getStatus(id)
			require(status.UnrepairedDivergences > 0 && status.WouldTakeOver, "node %s has the status %+v", id, status)
			require(status.CanFailOver == (faultyNode == c.primary), "node %s has the status %+v", id, status)
		}
		c.Hosts[faultyNode].Disk.OnApply = nil
		c.runVerify()
		c.awaitSafeFailover()
	})
}
