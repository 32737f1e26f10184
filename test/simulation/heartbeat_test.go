package simulation

import (
	"testing"
	"time"

	"twindisk/internal/membership"
)

// writeWithoutHeartbeats cuts the control connection from sender, and keeps one volume's link
// busy for duration. The guests are idle meanwhile, because their reads would wait for a lease.
func (c *scenario) writeWithoutHeartbeats(sender membership.Node, duration time.Duration) {
	const interval = 100 * time.Millisecond
	c.isIdle = true
	c.RunFor(time.Second)
	c.Network.CutControlFrom(sender)
	for range duration / interval {
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.RunFor(interval)
	}
	c.isIdle = false
}

func TestSaturatedLinkDelaysHeartbeatsWithoutExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, sender membership.Node) {
		term, reconnectCount := c.record.Term, c.getStatus(c.primary).Counters.Reconnects
		// Four successive retransmission timeouts take 3.75 s, which exceeds the takeover timeout too.
		c.writeWithoutHeartbeats(sender, 4*time.Second)
		c.Network.Heal()
		c.RunFor(2 * time.Second)
		require(c.getStatus(c.primary).Counters.Reconnects == reconnectCount, "the session ended")
		require(c.isInSync() && c.record.Term == term && c.errorCount == 0, "%d requests failed, and the record is %+v", c.errorCount, c.record)
	})
}

func TestStuckControlConnectionExcludesSecondary(t *testing.T) {
	runForEachRole(t, func(c *scenario, sender membership.Node) {
		tenure := c.record.Tenure
		c.writeWithoutHeartbeats(sender, 7*time.Second)
		c.awaitSoleServer(c.primary, time.Second)
		c.requireRecovery()
		require(c.record.Tenure == tenure && c.errorCount == 0, "%d requests failed, and the record is %+v", c.errorCount, c.record)
	})
}
