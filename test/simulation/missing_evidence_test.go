package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
)

func TestAcceptingLossLeavesUnreadableCopy(t *testing.T) {
	runForEachLoss(t, func(c *scenario, loser block.NodeID) {
		err := c.runCommand(c.record.Primary, func(t *task.Task, p *pair.Pair) error {
			_, err := p.Repair(t, admin.RepairSpec{Scope: admin.Scope{Volume: coldVolume}, Source: loser, AcceptsLoss: true}, admin.Operation{})
			return err
		})
		requireErrorText(err, "node "+loser.Peer().String()+" cannot read block 3", "--overwrite-unreadable")
		c.requireLostWriteIsCopied(loser.Peer())
	})
}

func (c *scenario) requireUnsafeFailover() {
	for _, id := range bothNodes {
		status := c.getStatus(id)
		require(status.State == admin.InSync && status.WouldTakeOver && !status.CanFailOver, "node %s has the status %+v", id, status)
	}
}

func (c *scenario) awaitSafeFailover() {
	c.waitUntil(recoveryTimeout, "able to fail over", func() bool { return c.getStatus(nodeA).CanFailOver && c.getStatus(nodeB).CanFailOver })
}

func TestFailoverIsUnsafeWhileSecondaryIsUnchecked(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createSpreadVolume()
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		c.delayDisk(c.secondary, 40*time.Millisecond)
		c.start(c.secondary)
		c.waitUntil(recoveryTimeout, "partly checked", func() bool { return c.getCheckedBytes(c.primary, c.secondary) >= 6<<30 })
		c.requireUnsafeFailover()
		c.awaitSafeFailover()
	})
}

func TestFailoverIsUnsafeWhileSecondaryLacksDeferredWrite(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.createColdVolume()
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 5*time.Second)
		requireNoError(c.writeBlocks(c.primary, coldVolume, faultyBlock, 1))
		c.RunFor(commitTime)
		failReadsOfFaultyBlock(c.Hosts[c.primary].Disk)
		c.start(c.secondary)
		c.RunFor(30 * time.Second)
		c.requireUnsafeFailover()
		for _, id := range bothNodes {
			status := c.getStatus(id)
			require(status.DeferredVolumeCount == 1 && containsPhrase(status.Warnings, "block 3 of volume "+coldVolume), "node %s has the status %+v", id, status)
		}
		c.Hosts[c.primary].Disk.OnApply = nil
		c.awaitSafeFailover()
		c.requireIdentical(coldVolume, faultyBlock, 1)
	})
}
