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
