package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

// cutHeartbeats cuts the control connection from sender. It suspends the guests, whose reads would wait for a lease.
func (c *scenario) cutHeartbeats(sender block.NodeID) {
	c.isIdle = true
	c.RunFor(time.Second)
	c.Network.CutControlFrom(sender)
}

// keepLinkBusy writes to one volume for at least duration.
func (c *scenario) keepLinkBusy(duration time.Duration) {
	const interval = 100 * time.Millisecond
	for range duration / interval {
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.RunFor(interval)
	}
}

func TestSaturatedLinkDelaysHeartbeatsWithoutExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, sender block.NodeID) {
		term, reconnectCount := c.record.Term, c.getStatus(c.primary).Counters.Reconnects
		c.cutHeartbeats(sender)
		// Four successive retransmission timeouts take 3.75 s, which exceeds the takeover timeout too.
		c.keepLinkBusy(4 * time.Second)
		c.Network.Heal()
		c.keepLinkBusy(time.Second) // The next retransmission is still to come.
		c.isIdle = false
		c.RunFor(2 * time.Second)
		require(c.getStatus(c.primary).Counters.Reconnects == reconnectCount, "the session ended")
		require(c.isInSync() && c.record.Term == term && c.errorCount == 0, "%d requests failed, and the record is %+v", c.errorCount, c.record)
	})
}

func TestStuckControlConnectionExcludesSecondary(t *testing.T) {
	runForEachRole(t, func(c *scenario, sender block.NodeID) {
		promotionTerm := c.record.PromotionTerm
		c.cutHeartbeats(sender)
		c.keepLinkBusy(7 * time.Second)
		c.isIdle = false
		c.awaitSoleServer(c.primary, time.Second)
		c.requireRecovery()
		require(c.record.PromotionTerm == promotionTerm && c.errorCount == 0, "%d requests failed, and the record is %+v", c.errorCount, c.record)
	})
}

func TestStuckLinkExcludesSecondaryAlthoughHeartbeatsArrive(t *testing.T) {
	runForEachRole(t, func(c *scenario, sender block.NodeID) {
		promotionTerm := c.record.PromotionTerm
		c.Network.CutLinkFrom(sender)
		c.awaitSoleServer(c.primary, 15*time.Second)
		c.keepLinkBusy(5 * time.Second)
		c.requireRecovery()
		require(c.record.PromotionTerm == promotionTerm && c.errorCount == 0, "%d requests failed, and the record is %+v", c.errorCount, c.record)
	})
}
