package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

func TestForcedPromotionKeepsOtherSidesLoggedPayloads(t *testing.T) {
	runForEachRole(t, func(c *scenario, forced block.NodeID) {
		survivor := forced.Peer()
		c.isIdle = true
		c.crash(forced)
		c.awaitSoleServer(survivor, 5*time.Second)
		requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, 1)) // It supersedes any write that the crash has interrupted.
		c.RunFor(writeBackTime)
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
		disk, path := c.Hosts[survivor].Disk, getImagePath(volumeNames[0])
		if bytes.Equal(disk.GetDurableBlock(path, 0), expected) {
			return
		}
		// Nothing can confirm the log of a diverged node, so it keeps the payload of a torn block.
		require(slices.Contains(c.tornAlone[path], 0), "node %s lacks its logged write before the operator has discarded it", survivor)
		c.discardLocalWrites(survivor)
		c.awaitInSync()
		require(disk.ContainsBytes(quarantineDirectory, expected), "the logged write of node %s is not in its quarantine", survivor)
	})
}
