package simulation

import (
	"testing"
	"time"

	"twindisk/test/simulation/world"
)

// Each stop would otherwise raise the checkpoint number, until it passes the one by which the witness exposes the restore.
func TestRestartsDoNotHideRestoreOfBothNodes(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.takeIdleSnapshot(nodeA)
		backups := [2]world.DiskSnapshot{c.Hosts[nodeA].Disk.TakeSnapshot(), c.Hosts[nodeB].Disk.TakeSnapshot()}
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, areaBlocks))
		c.RunFor(4 * time.Second)
		for _, id := range bothNodes {
			c.Hosts[id].PowerOff()
			c.Hosts[id].Disk.Restore(backups[id])
		}
		c.Witness.SetDown(true)
		for _, id := range bothNodes {
			for range 10 {
				c.start(id)
				c.waitUntil(recoveryTimeout, "started", func() bool { return c.isUp(id) })
				c.stopAndWait(id)
			}
		}
		c.Witness.SetDown(false)
		c.start(nodeA)
		c.start(nodeB)
		c.requireRefusal(c.secondary, "disk was rolled back")
	})
}

// The primary cannot finish its started writes. If it won the swap, no node could serve until its images recover.
func TestPrimaryWithHungImagesDoesNotExcludeItsPeer(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{PathSuffix: ".img", WriteDelay: 20 * time.Second}
		c.startBurst()
		c.RunFor(50 * time.Millisecond)
		c.Network.Cut()
		c.awaitSoleServer(c.secondary, 10*time.Second)
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{}
		c.Network.Heal()
		c.requireRecovery()
	})
}
