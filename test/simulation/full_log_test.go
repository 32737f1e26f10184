package simulation

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
)

// The volume's state has no room for the payloads that its image fails, while another volume wraps the log.
func TestFailedImageOnFullDiskStopsNoOtherVolume(t *testing.T) {
	const logSize, loggedCount, writeBlockCount = 32 << 20, 120, 8
	forEachSeed(t, 2, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.LogSize = logSize }
		c := startScenario(s)
		c.isIdle = true
		c.createColdVolume()
		writeColdBlocks := func() {
			for index := int64(0); index < loggedCount; index += writeBlockCount {
				requireNoError(c.writeBlocks(c.primary, coldVolume, index, writeBlockCount))
			}
		}
		writeColdBlocks()
		requireNoError(c.writeBlocks(c.primary, healthyVolume, 0, writeBlockCount))
		c.RunFor(time.Second)
		faultyNode := []block.NodeID{c.primary, c.secondary}[s.seed%2]
		disk := c.Hosts[faultyNode].Disk
		disk.Faults.IsFull = true
		disk.OnApply = func(path string, op *store.Op) {
			if path == coldPath && op.Kind == store.Write {
				op.Err = unix.EIO
			}
		}
		disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
			return map[bool]time.Duration{true: 200 * time.Millisecond}[path == coldPath && op.Kind == store.Write]
		}
		writeColdBlocks()
		require(c.getPayload(faultyNode, coldVolume, loggedCount-1) != nil, "the last write was not logged")
		c.maxLatency = 0
		term := c.record.Term
		for range 2 * logSize / (writeBlockCount * block.Size) {
			requireNoError(c.writeBlocks(c.record.Primary, healthyVolume, 0, writeBlockCount))
		}
		require(c.maxLatency < time.Second && c.record.Term == term, "a write has waited for %v, and the record is %+v", c.maxLatency, c.record)
		c.cutPowerOfBoth()
		disk.OnApply, disk.GetExtraDelay = nil, nil
		c.requireRecovery()
		c.requireIdentical(coldVolume, 0, loggedCount)
	})
}
