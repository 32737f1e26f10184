package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/pair"
	"twindisk/internal/platform/store"
)

// These histories interrupt large zeroings. Their recovery must not grow with the holes, nor with the guest's queue.

const trimmedVolume = "trimmed"

var trimmedPath = getImagePath(trimmedVolume)

// startTrimScenario has idle guests, and a volume of size that verify does not read.
func startTrimScenario(s *simulation, size int64) *scenario {
	s.configure = func(options *pair.Options) { options.VerifyPeriod = 24 * time.Hour }
	c := startScenario(s)
	c.isIdle = true
	c.createVolume(trimmedVolume, size)
	return c
}

// delayDiscards delays the effect of each later discard on node id.
func (c *scenario) delayDiscards(id block.NodeID, delay time.Duration) {
	c.Hosts[id].Disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		return map[bool]time.Duration{true: delay}[path == trimmedPath && op.Kind == store.Discard]
	}
}

func TestHolesUnderOpenZeroingNeedNoRead(t *testing.T) {
	const dataIndex, maxReadBytes = 100_000, 1 << 20
	for name, interrupt := range map[string]func(c *scenario){
		"restart":    func(c *scenario) { c.crashAndRestart(c.primary) },
		"failover":   func(c *scenario) { c.crash(c.primary); c.awaitSoleServer(c.secondary, 5*time.Second) },
		"power loss": func(c *scenario) { c.cutPowerOfBoth(); c.startBothAndAwaitSync() },
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 2, func(s *simulation) {
				c := startTrimScenario(s, block.MaxZeroSize)
				c.startUnchecked(trimmedVolume, &block.Request{Op: block.OpWrite, Offset: dataIndex * block.Size, Length: block.Size}, func() {})
				c.RunFor(time.Second)
				c.delayDiscards([]block.NodeID{c.primary, c.secondary}[s.seed%2], 200*time.Millisecond) // That node may keep the data.
				c.startUnchecked(trimmedVolume, &block.Request{Op: block.OpZero, Length: block.MaxZeroSize}, func() {})
				c.RunFor(100 * time.Millisecond)
				readBytes := 0
				for _, host := range c.Hosts {
					host.Disk.GetExtraDelay = nil
					host.Disk.OnApply = func(path string, op *store.Op) {
						if path == trimmedPath && op.Kind == store.Read {
							readBytes += len(op.Data)
							require(readBytes <= maxReadBytes, "the nodes have read %d bytes of a volume with one block of data", readBytes)
						}
					}
				}
				interrupt(c)
				c.waitUntil(recoveryTimeout, "served", func() bool { return c.getStatus(c.record.Primary).Serving })
				requireNoError(c.execute(trimmedVolume, &block.Request{Op: block.OpFlush}))
				c.requireRecovery()
				c.requireIdentical(trimmedVolume, dataIndex-1, 3)
				c.requireCauses()
			})
		})
	}
}

func TestHoleOnOneNodeDoesNotEndZeroing(t *testing.T) {
	const blockCount, dataIndex = 1000, 500
	forEachSeed(t, 2, func(s *simulation) {
		c := startTrimScenario(s, blockCount*block.Size)
		c.startUnchecked(trimmedVolume, &block.Request{Op: block.OpWrite, Offset: dataIndex * block.Size, Length: block.Size}, func() {})
		c.RunFor(time.Second)
		disk := c.Hosts[c.secondary].Disk
		content := disk.GetCurrentBlock(trimmedPath, dataIndex)
		c.delayDiscards(c.secondary, time.Hour)
		c.startUnchecked(trimmedVolume, &block.Request{Op: block.OpZero, Length: blockCount * block.Size}, func() {})
		c.RunFor(100 * time.Millisecond)
		c.cutPowerOfBoth()
		disk.GetExtraDelay = nil
		disk.SetBlock(trimmedPath, dataIndex, content)
		c.startBothAndAwaitSync()
		c.requireIdentical(trimmedVolume, 0, blockCount)
		c.requireCauses()
	})
}

