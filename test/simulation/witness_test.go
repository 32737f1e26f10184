package simulation

import (
	"slices"
	"testing"
	"time"

	"twindisk/internal/admin"
	"twindisk/internal/divergence"
	"twindisk/internal/membership"
	"twindisk/test/simulation/world"
)

// excludeUnnoticed has the peer exclude staleNode, which does not learn of it, and
// acknowledge a write. endAbsence returns staleNode to the witness, but not to its peer.
func (c *scenario) excludeUnnoticed(staleNode membership.Node) (endAbsence func()) {
	c.isolate(staleNode)
	switch c.Random.IntN(3) {
	case 0:
		c.stop(staleNode)
	case 1:
		c.pause(staleNode)
		c.Witness.SetReachable(staleNode, true)
	}
	c.awaitSoleServer(staleNode.Peer(), 5*time.Second)
	requireNoError(c.writeBlocks(staleNode.Peer(), volumeNames[0], 0, areaBlocks))
	c.RunFor(5 * time.Second)
	return func() {
		c.Witness.SetReachable(staleNode, true)
		c.restart(staleNode)
	}
}

// isServingAlone excludes a primary that has just resumed, and still takes its session for alive.
func (c *scenario) isServingAlone(id membership.Node) bool {
	status := c.getStatus(id)
	return status.Serving && status.State == admin.Degraded
}

func (c *scenario) requireNeverServing(id membership.Node) {
	require(!c.RunUntil(12*time.Second, func() bool { return c.isServingAlone(id) }), "the excluded node %s serves", id)
}

func TestHealthyPairSurvivesWitnessRestore(t *testing.T) {
	runScenario(t, func(c *scenario) {
		before := c.record
		c.backUpWitness()
		c.restoreWitness(c.primary)
		c.RunFor(2 * statusInterval)
		require(c.record.Term > before.Term && c.record.Tenure == before.Tenure && !c.record.Degraded, "the record %+v became %+v", before, c.record)
		require(c.errorCount == 0 && c.maxLatency < 300*time.Millisecond, "%d requests failed, and the slowest took %v", c.errorCount, c.maxLatency)
		c.cutPower(c.primary)
		c.awaitSoleServer(c.secondary, 5*time.Second)
		c.requireRecovery()
	})
}

// The sole in-sync node cannot reach the witness, so only the report counts expose the backup.
func TestOldWitnessBackupIsNoPermission(t *testing.T) {
	runForEachRole(t, func(c *scenario, staleNode membership.Node) {
		c.backUpWitness()
		endAbsence := c.excludeUnnoticed(staleNode)
		c.Witness.SetReachable(staleNode.Peer(), false)
		c.restoreWitness(staleNode)
		endAbsence()
		c.requireNeverServing(staleNode)
		c.requireProblems(staleNode, "the witness has lost data", "connect the peer", "promote --force")
		c.requireRecovery()
	})
}

// The backup holds all that the excluded node has seen, so only its peer can expose it.
func TestSoleNodeRewritesRecentWitnessBackup(t *testing.T) {
	runForEachRole(t, func(c *scenario, staleNode membership.Node) {
		backup := c.Witness.GetSnapshot()
		endAbsence := c.excludeUnnoticed(staleNode)
		backup.ReportCounts = c.Witness.GetSnapshot().ReportCounts
		c.Witness.SetDown(true)
		c.RunFor(time.Duration(c.Random.Int64N(int64(3 * time.Second))))
		c.Witness.Restore(backup)
		c.Witness.SetDown(false)
		endAbsence()
		c.requireNeverServing(staleNode)
		c.requireRecovery()
	})
}

// This is the window that remains: a recent backup, and a sole in-sync node that cannot reach the witness.
// After a crash, only its intent bits show which blocks the losing node has written.
func TestForkAfterWitnessRestoreKeepsBothSidesWrites(t *testing.T) {
	for _, crashPoint := range []string{"never", "before the report", "before the discard"} {
		t.Run("crash "+crashPoint, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, staleNode membership.Node) {
				crashAt := func(point string) {
					if point == crashPoint {
						c.crash(staleNode)
						c.Witness.SetReachable(staleNode.Peer(), true)
						c.RunFor(2 * time.Second) // The peer replaces the record.
						c.start(staleNode)
					}
				}
				c.forkPair(staleNode)
				crashAt("before the report")
				c.heal(staleNode)
				c.RunFor(5 * time.Second)
				require(!c.getStatus(staleNode).Serving && c.getStatus(staleNode.Peer()).Serving, "the fork continues")
				c.requireProblems(staleNode, "rejoin --discard-local-writes")
				isReported := slices.ContainsFunc(c.reports, func(report divergence.Report) bool { return report.Volume == "cold" && report.Offset == 0 })
				require(isReported, "the write on node %s is not among the reports %+v", staleNode, c.reports)
				crashAt("before the discard")
				c.RunFor(time.Second)
				c.acceptLoss()
				c.discardLocalWrites(staleNode)
				c.awaitInSync()
				c.requireIdentical("cold", 0, 1)
				c.requireRecovery(divergence.ForcedPromotion)
			})
		})
	}
}

