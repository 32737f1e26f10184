package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

func TestStatusNamesSlowDiskThatMakesProgress(t *testing.T) {
	runForEachRole(t, func(c *scenario, slowNode block.NodeID) {
		c.createColdVolume()
		hasWarning := func(id block.NodeID, phrase string) bool { return containsPhrase(c.getStatus(id).Warnings, phrase) }
		term, disk := c.record.Term, c.Hosts[slowNode].Disk
		disk.Faults = world.DiskFaults{PathSuffix: coldPath, WriteDelay: 2 * time.Second}
		requireNoError(c.writeBlocks(c.primary, coldVolume, 0, 1))
		require(!hasWarning(slowNode, "disk is slow"), "one slow write has caused a warning")
		for index := range int64(4) {
			requireNoError(c.writeBlocks(c.primary, coldVolume, index, 1))
		}
		require(hasWarning(slowNode, "disk is slow") && !hasWarning(slowNode.Peer(), "disk is slow"), "the warnings do not name node %s alone", slowNode)
		require(hasWarning(c.primary, "for node "+c.secondary.String()) == (slowNode == c.secondary), "the primary has the warnings %q", c.getStatus(c.primary).Warnings)
		require(c.record.Term == term, "a disk that makes progress was excluded")
		disk.Faults = world.DiskFaults{}
		c.waitUntil(time.Minute, "without the warnings", func() bool { return !hasWarning(slowNode, "disk is slow") && !hasWarning(c.primary, "waited over") })
	})
}
