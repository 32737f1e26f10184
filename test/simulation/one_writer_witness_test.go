package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

// excludeUnnoticed has the peer exclude staleNode, which does not learn of it, and
// acknowledge a write. endAbsence returns staleNode to the witness, but not to its peer.
func (c *scenario) excludeUnnoticed(staleNode block.NodeID) (endAbsence func()) {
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
func (c *scenario) isServingAlone(id block.NodeID) bool {
	status := c.getStatus(id)
	return status.Serving && status.State == admin.Degraded
}

func (c *scenario) requireNeverServing(id block.NodeID) {
	require(!c.RunUntil(2*membership.WitnessLeaseDuration, func() bool { return c.isServingAlone(id) }), "the excluded node %s serves", id)
}

func TestHealthyPairSurvivesWitnessRestore(t *testing.T) {
	runScenario(t, func(c *scenario) {
		before, backup := c.record, c.Witness.GetSnapshot()
		c.RunFor(10 * time.Second)
		c.Witness.Restore(backup)
		c.waitUntil(2*time.Second, "confirmed", c.isInSync)
		require(c.record.Term > before.Term && c.record.PromotionTerm == before.PromotionTerm && !c.record.Degraded, "the record %+v became %+v", before, c.record)
		require(c.errorCount == 0 && c.maxLatency < 300*time.Millisecond, "%d requests failed, and the slowest took %v", c.errorCount, c.maxLatency)
		c.cutPower(c.primary)
		c.awaitSoleServer(c.secondary, 5*time.Second)
		c.requireRecovery()
	})
}

// The backup holds all that the excluded node has seen, and the sole replica cannot replace it.
func TestRestoredWitnessIsNoPermission(t *testing.T) {
	for name, removeSoleNode := range map[string]func(c *scenario, id block.NodeID){
		"cut off": func(c *scenario, id block.NodeID) { c.Witness.SetReachable(id, false) },
		"crashed": (*scenario).crash,
		"off":     (*scenario).cutPower,
	} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, staleNode block.NodeID) {
				backup := c.Witness.GetSnapshot()
				endAbsence := c.excludeUnnoticed(staleNode)
				removeSoleNode(c, staleNode.Peer())
				c.Witness.Restore(backup)
				endAbsence()
				c.requireNeverServing(staleNode)
				c.requireProblems(staleNode, "the witness has restarted or lost data", "connect the peer", "promote --force")
				c.requireRecovery()
			})
		})
	}
}

func TestSoleNodeConfirmsRecordAtRestoredWitness(t *testing.T) {
	runForEachRole(t, func(c *scenario, staleNode block.NodeID) {
		backup := c.Witness.GetSnapshot()
		endAbsence := c.excludeUnnoticed(staleNode)
		c.Witness.SetDown(true)
		c.RunFor(time.Duration(c.Random.Int64N(int64(membership.WitnessLeaseDuration / 2))))
		c.Witness.Restore(backup)
		c.Witness.SetDown(false)
		endAbsence()
		c.requireNeverServing(staleNode)
		requireNoError(c.writeBlocks(staleNode.Peer(), volumeNames[0], 0, 1))
		c.requireRecovery()
	})
}

// A witness that was restored to before a copy of the node took over looks like one that has only restarted.
func TestSoleNodeWithLapsedLeaseNeedsPeerInNewIncarnation(t *testing.T) {
	for name, hasLostData := range map[string]bool{"restarted": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			runForEachRole(t, func(c *scenario, staleNode block.NodeID) {
				backup, survivor := c.Witness.GetSnapshot(), staleNode.Peer()
				endAbsence := c.excludeUnnoticed(staleNode)
				c.Witness.SetDown(true)
				if c.DrawBool(0.5) {
					c.crashAndRestart(survivor)
				} else {
					c.RunFor(membership.WitnessLeaseDuration)
				}
				if !hasLostData {
					backup = c.Witness.GetSnapshot()
				}
				c.Witness.Restore(backup)
				c.Witness.SetDown(false)
				endAbsence()
				c.requireNeverServing(staleNode)
				c.requireRefusal(survivor, "the witness has restarted or lost data", "connect the peer", "promote --force")
				c.requireRecovery()
			})
		})
	}
}