// forkPair makes staleNode serve beside its peer, and write a block that the peer does not.
func (c *scenario) forkPair(staleNode membership.Node) {
	c.createVolume("cold", 1<<20)
	c.isIdle = true
	c.RunFor(time.Second)
	backup := c.Witness.GetSnapshot()
	endAbsence := c.excludeUnnoticed(staleNode)
	backup.ReportCounts = c.Witness.GetSnapshot().ReportCounts
	c.Witness.SetReachable(staleNode.Peer(), false)
	c.Witness.Restore(backup)
	endAbsence()
	c.waitUntil(12*time.Second, "forked", func() bool { return c.isServingAlone(staleNode) })
	c.record = c.Witness.GetSnapshot().Record // The guests' checks follow one primary.
	requireNoError(c.writeBlocks(staleNode, volumeNames[0], 0, 1))
	requireNoError(c.writeBlocks(staleNode, "cold", 0, 1))
}

// The swap that restored the record after the first emptying lands again after the second.
func TestLateRestoreAfterSecondEmptyingIsNoPermission(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Witness.SetReachable(c.secondary, false)
		c.Witness.Wipe()
		term := c.record.Term
		require(c.RunUntil(recoveryTimeout, func() bool { return c.record.Term > term }), "the record was not restored")
		restored := c.record
		c.Network.Cut() // The secondary never hears of the restored record.
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.isolate(c.primary)
		// High report counts leave the record's term as the only evidence.
		c.Witness.Restore(membership.Snapshot{Record: restored, ReportCounts: membership.ReportCounts{100, 100}})
		c.Witness.SetReachable(c.secondary, true)
		c.requireNeverServing(c.secondary)
		c.requireProblems(c.secondary, "the witness has lost data")
		c.requireRecovery()
	})
}

// loseExclusion has excluder exclude its peer without learning so, empties the witness, and returns its last content.
func (c *scenario) loseExclusion(excluder membership.Node) (backup membership.Snapshot) {
	recordSwap := c.Witness.OnSwap
	c.Witness.OnSwap = func(sender membership.Node, previous, next membership.Record) {
		recordSwap(sender, previous, next)
		backup, c.Witness.OnSwap = c.Witness.GetSnapshot(), recordSwap
		c.Witness.Wipe() // The reply shows the empty witness, as a read after a lost reply would.
	}
	c.isolate(excluder.Peer())
	c.waitUntil(5*time.Second, "excluded", func() bool { return c.isExcluded(excluder.Peer()) })
	if c.DrawBool(0.5) {
		c.crashAndRestart(excluder)
	}
	c.RunFor(2 * time.Second)
	return backup
}

func TestPairRecoversFromLostExclusion(t *testing.T) {
	runForEachRole(t, func(c *scenario, excluder membership.Node) {
		c.loseExclusion(excluder)
		c.requireRecovery()
	})
}

// The record that returns lists one node alone, which is right only if that node has synced every write.
func TestLostExclusionThatReturnsLosesNoWrite(t *testing.T) {
	runForEachRole(t, func(c *scenario, excluder membership.Node) {
		backup := c.loseExclusion(excluder)
		c.Witness.SetDown(true)
		c.Network.Heal()
		c.RunFor(3 * time.Second)
		c.startBurst()
		c.cutPower(excluder)
		c.Witness.Restore(backup)
		c.requireRecovery()
	})
}

func TestPrimaryReportsSecondaryWithoutWitness(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Witness.SetReachable(c.secondary, false)
		c.RunFor(10 * time.Second)
		c.requireProblems(c.primary, "the secondary cannot reach the witness")
		c.requireProblems(c.secondary, world.ErrWitnessUnavailable.Error())
		requireErrorText(c.executeSwitchover(c.primary), "a witness that both nodes reach")
		c.requireRecovery()
		c.waitUntil(5*time.Second, "able to fail over", func() bool { return c.getStatus(c.primary).CanFailOver })
	})
}
