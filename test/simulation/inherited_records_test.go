package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/membership"
)

// A takeover inherits the open record of an acknowledged write. After a flush, damage must not pass as its tear.
func TestFlushClosesRecordsFromBeforeTakeover(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.RunFor(time.Second)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		c.crash(c.primary)
		c.awaitSoleRole(c.secondary, recoveryTimeout)
		c.waitUntil(time.Second, "exported", func() bool { return c.nodes[c.secondary].attachments[coldVolume] != nil })
		requireNoError(c.executeOn(c.secondary, coldVolume, &block.Request{Op: block.OpFlush}))

		disk := c.Hosts[c.secondary].Disk
		content := disk.GetCurrentBlock(coldPath, faultyBlock)
		disk.SetBlock(coldPath, faultyBlock, append([]byte{^content[0]}, content[1:]...))
		require(c.readColdBlock(faultyBlock) != nil, "block %d was served with its damage", faultyBlock)
	})
}

// The source of a resync cannot read a dirty block. That must not look like service alone at a later start.
func TestOutageAfterReadmissionWithUnreadableBlockNeedsNoOperator(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		failReadsOfFaultyBlock(c.Hosts[c.primary].Disk)
		c.start(c.secondary)
		c.awaitInSync()

		c.cutPower(nodeA)
		c.cutPower(nodeB)
		c.Witness.Wipe()
		c.Hosts[c.primary].Disk.OnApply = nil
		c.start(nodeA)
		c.start(nodeB)
		c.waitUntil(3*membership.WitnessLeaseDuration, "in sync without an operator", c.isInSync)
		c.waitUntil(recoveryTimeout, "checked", c.isChecked)
		requireNoError(c.readColdBlock(faultyBlock))
		c.requireIdentical(coldVolume, faultyBlock, 1)
	})
}
