package simulation

import (
	"testing"

	"twindisk/internal/base/block"
)

// The backup is too recent for a checkpoint number to expose it.
func TestWitnessExposesRestoreOfSoleNodeToBeforeDurableWrite(t *testing.T) {
	for name, requests := range map[string][]block.Request{
		"flush": {{Op: block.OpWrite, Length: block.Size}, {Op: block.OpFlush}},
		"FUA":   {{Op: block.OpWrite, Length: block.Size, FUA: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runDegraded(t, func(c *scenario, survivor block.NodeID) {
				c.isIdle = true
				c.RunFor(settleTime)
				disk := c.Hosts[survivor].Disk
				backup := disk.TakeSnapshot()
				for _, request := range requests {
					requireNoError(c.executeOn(survivor, volumeNames[0], &request))
				}
				c.cutPower(survivor)
				current := disk.TakeSnapshot()
				disk.Restore(backup)
				c.start(survivor)
				c.requireRefusal(survivor, "disk was rolled back", "promote --force")

				c.Hosts[survivor].PowerOff()
				disk.Restore(current)
				c.requireRecovery()
			})
		})
	}
}
