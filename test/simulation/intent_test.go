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

// summaryObserver calls onWrite before each write of a checksum summary.
type summaryObserver struct {
	store.FileSystem
	onWrite func()
}

func (o summaryObserver) WriteFile(path string, content []byte) error {
	if strings.HasSuffix(path, ".summary") {
		o.onWrite()
	}
	return o.FileSystem.WriteFile(path, content)
}

// A write and then a stop occur while the periodic clearing of intent bits stores the summary.
// The stop fails to store its own metadata, so only the intent bit covers the write's checksum or dirty bit.
func TestStopDuringIntentClearingKeepsBitOfLaterWrite(t *testing.T) {
	t.Run("checksum", func(t *testing.T) { testStopDuringIntentClearing(t, ".summary", 0) })
	t.Run("dirty-bit", func(t *testing.T) { testStopDuringIntentClearing(t, ".state", 100) })
}

func testStopDuringIntentClearing(t *testing.T, failingSuffix string, blockIndex int64) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		onSummaryWrite := func() {}
		s.configure = func(options *pair.Options) {
			options.StateInterval, options.IntentInterval = time.Second, time.Second
			options.Files = summaryObserver{options.Files, func() { onSummaryWrite() }}
		}
		c := startScenario(s)
		c.createVolume("cold", 1<<20)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.isIdle = true
		c.RunFor(10 * time.Second) // Clears the intent bits of the other volumes.
		requireNoError(c.writeBlocks(c.primary, "cold", 0, 1))

		disk, isSummaryEncoded := c.Hosts[c.primary].Disk, false
		onSummaryWrite = func() {
			disk.Faults.ExtraDelay = world.Delay{Min: 300 * time.Millisecond, Max: 300 * time.Millisecond}
			isSummaryEncoded, onSummaryWrite = true, func() {}
		}
		require(c.RunUntil(10*time.Second, func() bool { return isSummaryEncoded }), "the checksum table was not flushed")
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
