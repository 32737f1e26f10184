package simulation

import (
	"errors"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
)

// runDegraded runs script with each role as the survivor of a crash of its peer.
func runDegraded(t *testing.T, script func(c *scenario, survivor block.NodeID)) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		c.degrade(survivor)
		script(c, survivor)
	})
}

// degrade returns while survivor serves alone, with requests in flight.
func (c *scenario) degrade(survivor block.NodeID) {
	c.crash(survivor.Peer())
	c.awaitSoleServer(survivor, 5*time.Second)
	c.RunFor(time.Duration(c.Random.Int64N(int64(3 * time.Second))))
	c.errorCount = 0
	c.startBurst()
}

func TestSoleNodeStopsWithoutWitnessLease(t *testing.T) {
	runDegraded(t, func(c *scenario, survivor block.NodeID) {
		c.Witness.SetReachable(survivor, false)
		c.RunFor(membership.WitnessLeaseDuration / 2)
		requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, 1))
		c.RunFor(membership.WitnessLeaseDuration / 2)
		answerCount := c.answerCount
		c.RunFor(5 * time.Second)
		require(c.answerCount == answerCount && !c.getStatus(survivor).Serving, "%d requests succeeded without the lease", c.answerCount-answerCount)
		c.Witness.SetReachable(survivor, true)
		c.awaitSoleServer(survivor, 2*time.Second)
		require(c.errorCount == 0, "%d requests failed before the I/O hold timeout", c.errorCount)
		c.requireRecovery()
	})
}

// The volumes' loops may run before the control loop has noticed the pause.
func TestResumedSoleNodeAnswersNothingWithoutLease(t *testing.T) {
	runDegraded(t, func(c *scenario, survivor block.NodeID) {
		c.pause(survivor)
		c.Witness.SetReachable(survivor, false)
		c.RunFor(membership.WitnessLeaseDuration)
		c.restart(survivor)
		c.requireRefusal(survivor, "the witness is unreachable")
		c.requireRecovery()
	})
}

func TestSoleNodeStopsCleanlyAsItsLeaseExpires(t *testing.T) {
	runDegraded(t, func(c *scenario, survivor block.NodeID) {
		c.Witness.SetReachable(survivor, false)
		expiry := c.Witness.GetSnapshot().Lease.RenewedAt + membership.WitnessLeaseDuration*9/10
		c.RunFor(expiry - c.Hosts[survivor].Now() - 50*time.Millisecond)
		c.Hosts[survivor].Disk.Faults.WriteDelay = 150 * time.Millisecond
		a, lateWrite := c.nodes[survivor].attachments[volumeNames[0]], &block.Request{Op: block.OpWrite, Offset: areaOffsets[1], Length: block.Size}
		a.Executor.Post(func() { c.submit(a, &block.Request{Op: block.OpWrite, Length: block.Size}, func() {}) })
		c.RunFor(5 * time.Millisecond)
		c.stop(survivor)
		c.burst(8)
		// The stop still waits for the first write. The late one would start before the lease expires, and end after that.
		c.RunFor(30 * time.Millisecond)
		a.Executor.Post(func() { c.submit(a, lateWrite, func() {}) })
		c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(survivor) })
		c.requireRecovery()
	})
}

// restartPeerWithoutWitness cuts both nodes off from the witness, and waits until the excluded one mirrors again.
func (c *scenario) restartPeerWithoutWitness(survivor block.NodeID) {
	c.Witness.SetReachable(nodeA, false)
	c.Witness.SetReachable(nodeB, false)
	c.start(survivor.Peer())
	c.waitUntil(5*time.Second, "resynced", func() bool {
		status := c.getStatus(survivor.Peer())
		return status.Term == c.record.Term && status.Replica == membership.UpToDate
	})
}

func TestDegradedPairNeedsWitnessLeaseAlthoughConnected(t *testing.T) {
	runDegraded(t, func(c *scenario, survivor block.NodeID) {
		c.restartPeerWithoutWitness(survivor)
		requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, 1))
		c.requireReadable(volumeNames[0], 0, block.Size)
		c.RunFor(c.Witness.GetSnapshot().Lease.RenewedAt + membership.WitnessLeaseDuration - c.Hosts[survivor].Now())
		c.requireRefusal(survivor, "the witness is unreachable", "has no witness lease")
		require(c.errorCount == 0 && c.getStatus(survivor).PeerConnected, "%d requests failed before the I/O hold timeout", c.errorCount)
		err := c.writeBlocks(survivor, volumeNames[0], 0, 1)
		require(errors.Is(err, block.ErrUnavailable), "a write without the witness lease ended with %v", err)
		c.requireRecovery()
	})
}

func TestResyncNeedsNoWitnessLease(t *testing.T) {
	runDegraded(t, func(c *scenario, survivor block.NodeID) {
		c.isIdle = true
		c.Witness.SetDown(true)
		c.RunFor(membership.WitnessLeaseDuration)
		c.restartPeerWithoutWitness(survivor)
		c.requireIdenticalAreas()
		c.requireRecovery()
	})
}

func TestRejoinDelaysNoRequest(t *testing.T) {
	runDegraded(t, func(c *scenario, survivor block.NodeID) {
		c.start(survivor.Peer())
		require(c.RunUntil(recoveryTimeout, func() bool { return containsPhrase(c.getStatus(survivor).Problems, string(membership.Rejoin)) }), "no rejoin began")
		c.maxLatency = 0
		c.startBurst()
		require(c.RunUntil(recoveryTimeout, func() bool { return c.isInSync() || !c.getStatus(survivor).Serving }) && c.isInSync(), "the primary stopped serving")
		require(c.errorCount == 0 && c.maxLatency < 300*time.Millisecond, "%d requests failed, and the slowest took %v", c.errorCount, c.maxLatency)
		c.requireRecovery()
	})
}