// The witness is restored to the record that the pair confirmed after an earlier loss.
func TestRecordOfEarlierIncarnationIsNoPermission(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Witness.SetReachable(c.secondary, false)
		c.Witness.Wipe()
		term := c.record.Term
		require(c.RunUntil(recoveryTimeout, func() bool { return c.record.Term > term }), "the record was not confirmed")
		backup := c.Witness.GetSnapshot()
		c.Network.Cut() // The secondary never hears of the confirmed record.
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.isolate(c.primary)
		c.Witness.Restore(backup)
		c.Witness.SetReachable(c.secondary, true)
		c.requireNeverServing(c.secondary)
		c.requireProblems(c.secondary, "the witness has restarted or lost data")
		c.requireRecovery()
	})
}

func TestPowerLossOfNodesAndWitnessNeedsNoOperator(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.cutPower(nodeA)
		c.cutPower(nodeB)
		c.Witness.SetDown(true)
		c.Witness.Restart()
		c.start(nodeA)
		c.start(nodeB)
		c.requireRefusal(c.primary, "the witness is unreachable", "replication waits")
		c.requireRecovery()
	})
}

// The witness may have lost that the peer rejoined and took over, and the disk may be a backup from before that.
func TestRebootedSoleNodeNeedsPeerAfterWitnessRestart(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		survivor := faultyNode.Peer()
		c.cutPower(faultyNode)
		c.awaitSoleServer(survivor, 5*time.Second)
		c.startBurst()
		c.Hosts[survivor].PowerOff() // Every acknowledged write is durable, so no loss is excused.
		c.Witness.Restart()
		c.start(survivor)
		c.requireRefusal(survivor, "the witness has restarted or lost data", "connect the peer")
		c.requireRecovery(divergence.Unverified, divergence.ChecksumMismatch) // The power loss may tear a write in flight.
	})
}

// loseExclusion has excluder exclude its peer without learning so, empties the witness, and returns its last content.
func (c *scenario) loseExclusion(excluder block.NodeID) (backup membership.Snapshot) {
	recordSwap := c.Witness.OnSwap
	c.Witness.OnSwap = func(sender block.NodeID, previous, next membership.Record) {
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
	runForEachRole(t, func(c *scenario, excluder block.NodeID) {
		c.loseExclusion(excluder)
		c.requireRecovery()
	})
}

// The record that returns lists one node alone, which is right only if that node has synced every write.
func TestLostExclusionThatReturnsLosesNoWrite(t *testing.T) {
	runForEachRole(t, func(c *scenario, excluder block.NodeID) {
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
		c.waitUntil(5*time.Second, "able to fail over", func() bool { return c.getStatus(c.primary).WouldTakeOver })
	})
}

func (s *simulation) asksForConfirmation(id block.NodeID) bool {
	return s.isUp(id) && slices.ContainsFunc(s.getStatus(id).Problems, func(problem string) bool {
		return strings.Contains(problem, "twindisk confirm-pair")
	})
}

// confirmLostRecord runs `twindisk confirm-pair` on a node that asks for it, provided that the witness has lost data.
func (s *simulation) confirmLostRecord() {
	for _, id := range []block.NodeID{nodeA, nodeB} {
		if s.Witness.HasLostData && s.asksForConfirmation(id) {
			// After a refusal, the caller's wait repeats the command or times out.
			_ = s.runCommand(id, func(_ *task.Task, p *pair.Pair) error { return p.ConfirmPair() })
		}
	}
}

func TestRebootedSoleNodeServesOnceRestartedWitnessIsConfirmed(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		survivor := faultyNode.Peer()
		c.cutPower(faultyNode)
		c.awaitSoleServer(survivor, 5*time.Second)
		c.startBurst()
		c.Hosts[survivor].PowerOff() // Every acknowledged write is durable, so no loss is excused.
		c.Witness.Restart()
		c.start(survivor)
		c.requireRefusal(survivor, "fleet confirm-witness")
		c.Witness.Confirm()
		c.awaitSoleServer(survivor, membership.WitnessLeaseDuration+5*time.Second)
		c.requireRecovery(divergence.Unverified, divergence.ChecksumMismatch) // The power loss may tear a write in flight.
	})
}

func TestConfirmationOfRestartedWitnessAdmitsNoExcludedNode(t *testing.T) {
	runForEachRole(t, func(c *scenario, staleNode block.NodeID) {
		endAbsence := c.excludeUnnoticed(staleNode)
		c.crash(staleNode.Peer())
		c.Witness.Restart()
		c.Witness.Confirm()
		endAbsence()
		c.requireNeverServing(staleNode)
		c.requireRecovery()
	})
}
