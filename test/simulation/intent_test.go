package simulation

import (
	"strings"
	"testing"
	"time"

	"twindisk/internal/block"
	"twindisk/internal/pair"
	"twindisk/internal/store"
	"twindisk/test/simulation/world"
)

// A write and then a stop occur while the periodic clearing of intent bits stores the summary.
// The stop fails to store its own metadata, so only the intent bit covers the write's checksum or dirty bit.
func TestStopDuringIntentClearingKeepsBitOfLaterWrite(t *testing.T) {
	t.Run("checksum", func(t *testing.T) { testStopDuringIntentClearing(t, ".summary", 0) })
	t.Run("dirty-bit", func(t *testing.T) { testStopDuringIntentClearing(t, ".state", 100) })
}

func testStopDuringIntentClearing(t *testing.T, failingSuffix string, blockIndex int64) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.StateInterval, options.IntentInterval = time.Second, time.Second }
		c := startScenario(s)
		c.createVolume("cold", 1<<20)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.isIdle = true
		c.RunFor(10 * time.Second) // Clears the intent bits of the other volumes.
		requireNoError(c.writeBlocks(c.primary, "cold", 0, 1))

		disk, isSummaryEncoded := c.Hosts[c.primary].Disk, false
		previousOnApply := disk.OnApply
		disk.OnApply = func(path string, op *store.Op) {
			isSummaryEncoded = isSummaryEncoded || op.Kind == store.Sync && strings.HasSuffix(path, ".checksums")
		}
		require(c.RunUntil(10*time.Second, func() bool { return isSummaryEncoded }), "the checksum table was not flushed")
		disk.OnApply = previousOnApply
		disk.Faults.ExtraDelay = world.Delay{Min: 300 * time.Millisecond, Max: 300 * time.Millisecond}
		c.RunFor(50 * time.Millisecond)
		disk.Faults = world.DiskFaults{PathSuffix: failingSuffix, IsFull: true}

		requireNoError(c.writeBlocks(c.primary, "cold", blockIndex, 1))
		c.stop(c.primary)
		c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(c.primary) })
		c.requireRecovery()
		c.requireReadable("cold", blockIndex*block.Size, block.Size)
		c.requireIdentical("cold", blockIndex, 1)
	})
}
