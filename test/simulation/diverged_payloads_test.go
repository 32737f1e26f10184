package simulation

import (
	"bytes"
	"testing"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
)

func TestForcedPromotionKeepsOtherSidesLoggedPayloads(t *testing.T) {
	runForEachRole(t, func(c *scenario, forced membership.Node) {
		survivor := forced.Peer()
		c.isIdle = true
		c.crash(forced)
		c.awaitSoleServer(survivor, 5*time.Second)
		requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, 1))
		expected := make([]byte, block.Size)
		fillStamp(expected, c.lastStamp)
		c.cutPower(survivor)
		c.start(forced)
		c.requireRefusal(forced, "promote --force")
		c.forcePromotion(forced)
		c.awaitSoleServer(forced, 2*time.Second)

		c.start(survivor)
		c.RunFor(10 * time.Second)
		c.requireReport(divergence.ForcedPromotion)
		content := c.Hosts[survivor].Disk.GetDurableBlock(getImagePath(volumeNames[0]), 0)
		require(bytes.Equal(content, expected), "node %s lacks its logged write before the operator has discarded it", survivor)
	})
}
