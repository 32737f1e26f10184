package simulation

import (
	"bytes"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// In these tests a sole node's metadata is restored to a moment at which its group log held a payload.

// laterWrites lists requests that change the first block of that payload.
var laterWrites = map[string]block.Request{
	"whole block": {Op: block.OpWrite, Length: block.Size},
	"one sector":  {Op: block.OpWrite, Length: block.SectorSize},
	"zeroing":     {Op: block.OpZero, Length: block.Size},
}

// backUpLoggedWrite returns a snapshot of the primary whose log has a payload for blocks that held other data.
func (c *scenario) backUpLoggedWrite() world.DiskSnapshot {
	c.logColdWrite(world.DiskFaults{})
	c.RunFor(writeBackTime)
	requireNoError(c.writeBlocks(c.primary, coldVolume, 0, loggedBlockCount))
	return c.Hosts[c.primary].Disk.TakeSnapshot()
}

// writeLater returns the block as request leaves it in the image.
func (c *scenario) writeLater(request block.Request) []byte {
	requireNoError(c.execute(coldVolume, &request))
	c.RunFor(writeBackTime)
	return bytes.Clone(c.Hosts[c.primary].Disk.GetDurableBlock(coldPath, 0))
}

func TestOldPayloadLeavesLaterWriteAfterDetectableRollback(t *testing.T) {
	// Each function lets only one party learn of a later state, and stops the primary after it has called write.
	for evidence, stopAfter := range map[string]func(c *scenario, write func()){
		"run directory": func(c *scenario, write func()) {
			c.Witness.SetDown(true)
			write()
			c.crash(c.primary)
		},
		"witness": func(c *scenario, write func()) {
			write()
			c.RunFor(5 * time.Second)
			c.cutPower(c.primary)
		},
		"peer": func(c *scenario, write func()) {
			c.start(c.secondary)
			c.awaitInSync()
			c.RunFor(5 * time.Second)
			c.crash(c.secondary)
			c.awaitSoleServer(c.primary, 5*time.Second)
			write()
			c.cutPower(c.primary)
			c.Witness.SetDown(true)
			c.start(c.secondary)
		},
	} {
		for name, request := range laterWrites {
			t.Run(evidence+","+name, func(t *testing.T) {
				runScenario(t, func(c *scenario) {
					backup := c.backUpLoggedWrite()
					var expected []byte
					stopAfter(c, func() { expected = c.writeLater(request) })
					c.restoreMetadataFiles(c.primary, backup)
					requireLaterWrite := func(moment string) {
						c.RunFor(15 * time.Second)
						require(bytes.Equal(c.Hosts[c.primary].Disk.GetCurrentBlock(coldPath, 0), expected), "the image lacks the later write after %s", moment)
					}
					c.start(c.primary)
					requireLaterWrite("the start")
					c.crash(c.secondary)
					c.Witness.SetDown(false)
					c.forcePromotion(c.primary)
					requireLaterWrite("a forced promotion")
					c.crashAndRestart(c.primary)
					requireLaterWrite("a restart")
				})
			})
		}
	}
}

// That is inherent limit 4.
func TestOldPayloadReportsAndKeepsLaterWriteAfterUndetectableRollback(t *testing.T) {
	for name, request := range laterWrites {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				backup := c.backUpLoggedWrite()
				c.Witness.SetReachable(c.primary, false)
				later := c.writeLater(request)
				c.cutPower(c.primary)
				c.restoreMetadataFiles(c.primary, backup)
				c.endFaults()
				disk := c.Hosts[c.primary].Disk
				if name == "one sector" { // A torn write-back leaves the same sectors.
					c.requireReport(divergence.Unverified)
					require(disk.ContainsBytes(quarantineDirectory, later), "the later write is not in the quarantine")
					return
				}
				c.requireReport(divergence.ChecksumMismatch)
				c.RunFor(settleTime)
				require(c.readColdBlock(0) != nil, "the read of the undecided block has succeeded")
				require(bytes.Equal(disk.GetDurableBlock(coldPath, 0), later), "the image lacks the later write")
			})
		})
	}
}
