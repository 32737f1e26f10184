package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// Each attempt ends before the periodic checkpoint, and long before the resync would.
func TestShortResyncAttemptsMakeProgress(t *testing.T) {
	const blockCount, stride, attemptCount, attemptDuration = 12000, 20, 6, 150 * time.Millisecond
	forEachSeed(t, 2, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		c.createVolume("bulk", blockCount*stride*block.Size)
		c.Network.Cut()
		c.awaitSoleServer(c.primary, 2*time.Second)
		for index := range int64(blockCount) {
			requireNoError(c.writeBlocks(c.primary, "bulk", index*stride, 1))
		}
		c.Hosts[c.secondary].Disk.Faults.ExtraDelay = world.Delay{Min: 15 * time.Millisecond, Max: 15 * time.Millisecond}
		var initialCounts []int64
		for range attemptCount {
			c.Network.Heal()
			require(c.RunUntil(recoveryTimeout, func() bool { return c.getStatus(c.primary).Resync.Running }), "no resync has started")
			initialCounts = append(initialCounts, c.getStatus(c.primary).Resync.TotalBytes/block.Size)
			c.RunFor(attemptDuration)
			c.Network.Cut()
			c.RunFor(3 * time.Second)
		}
		for index := 2; index < attemptCount; index++ {
			require(initialCounts[index] < initialCounts[index-1], "the attempts have started with %v blocks", initialCounts)
		}
		c.requireRecovery()
		for index := range int64(blockCount) {
			c.requireIdentical("bulk", index*stride, 1)
		}
	})
}
