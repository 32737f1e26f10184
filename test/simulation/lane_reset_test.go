package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// laneBlockCount makes a write large enough for a lane.
const laneBlockCount = 16

// resetUnusedLane resets the first lane of a new link, which the pair does not notice.
func (c *scenario) resetUnusedLane() {
	c.createColdVolume()
	c.RunFor(settleTime)
	c.crashAndRestart(c.secondary)
	c.endFaults()
	c.RunFor(settleTime)
	require(c.Network.ResetLane(), "the link has no lane")
	require(!c.RunUntil(5*time.Second, func() bool { return !c.isInSync() }), "the reset of an unused lane has ended the link")
}

func TestWriteOnResetLaneReachesBothNodes(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.resetUnusedLane()
		term := c.record.Term
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, laneBlockCount))
		c.awaitInSync()
		require(c.record.Term == term, "the record has changed to %+v", c.record)
		c.requireIdentical(coldVolume, 0, laneBlockCount)
		c.requireReadable(coldVolume, 0, laneBlockCount*block.Size)
	})
}

// The final checks of a run need a link without a fault.
func TestEndOfFaultsLeavesNoResetLane(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.resetUnusedLane()
		c.endFaults()
		a, hasEnded := c.nodes[c.primary].attachments[coldVolume], false
		a.Executor.Post(func() {
			c.submit(a, &block.Request{Op: block.OpWrite, Length: laneBlockCount * block.Size}, func() { hasEnded = true })
		})
		require(!c.RunUntil(time.Second, func() bool { return !c.isInSync() }), "a write has ended the link")
		require(hasEnded, "the write has not ended")
	})
}
