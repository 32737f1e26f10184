package simulation

import (
	"testing"
	"time"

	"twindisk/internal/mirror/divergence"
)

func TestGuestReadsSlowSectorsBesideUnreadableBlockOfPeer(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Second, errorRecoveryTime} {
		t.Run(delay.String(), func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeFirstChunk()
				addSlowBadSectors(c.Hosts[c.primary].Disk, delay)
				c.Hosts[c.secondary].Disk.MarkUnreadable(coldPath, healthyBlock-1)
				latency, err := c.readFirstChunk()
				requireNoError(err)
				require(latency < maxGuestLatency, "the read has waited for %v", latency)
				c.awaitRepairOf(0, divergence.ReadError)
				c.awaitRepairOf(healthyBlock-1, divergence.ReadError)
			})
		})
	}
}
