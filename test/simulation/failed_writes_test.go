package simulation

import (
	"errors"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// The write fails on the primary before the resync, and its second attempt fills a hole on the secondary while the resync lists the holes.
func TestRepeatedFailedWriteIsResynced(t *testing.T) {
	forEachSeed(t, 10*scenarioSeedCount, func(s *simulation) {
		c := startScenario(s)
		c.isIdle = true
		c.takeSnapshot(c.secondary)
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.RunFor(3 * time.Second)
		c.stopWitness()
		c.RunFor(time.Second)
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, 1))
		c.breakDisk(c.secondary, "hung")
		faults := &c.Hosts[c.primary].Disk.Faults
		*faults = world.DiskFaults{IsFull: true, PathSuffix: ".img"}
		c.startAllocatingWrite()
		c.RunFor(50 * time.Millisecond)
		c.cutPower(c.secondary)
		c.Hosts[c.secondary].Disk.SetHung(false)
		c.Hosts[c.secondary].Disk.Restore(*c.snapshots[c.secondary])
		*faults = world.DiskFaults{ExtraDelay: world.Delay{Min: 20 * time.Millisecond, Max: 30 * time.Millisecond}}
		c.Hosts[c.secondary].Disk.Faults.ExtraDelay = world.Delay{Max: 10 * time.Millisecond} // Reorders the write and the listing.
		c.start(c.secondary)
		c.RunFor(5 * time.Second)
		c.requireRecovery(divergence.ChecksumMismatch)
		c.requireIdentical(volumeNames[0], areaBlocks, 1)
	})
}

// resyncWithoutWitness leaves an idle pair whose secondary has caught up, but is still excluded.
func (c *scenario) resyncWithoutWitness() {
	c.isIdle = true
	c.crash(c.secondary)
	c.awaitSoleServer(c.primary, 5*time.Second)
	c.stopWitness()
	c.start(c.secondary)
	c.RunFor(3 * time.Second)
}

// The write fails after the resync, while the witness record still excludes the secondary. The primary then loses its dirty set.
func TestSecondaryRemembersFailedWriteBeforeRejoin(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.resyncWithoutWitness()
		faults := &c.Hosts[c.primary].Disk.Faults
		*faults = world.DiskFaults{IsFull: true}
		err := c.writeBlocks(c.primary, volumeNames[0], areaBlocks, 1)
		require(errors.Is(err, block.ErrNoSpace), "a write that needs space ended with %v", err)
		c.RunFor(5 * time.Second) // A checkpoint covers the position of the write.
		c.Witness.SetDown(false)
		c.waitUntil(recoveryTimeout, "rejoined", func() bool { return !c.record.Degraded })
		c.RunFor(100 * time.Millisecond)
		c.cutPower(c.primary)
		c.awaitSoleServer(c.secondary, 9*time.Second)
		c.requireRecovery()
		c.requireIdentical(volumeNames[0], areaBlocks, 1)
	})
}

// The switchover ends the session right after the checkpoint that covers the failed write.
func TestFailedWriteStaysDirtyAfterSwitchover(t *testing.T) {
	forEachSeed(t, 10*scenarioSeedCount, func(s *simulation) {
		c := startScenario(s)
		c.resyncWithoutWitness()
		c.Witness.SetDown(false)
		c.waitUntil(recoveryTimeout, "swapped", func() bool { return !c.record.Degraded })
		faults := &c.Hosts[c.primary].Disk.Faults
		*faults = world.DiskFaults{IsFull: true, PathSuffix: ".img"}
		err := c.writeBlocks(c.primary, volumeNames[0], areaBlocks, 1)
		require(err != nil, "a write that needs space succeeded")
		*faults = world.DiskFaults{}
		c.waitUntil(recoveryTimeout, "ready for a switchover", func() bool { return c.getStatus(nodeA).WouldTakeOver && c.getStatus(nodeB).WouldTakeOver })
		requireNoError(c.executeSwitchover(c.record.Primary))
		c.requireRecovery()
		c.requireIdentical(volumeNames[0], areaBlocks, 1)
	})
}
