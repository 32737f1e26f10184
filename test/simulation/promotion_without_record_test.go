package simulation

import (
	"testing"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

// requireRefusalWithoutRecord reboots the secondary without its superblock, and requires that it cannot be promoted. The primary stays off.
func (c *scenario) requireRefusalWithoutRecord(failWitness func()) {
	c.takeIdleSnapshot(c.secondary)
	for _, id := range bothNodes {
		c.Hosts[id].PowerOff()
	}
	for _, path := range listSuperblockPaths() {
		c.Hosts[c.secondary].Disk.RemoveFile(path)
	}
	failWitness()
	c.start(c.secondary)
	c.RunFor(time.Second)
	err := c.runCommand(c.secondary, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) })
	requireErrorText(err, "has no record of the pair", "start the witness or the peer")
	c.requireProblems(c.secondary, "has no record of the pair", "start the witness or the peer", "on an empty disk")
	require(c.getStatus(c.secondary).Term == 0, "the refused promotion has created a record")
}

// requireRecoveryByPromotion promotes the former secondary, which has a record by now, and lets its stopped peer rejoin. No flushed write may be lost.
func (c *scenario) requireRecoveryByPromotion() {
	requireNoError(c.runCommand(c.secondary, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }))
	c.startRejoin()
	c.awaitInSync()
	c.releaseLostBlocks() // The checksums belonged to the lost superblock.
	c.requireRecovery(divergence.ForcedPromotion, divergence.NoGoodCopy, divergence.AcceptedLoss)
}

func TestPromotionWithoutRecordWaitsForWitness(t *testing.T) {
	runSmallScenario(t, func(c *scenario) {
		c.requireRefusalWithoutRecord(c.stopWitness)
		c.Witness.SetDown(false)
		c.requireRecoveryByPromotion()
	})
}

// Two nodes without a record create a new one.
func TestPromotionWithoutRecordWaitsForEmptyPeer(t *testing.T) {
	runSmallScenario(t, func(c *scenario) {
		c.requireRefusalWithoutRecord(c.Witness.Wipe)
		c.Hosts[c.primary].Disk.Wipe()
		c.start(c.primary)
		c.waitUntil(5*time.Second, "a record", func() bool { return c.getStatus(c.secondary).Term > 0 })
		c.RunFor(time.Duration(c.Random.Int64N(int64(5 * time.Second))))
		c.stopAndWait(c.primary)
		c.requireRecoveryByPromotion()
	})
}
