package simulation

import (
	"errors"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
)

// readFirstChunk reads the slow sectors and healthyBlock with one request, and returns its latency.
func (c *scenario) readFirstChunk() (time.Duration, error) {
	startedAt := c.Now()
	err := c.execute(coldVolume, &block.Request{Op: block.OpRead, Length: (healthyBlock + 1) * block.Size})
	return c.Now() - startedAt, err
}

func TestGuestReadsSlowSectorsFromPeer(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Second, errorRecoveryTime} {
		for name, hasDamagedPeer := range map[string]bool{"intact peer": false, "other block damaged on peer": true} {
			t.Run(delay.String()+" "+name, func(t *testing.T) {
				runScenario(t, func(c *scenario) {
					c.writeFirstChunk()
					disk := c.Hosts[c.primary].Disk
					addSlowBadSectors(disk, delay)
					if hasDamagedPeer {
						c.Hosts[c.secondary].Disk.DamageBlock(coldPath, healthyBlock-1)
					}
					latency, err := c.readFirstChunk()
					requireNoError(err)
					require(latency < maxGuestLatency, "the read has waited for %v", latency)
					c.requireBoundedLatency(func() bool { return !disk.IsUnreadable(coldPath, slowSectorCount-1) })
					c.awaitRepairOf(0, divergence.ReadError)
					if hasDamagedPeer {
						c.awaitRepairOf(healthyBlock-1, divergence.ChecksumMismatch)
					}
					c.awaitInSync()
					c.awaitRepairs()
				})
			})
		}
	}
}

func TestGuestReadOfSlowSectorSucceedsWithPeer(t *testing.T) {
	for name, blocksDisk := range map[string]bool{"bad sector": false, "bad sector that stops the disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeColdVolume()
				c.addSlowBadSector(c.primary, blocksDisk)
				err := c.readColdBlock(faultyBlock)
				if blocksDisk && errors.Is(err, block.ErrUnavailable) { // A failover has ended the request.
					c.waitUntil(recoveryTimeout, "served by the peer", func() bool { return c.getStatus(c.secondary).Serving })
					err = c.executeOn(c.secondary, coldVolume, &block.Request{Op: block.OpRead, Offset: faultyBlock * block.Size, Length: block.Size})
				}
				requireNoError(err)
				c.awaitRepairOf(faultyBlock, divergence.ReadError)
			})
		})
	}
}

func TestGuestReadOfSlowSectorFailsWithoutPeer(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.writeColdVolume()
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.addSlowBadSector(c.primary, false)
		err := c.readColdBlock(faultyBlock)
		require(errors.Is(err, block.ErrIO), "the read has returned %v", err)
	})
}
