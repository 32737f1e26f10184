package simulation

import (
	"slices"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/platform/store"
	"twindisk/test/simulation/world"
)

// errorRecoveryTime is the usual limit of a server disk, and exceeds the disk timeout.
const errorRecoveryTime = 7 * time.Second

// delayReadsOfFaultyBlock applies while isSlow returns true. With blocksDisk, all other operations wait too.
func (c *scenario) delayReadsOfFaultyBlock(disk *world.Disk, blocksDisk bool, isSlow func() bool) {
	disk.GetExtraDelay = func(path string, op *store.Op) time.Duration {
		if !coversFaultyBlock(path, op, store.Read) || !isSlow() {
			return 0
		}
		if blocksDisk {
			disk.SetHung(true)
			c.After(errorRecoveryTime, func() { disk.SetHung(false) })
		}
		return errorRecoveryTime
	}
}

func (c *scenario) addSlowBadSector(id block.NodeID, blocksDisk bool) {
	disk := c.Hosts[id].Disk
	disk.MarkUnreadable(coldPath, faultyBlock)
	c.delayReadsOfFaultyBlock(disk, blocksDisk, func() bool { return disk.IsUnreadable(coldPath, faultyBlock) })
}

func (c *scenario) awaitRepairOf(index int64, cause divergence.Cause) {
	c.waitUntil(2*recoveryTimeout, "repaired: "+string(cause), func() bool {
		return slices.ContainsFunc(c.reports, func(report divergence.Report) bool {
			return report.Volume == coldVolume && report.FirstBlock == index && report.Cause == cause && report.Repaired
		})
	})
}

func (c *scenario) requireStableTerm(duration time.Duration) {
	c.awaitInSync()
	term := c.record.Term
	c.RunFor(duration)
	require(c.record.Term == term, "the term has risen from %d to %d", term, c.record.Term)
}

func TestVerifyPassesSlowSector(t *testing.T) {
	for name, test := range map[string]struct{ isBad, blocksDisk bool }{
		"bad sector":                     {isBad: true},
		"bad sector that stops the disk": {isBad: true, blocksDisk: true},
		"readable sector":                {},
	} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
				c.writeColdVolume()
				if test.isBad {
					c.addSlowBadSector(faultyNode, test.blocksDisk)
					c.awaitRepairOf(faultyBlock, divergence.ReadError)
				} else {
					c.delayReadsOfFaultyBlock(c.Hosts[faultyNode].Disk, false, func() bool { return true })
					c.RunFor(40 * time.Second)
				}
				c.Hosts[faultyNode.Peer()].Disk.DamageBlock(coldPath, coldBlockCount-1)
				c.awaitRepairOf(coldBlockCount-1, divergence.ChecksumMismatch)
				c.requireStableTerm(30 * time.Second)
			})
		})
	}
}

func TestRebuildPassesSlowBadSector(t *testing.T) {
	for name, blocksDisk := range map[string]bool{"bad sector": false, "bad sector that stops the disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *scenario) {
				c.writeColdVolume()
				c.stopAndWait(c.secondary)
				c.awaitSoleRole(c.primary, 5*time.Second)
				c.Hosts[c.secondary].Disk.Wipe()
				c.addSlowBadSector(c.primary, blocksDisk)
				c.start(c.secondary)
				c.waitUntil(2*recoveryTimeout, "in sync", c.isInSync)
				reports := c.nodes[c.primary].pair.ListDivergences()
				require(hasUnrepairedReport(reports, c.primary, divergence.ReadError), "the reports are %+v", reports)

				// The sector is read again, and copied once that works.
				disk := c.Hosts[c.primary].Disk
				disk.SetBlock(coldPath, faultyBlock, disk.GetCurrentBlock(coldPath, faultyBlock))
				c.waitUntil(10*time.Minute, "checked", c.isChecked)
				c.awaitRepairs()
			})
		})
	}
}
