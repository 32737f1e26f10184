package simulation

import (
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

// serveAloneAfterBackup returns a backup of survivor from just before it has excluded its peer and written alone.
// No checkpoint lies between the two, so only a flush that the peer has seen exposes the backup to it.
func (c *scenario) serveAloneAfterBackup(survivor block.NodeID) world.DiskSnapshot {
	c.isIdle = true
	c.RunFor(3 * time.Second)
	backup := c.Hosts[survivor].Disk.TakeSnapshot()
	requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
	requireNoError(c.execute(volumeNames[0], &block.Request{Op: block.OpFlush}))
	c.RunFor(20 * time.Millisecond)
	c.crash(survivor.Peer())
	c.awaitSoleServer(survivor, 5*time.Second)
	requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, areaBlocks))
	return backup
}

// runBrieflyOn starts the daemon of id on content, and kills it.
func (c *scenario) runBrieflyOn(id block.NodeID, content world.DiskSnapshot) {
	c.Hosts[id].Disk.Restore(content)
	c.start(id)
	c.RunFor(2 * time.Second)
	c.crash(id)
}

// removeVolumeState returns backup without the volumes' state files, so that their logs expose nothing. It overwrites the disk of id.
func (c *scenario) removeVolumeState(id block.NodeID, backup world.DiskSnapshot) world.DiskSnapshot {
	c.Hosts[id].Disk.Restore(backup)
	for _, path := range c.listMetadataPaths(id) {
		if strings.Contains(path, ".checkpoint") {
			c.Hosts[id].Disk.ZeroFile(path)
		}
	}
	return c.Hosts[id].Disk.TakeSnapshot()
}

// requireRefusalOfBackup starts both nodes, survivor on backup. The pair must wait until survivor has current again.
func (c *scenario) requireRefusalOfBackup(survivor block.NodeID, backup, current world.DiskSnapshot) {
	c.Hosts[survivor].Disk.Restore(backup)
	c.start(nodeA)
	c.start(nodeB)
	c.requireRefusal(survivor, "must learn from the witness whether it has served alone")
	require(c.Witness.GetSnapshot().Record.Term == 0, "the pair has confirmed the record from before the exclusion")

	c.Hosts[survivor].PowerOff()
	c.Hosts[survivor].Disk.Restore(current)
	c.requireRecovery()
}

func TestSyncedPositionExposesForgottenExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		backup := c.serveAloneAfterBackup(survivor)
		c.Hosts[survivor].PowerOff()
		c.Witness.Wipe()
		c.requireRefusalOfBackup(survivor, backup, c.Hosts[survivor].Disk.TakeSnapshot())
	})
}

func TestLostVolumeStateDoesNotHideExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		backup := c.serveAloneAfterBackup(survivor)
		c.Hosts[survivor].PowerOff()
		current := c.Hosts[survivor].Disk.TakeSnapshot()
		c.Witness.Wipe()
		c.requireRefusalOfBackup(survivor, c.removeVolumeState(survivor, backup), current)
	})
}

// The run directory's highest term is that of the first restore, so it does not rule out an exclusion.
func TestSecondRestoreWithinBootDoesNotHideExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		c.RunFor(3 * time.Second)
		earlierBackup := c.Hosts[survivor].Disk.TakeSnapshot()
		c.RunFor(6 * time.Second)
		backup := c.serveAloneAfterBackup(survivor)
		c.Hosts[survivor].PowerOff()
		current := c.Hosts[survivor].Disk.TakeSnapshot()
		c.Witness.Wipe()
		c.runBrieflyOn(survivor, backup)
		c.requireRefusalOfBackup(survivor, c.removeVolumeState(survivor, earlierBackup), current)
	})
}

// The peer has lost power, so only the run directory remembers the exclusion.
func TestStartWithoutDataDoesNotHideExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		c.isIdle = true
		c.RunFor(3 * time.Second)
		backup := c.Hosts[survivor].Disk.TakeSnapshot()
		c.Hosts[survivor.Peer()].PowerOff()
		c.awaitSoleServer(survivor, 5*time.Second)
		requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, areaBlocks))
		c.crash(survivor)
		current := c.Hosts[survivor].Disk.TakeSnapshot()
		c.Witness.Wipe()
		c.runBrieflyOn(survivor, world.DiskSnapshot{})
		c.requireRefusalOfBackup(survivor, c.removeVolumeState(survivor, backup), current)
	})
}
