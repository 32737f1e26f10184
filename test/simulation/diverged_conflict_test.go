package simulation

import (
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

// A power loss tears a write-back on a sole node, whose peer is then promoted. No disk is damaged or restored.
func TestRejoinReportsTornWriteBackAsForcedPromotion(t *testing.T) {
	runForEachRole(t, func(c *scenario, forced block.NodeID) {
		c.enablePayloads()
		diverged, path := forced.Peer(), getImagePath(volumeNames[0])
		disk := c.Hosts[diverged].Disk
		c.isIdle = true
		c.RunFor(settleTime)
		c.crash(forced)
		c.awaitSoleServer(diverged, 5*time.Second)
		previous, payload := make([]byte, block.Size), make([]byte, block.Size)
		requireNoError(c.writeBlocks(diverged, volumeNames[0], 0, 1))
		fillStamp(previous, c.lastStamp)
		c.RunFor(settleTime)
		requireNoError(c.writeBlocks(diverged, volumeNames[0], 0, 1))
		fillStamp(payload, c.lastStamp)
		c.cutPower(diverged)
		disk.SetBlock(path, 0, slices.Concat(payload[:block.SectorSize], previous[block.SectorSize:]))

		c.start(forced)
		c.requireRefusal(forced, "promote --force")
		c.forcePromotion(forced)
		c.awaitSoleServer(forced, 2*time.Second)
		c.requireDivergedUntilDiscard(diverged)
		c.requireCauses(divergence.ForcedPromotion)
		require(disk.ContainsBytes(quarantineDirectory, payload), "the logged write of node %s is not in its quarantine", diverged)
	})
}
