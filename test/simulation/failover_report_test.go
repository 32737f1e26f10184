package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

func TestFailoverIsUnsafeWhileSecondaryHasUnrepairedBlock(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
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

func TestFailoverIsSafeBesideBlockThatIsLostOnBothNodes(t *testing.T) {
	runChecked(t, 2, func(r *checkedRun) {
		b := r.drawColdBlock()
		r.flipBit(nodeA, b)
		r.flipBit(nodeB, b)
		require(r.readBlock(b) != nil, "the damaged block %d of %s was served", b.index, b.volume)
		require(r.RunUntil(time.Minute, func() bool {
			status := r.getStatus(r.primary)
			return status.UnrepairedDivergences > 0 && status.CanFailOver
		}), "the primary has the status %+v", r.getStatus(r.primary))
	})
}
