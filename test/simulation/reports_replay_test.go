package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// The primary dies before it has sent the close entry, so the secondary's stop cannot release the payload.
func TestReplayAfterCleanStopReportsDamage(t *testing.T) {
	damaged := bytes.Repeat([]byte{0x5a}, block.Size)
	for name, test := range map[string]struct {
		damage func(disk *world.Disk)
		cause  divergence.Cause
	}{
		"changed":    {func(disk *world.Disk) { disk.SetBlock(coldPath, 3, damaged) }, divergence.ChecksumMismatch},
		"truncated":  {func(disk *world.Disk) { disk.TruncateFile(coldPath, block.Size) }, divergence.ChecksumMismatch},
		"unreadable": {func(disk *world.Disk) { disk.MarkUnreadable(coldPath, 3) }, divergence.ReadError},
	} {
		t.Run(name, func(t *testing.T) {
			runPayloadScenario(t, func(c *scenario) {
				c.isIdle = true
				logged := c.logColdBlock(3)
				c.crash(c.primary)
				c.stopCleanly(c.secondary)
				require(c.getPayload(c.secondary, coldVolume, 3) != nil, "the stop has released the payload")
				test.damage(c.Hosts[c.secondary].Disk)
				c.start(nodeA)
				c.start(nodeB)
				c.awaitInSync()
				c.RunFor(time.Second)
				c.requireInImage(c.secondary, 3, logged)
				require(slices.ContainsFunc(c.reports, func(r divergence.Report) bool {
					isBlock := r.Volume == coldVolume && r.FirstBlock <= 3 && 3 < r.FirstBlock+r.BlockCount
					return isBlock && r.Cause == test.cause && r.Repaired && *r.DamagedNode == c.secondary
				}), "the damage is not among the reports %+v", c.reports)
				if name == "changed" {
					c.requireInQuarantine(c.secondary, damaged)
				}
			})
		})
	}
}

// The node stops before table A has let it write back, so its image still has the block's previous content.
func TestCleanStopBeforeReplayCausesNoReport(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		c.logColdBlock(3)
		c.cutPowerOfBoth()
		c.start(c.secondary)
		c.RunFor(time.Second)
		c.stopCleanly(c.secondary)
		c.requireRecovery()
	})
}

// The image fails the write-back of the stop, so it still has the block's previous content.
func TestCleanStopAfterFailedWriteBackCausesNoReport(t *testing.T) {
	runPayloadScenario(t, func(c *scenario) {
		c.logColdBlock(3)
		disk := c.Hosts[c.secondary].Disk
		previous := bytes.Clone(disk.GetDurableBlock(coldPath, 3))
		disk.Faults = world.DiskFaults{PathSuffix: coldPath, WriteErrorRate: 1}
		requireErrorText(c.runStop(c.secondary), "volume complete")
		disk.SetBlock(coldPath, 3, previous) // A failed write may or may not have an effect.
		disk.Faults = world.DiskFaults{}
		c.requireRecovery()
	})
}
