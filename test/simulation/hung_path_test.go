package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
)

func TestNodeWhoseImagePathHangsOutlastsItsPeer(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		c.Hosts[survivor].Disk.StatDelays = map[string]time.Duration{getImagePath(volumeNames[1]): time.Hour}
		c.Hosts[survivor.Peer()].Process().Crash()
		c.awaitSoleServer(survivor, 10*time.Second)
	})
}

func TestHungImagePathDelaysNoOtherCheckAtAnExclusion(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		c.createVolume("unlinked", block.Size)
		host := c.Hosts[c.primary]
		host.Disk.StatDelays = map[string]time.Duration{getImagePath(volumeNames[0]): time.Hour, getImagePath(volumeNames[1]): time.Hour}
		requireNoError(host.Process().FileSystem().Remove(getImagePath("unlinked")))
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 10*time.Second)
		require(c.writeBlocks(c.primary, "unlinked", 0, 1) != nil, "a sole node has acknowledged a write to an unlinked image")
	})
}