func TestZeroingsInFlightAreBounded(t *testing.T) {
	const requestCount = 100
	for requestSize, expectedCount := range map[int64]int{block.Size: 32, block.MaxZeroSize / 4: 4, block.MaxZeroSize: 1} {
		forEachSeed(t, 1, func(s *simulation) {
			c := startTrimScenario(s, (requestCount+1)*requestSize)
			inFlightCount, maxCount, pendingCount := 0, 0, requestCount
			disk := c.Hosts[c.secondary].Disk
			disk.GetExtraDelay = func(_ string, op *store.Op) time.Duration {
				if op.Kind != store.Discard {
					return 0
				}
				inFlightCount++
				maxCount = max(maxCount, inFlightCount)
				return 50 * time.Millisecond
			}
			disk.OnApply = func(_ string, op *store.Op) {
				if op.Kind == store.Discard {
					inFlightCount--
				}
			}
			c.RunFor(time.Second)
			maxCount = 0
			for index := range int64(requestCount) {
				c.startUnchecked(trimmedVolume, &block.Request{Op: block.OpZero, Offset: index * requestSize, Length: requestSize}, func() { pendingCount-- })
			}
			require(c.RunUntil(time.Minute, func() bool { return pendingCount == 0 }), "%d discards have no reply", pendingCount)
			require(maxCount == expectedCount, "%d discards of %d bytes were in flight, expected %d", maxCount, requestSize, expectedCount)
		})
	}
}

func TestWritePassesQueuedZeroingsAndFlushDoesNot(t *testing.T) {
	const zeroingCount = 6
	forEachSeed(t, 2, func(s *simulation) {
		c := startTrimScenario(s, (zeroingCount+1)*block.MaxZeroSize)
		c.delayDiscards(c.secondary, 100*time.Millisecond)
		appliedCount := 0
		c.Hosts[c.secondary].Disk.OnApply = func(path string, op *store.Op) {
			if path == trimmedPath && op.Kind == store.Discard {
				appliedCount++
			}
		}
		for index := range int64(zeroingCount) {
			c.startUnchecked(trimmedVolume, &block.Request{Op: block.OpZero, Offset: (index + 1) * block.MaxZeroSize, Length: block.MaxZeroSize}, func() {})
		}
		for appliedCount < zeroingCount/2 {
			previousCount := appliedCount
			requireNoError(c.writeBlocks(c.primary, trimmedVolume, 0, 1))
			require(appliedCount <= previousCount+1, "a write has waited for %d zeroings", appliedCount-previousCount)
		}
		requireNoError(c.execute(trimmedVolume, &block.Request{Op: block.OpFlush}))
		require(appliedCount == zeroingCount, "a flush has ended after %d of %d earlier zeroings", appliedCount, zeroingCount)
	})
}

// Under an open record, the damage would pass as a torn write.
func TestLongZeroingKeepsNoLaterRecordOpen(t *testing.T) {
	const blockCount = 8
	useBasePath(t)
	forEachSeed(t, 2, func(s *simulation) {
		c := startTrimScenario(s, blockCount*block.Size)
		c.delayDiscards(c.primary, time.Hour)
		c.startUnchecked(trimmedVolume, &block.Request{Op: block.OpZero, Length: block.Size}, func() {})
		for index := int64(1); index < blockCount; index++ {
			requireNoError(c.writeBlocks(c.primary, trimmedVolume, index, 1))
		}
		c.RunFor(100 * time.Millisecond)
		c.crash(c.primary)
		for index := int64(1); index < blockCount; index++ {
			c.Hosts[c.secondary].Disk.DamageBlock(trimmedPath, index)
		}
		c.awaitSoleServer(c.secondary, 5*time.Second)
		for index := int64(1); index < blockCount; index++ {
			err := c.execute(trimmedVolume, &block.Request{Op: block.OpRead, Offset: index * block.Size, Length: block.Size})
			require(err != nil, "the damaged block %d is readable", index)
		}
	})
}