// Only the clone reaches the witness, and only the original reaches the peer.
func TestCloneAndConnectedOriginalNeverServeTogether(t *testing.T) {
	for name, isPaused := range map[string]bool{"running": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 2*rareScenarioSeedCount, func(s *simulation) {
				c, original := startScenario(s), drawElement(s, bothNodes)
				c.degrade(original)
				c.restartPeerWithoutWitness(original)
				c.Witness.IsReachableFromClones, c.onExport = true, func(*attachment) {}
				clone := c.startOn(c.Hosts[original].Clone())
				// After a pause, the volumes' loops may see the peer's replies before the control loop runs.
				if c.startBurst(); isPaused {
					c.RunFor(time.Duration(c.Random.Int64N(int64(5 * time.Millisecond))))
					c.pause(original)
				}
				isCloneServing := func() bool { return clone.isStarted && clone.pair.GetStatus().Serving }
				require(c.RunUntil(2*membership.WitnessLeaseDuration, isCloneServing), "the clone did not acquire the lease")
				c.restart(original)
				c.requireRefusal(original, "the witness is unreachable")
				c.Witness.SetReachable(original, true)
				c.RunFor(3 * time.Second)
				c.requireProblems(original, "rejoin --discard-local-writes")
				require(isCloneServing(), "the clone lost the lease")
			})
		})
	}
}

func TestSoleNodeWaitsForLeaseOnlyAfterPowerLoss(t *testing.T) {
	runDegraded(t, func(c *scenario, survivor block.NodeID) {
		c.crashAndRestart(survivor)
		c.awaitSoleServer(survivor, time.Second)
		c.stopAndWait(survivor)
		c.Hosts[survivor].PowerOff()
		c.start(survivor)
		c.awaitSoleServer(survivor, 2*time.Second)

		c.Hosts[survivor].PowerOff()
		c.start(survivor)
		require(!c.RunUntil(membership.WitnessLeaseDuration*9/10, func() bool { return c.getStatus(survivor).Serving }), "the lease of the previous boot was ignored")
		c.requireProblems(survivor, "waits until the witness lease")
		c.awaitSoleServer(survivor, 4*time.Second)
		c.requireRecovery()
	})
}

func TestRolledBackSoleCopyIsRefused(t *testing.T) {
	for name, endService := range map[string]func(c *scenario, id block.NodeID){
		"renewal":    func(c *scenario, _ block.NodeID) { c.RunFor(2 * time.Second) },
		"clean stop": func(c *scenario, id block.NodeID) { c.stopAndWait(id) },
	} {
		t.Run(name, func(t *testing.T) {
			runDegraded(t, func(c *scenario, survivor block.NodeID) {
				c.isIdle = true
				c.stopAndWait(survivor)
				backup := c.Hosts[survivor].Disk.TakeSnapshot()
				c.start(survivor)
				c.awaitSoleServer(survivor, time.Second)
				requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, areaBlocks))
				endService(c, survivor)
				c.Hosts[survivor].PowerOff()
				current := c.Hosts[survivor].Disk.TakeSnapshot()
				c.Hosts[survivor].Disk.Restore(backup)
				c.start(survivor)
				c.start(survivor.Peer())
				c.requireRefusal(survivor, "disk was rolled back", "promote --force")

				c.Hosts[survivor].PowerOff()
				c.Hosts[survivor].Disk.Restore(current)
				c.requireRecovery()
			})
		})
	}
}

// Neither the witness nor the peer has seen the lost writes, but the run directory has.
func TestDiskRestoredWithinBootIsRefused(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.stopWitness()
		c.stopAndWait(c.primary, c.secondary)
		backup := c.Hosts[faultyNode].Disk.TakeSnapshot()
		c.startBothNodes()
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, areaBlocks))
		c.stopAndWait(c.primary, c.secondary)
		c.Hosts[faultyNode].Disk.Restore(backup)
		c.Witness.SetDown(false)
		c.start(faultyNode)
		c.requireRefusal(faultyNode, "disk was rolled back")
		c.requireRecovery(divergence.ChecksumMismatch)
	})
}

func (c *scenario) startBothNodes() {
	c.start(nodeA)
	c.start(nodeB)
	c.awaitInSync()
}

func TestPromotionIsRefusedWhilePrimaryRenewsLease(t *testing.T) {
	runScenario(t, func(c *scenario) {
		promote := func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }
		c.Network.Cut()
		c.waitUntil(5*time.Second, "disconnected", func() bool { return !c.getStatus(c.secondary).PeerConnected })
		c.RunFor(time.Duration(c.Random.Int64N(int64(3 * time.Second))))
		requireErrorText(c.runCommand(c.secondary, promote), "node "+c.primary.String()+" serves alone")
		c.RunFor(2 * time.Second)
		problems := c.getStatus(c.secondary).Problems
		require(containsPhrase(problems[:1], "node "+c.primary.String()+" serves alone") && !containsPhrase(problems, "promote --force"), "the problems are %q", problems)
		require(c.errorCount == 0 && c.record.ForcedTerm == 0, "%d requests failed, and the record is %+v", c.errorCount, c.record)

		c.crash(c.primary)
		c.RunFor(membership.RenewalTimeout + 2*time.Second)
		c.requireProblems(c.secondary, "promote --force")
		c.requireRecovery()
	})
}
