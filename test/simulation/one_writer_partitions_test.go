package simulation

import (
	"errors"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/pair"
	"twindisk/internal/mirror/divergence"
	"twindisk/test/simulation/world"
)

func TestNoPeerAndNoWitnessHoldsThenFailsRequests(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.stopWitness()
		// Writes still reach the secondary's disk, but the primary never learns of it.
		c.Network.CutFrom(c.secondary)
		c.startBurst()
		c.RunFor(membership.PeerLeaseDuration)
		c.Network.Cut()
		c.requireRefusal(c.primary, "the witness is unreachable", "the peer is not connected")
		require(c.errorCount == 0, "%d requests failed before the I/O hold timeout", c.errorCount)
		c.RunFor(4 * time.Second)
		require(c.errorCount > 0 && c.getStatus(c.primary).State == admin.NoQuorum, "requests are still held after the I/O hold timeout")
		err := c.execute(volumeNames[0], &block.Request{Op: block.OpRead, Length: block.Size})
		require(errors.Is(err, block.ErrUnavailable), "a read ended with %v", err)

		// The nodes resume without the witness, and are in sync only once the failed writes are reconciled.
		c.isIdle = true
		c.Network.Heal()
		c.awaitInSync()
		c.requireIdenticalAreas()
		c.requireRecovery()
	})
}

func TestWitnessOutageGoesUnnoticed(t *testing.T) {
	runScenario(t, func(c *scenario) {
		term := c.record.Term
		c.stopWitness()
		c.RunFor(20 * time.Second)
		require(c.isInSync(), "the pair left the in-sync state")
		c.requireProblems(c.primary, "the witness is unreachable")
		require(c.errorCount == 0 && c.maxLatency < 300*time.Millisecond, "%d requests failed, and the slowest took %v", c.errorCount, c.maxLatency)

		// After a link flap the unfinished writes are repeated, and both nodes stay up to date.
		c.startBurst()
		c.Network.Cut()
		c.RunFor(2 * time.Second)
		c.Network.Heal()
		isOutdated := func() bool {
			return c.getStatus(nodeA).Replica != membership.UpToDate || c.getStatus(nodeB).Replica != membership.UpToDate
		}
		require(!c.RunUntil(3*time.Second, isOutdated), "a node is not up to date after a link flap")
		resync := c.getStatus(c.primary).Resync
		require(resync.TotalBytes <= 4*areaBlocks*block.Size, "a link flap caused the resync %+v", resync)
		require(c.isInSync() && c.errorCount == 0 && c.record.Term == term, "%d requests failed, and the record is %+v", c.errorCount, c.record)
		c.requireRecovery()
	})
}

func TestCutLinkCausesNoFailover(t *testing.T) {
	runScenario(t, func(c *scenario) {
		promotionTerm := c.record.PromotionTerm
		if c.DrawBool(0.5) {
			c.Network.Cut()
		} else {
			c.Network.CutFrom(block.NodeID(c.Random.IntN(2)))
		}
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.RunFor(10 * time.Second)
		c.requireRecovery()
		require(c.record.PromotionTerm == promotionTerm && c.errorCount == 0, "%d requests failed, and the record is %+v", c.errorCount, c.record)
	})
}

func TestQuickRestartOfPrimaryCausesNoFailover(t *testing.T) {
	runScenario(t, func(c *scenario) {
		promotionTerm := c.record.PromotionTerm
		c.crash(c.primary)
		c.RunFor(1500 * time.Millisecond)
		c.start(c.primary)
		c.requireRecovery()
		require(c.record.PromotionTerm == promotionTerm, "the record changed to %+v", c.record)
	})
}

// With a peer timeout above the takeover timeout, only the lease stops the old primary's reads.
func TestIsolatedPrimaryServesNoStaleRead(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		s.configure = func(options *pair.Options) {
			options.PeerTimeout, options.TakeoverTimeout = 5*time.Second, 300*time.Millisecond
		}
		c := startScenario(s)
		c.isIdle = true
		c.RunFor(100 * time.Millisecond)
		c.Witness.SetReachable(c.primary, false)
		c.Network.Cut()
		c.awaitSoleServer(c.secondary, 3*time.Second)
		requireNoError(c.writeBlocks(c.secondary, volumeNames[0], 0, 1))
		err := c.executeOn(c.primary, volumeNames[0], &block.Request{Op: block.OpRead, Length: block.Size})
		require(errors.Is(err, block.ErrUnavailable), "a read on the old primary ended with %v", err)
		c.requireRecovery()
	})
}

func TestPausedPrimaryResumesAsSecondary(t *testing.T) {
	runScenario(t, func(c *scenario) {
		old := c.nodes[c.primary].attachments[volumeNames[0]]
		c.pause(c.primary)
		c.awaitSoleServer(c.secondary, 5*time.Second)
		requireNoError(c.writeBlocks(c.secondary, volumeNames[0], 0, areaBlocks))
		answerCount := 0
		for _, op := range []block.Op{block.OpRead, block.OpWrite} {
			request := &block.Request{Op: op, Length: block.Size}
			old.Executor.Post(func() {
				c.submit(old, request, func() {
					require(request.Err != nil, "operation %d succeeded on the old primary", op)
					answerCount++
				})
			})
		}
		c.requireRecovery()
		require(answerCount == 2 && old.isClosed && c.record.Primary == c.secondary, "%d requests ended, and the record is %+v", answerCount, c.record)
	})
}

// Both nodes may be VMs of a host that freezes.
func TestPauseOfBothNodesCausesNoExclusion(t *testing.T) {
	forEachSeed(t, 5*scenarioSeedCount, func(s *simulation) {
		c := startScenario(s)
		term := c.record.Term
		c.Hosts[c.Random.IntN(2)].Disk.Faults.ExtraDelay = world.Delay{Min: 200 * time.Millisecond, Max: 400 * time.Millisecond}
		c.RunFor(time.Second)
		c.pause(nodeA)
		c.pause(nodeB)
		c.RunFor(time.Minute)
		c.requireRecovery()
		require(c.record.Term == term && c.errorCount == 0, "%d requests failed, and the record is %+v", c.errorCount, c.record)
	})
}

func TestAlternatingPowerLossRejoinsWithPartialResync(t *testing.T) {
	forEachSeed(t, 2, func(s *simulation) {
		c := startScenario(s)
		for round := range 100 {
			faultyNode := c.record.Primary
			c.isIdle = false
			if round%50 == 0 {
				c.burst(10_000 / len(volumeNames))
			}
			c.startBurst()
			c.cutPower(faultyNode)
			c.isIdle = true
			c.awaitSoleServer(faultyNode.Peer(), 5*time.Second)
			requireNoError(c.writeBlocks(faultyNode.Peer(), volumeNames[0], 0, 2))
			c.endFaults()
			c.requireIdenticalAreas()
			resync := c.getStatus(faultyNode.Peer()).Resync
			require(resync.TotalBytes <= 4*areaBlocks*block.Size, "round %d resynced %d bytes", round, resync.TotalBytes)
		}
		c.requireRecovery()
	})
}

func TestBothNodesLosePower(t *testing.T) {
	runForEachRole(t, func(c *scenario, first block.NodeID) {
		c.cutPower(nodeA)
		c.cutPower(nodeB)
		c.start(first)
		c.requireRefusal(first, "may lack acknowledged writes", "start the peer", "promote --force")
		c.requireRecovery()
	})
}

func TestRestartedNodeCopiesFromPeerThatKeptPower(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, areaBlocks))
		c.cutPower(faultyNode)
		c.crash(faultyNode.Peer())
		c.requireRecovery()
	})
}

func TestRestartedDaemonServesWithoutPeer(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		c.stopWitness()
		c.crash(survivor.Peer())
		if c.DrawBool(0.5) {
			c.stopAndWait(survivor)
		}
		c.crashAndRestart(survivor)
		c.Witness.SetDown(false)
		c.awaitSoleServer(survivor, 6*time.Second)
		c.requireRecovery()
	})
}

// The disk of a cleanly stopped node looks like any backup of it.
func TestRebootedNodeNeedsPeerAfterCleanStop(t *testing.T) {
	runForEachRole(t, func(c *scenario, survivor block.NodeID) {
		c.stopWitness()
		c.crash(survivor.Peer())
		c.stopAndWait(survivor)
		c.Hosts[survivor].PowerOff() // A clean stop makes even unflushed writes durable, so no loss is excused.
		c.Witness.SetDown(false)
		c.start(survivor)
		c.requireRefusal(survivor, "may lack acknowledged writes", "start the peer")
		c.requireRecovery()
	})
}

func TestSurvivorLosesPowerWhileDegraded(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		survivor := faultyNode.Peer()
		c.crash(faultyNode)
		c.awaitSoleServer(survivor, 5*time.Second)
		c.RunFor(time.Second)
		c.startBurst()
		c.Hosts[survivor].PowerOff() // Every acknowledged write is durable, so no loss is excused.
		c.start(faultyNode)
		c.requireRefusal(faultyNode, "may lack acknowledged writes", "start the peer")
		c.crash(faultyNode)
		c.start(survivor)
		c.awaitSoleServer(survivor, membership.WitnessLeaseDuration+3*time.Second)
		c.requireRecovery(divergence.Unverified) // The power loss may tear a write in flight.
	})
}

func TestExclusionMakesEarlierWritesDurable(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, areaBlocks))
		c.crash(faultyNode)
		c.awaitSoleServer(faultyNode.Peer(), 5*time.Second)
		c.Hosts[faultyNode.Peer()].PowerOff()
		c.requireRecovery(divergence.Unverified) // The power loss may tear a write in flight.
	})
}

func TestStatusOfNewSoleNodeCountsWritesSinceCheckpoint(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], areaBlocks, 20))
		c.crash(c.primary)
		require(c.RunUntil(5*time.Second, func() bool { return c.getStatus(c.secondary).Serving }), "the secondary did not take over")
		dirtyBytes := c.getStatus(c.secondary).DirtyBytes
		require(dirtyBytes >= 20*block.Size, "the status shows %d dirty bytes", dirtyBytes)
		c.requireRecovery()
	})
}

// The primary crashes after it has sent the swap that readmits its peer, which lands late.
func TestLateRejoinLosesNoWrite(t *testing.T) {
	forEachSeed(t, 5*scenarioSeedCount, func(s *simulation) {
		c := startScenario(s)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		c.start(c.secondary)
		require(c.RunUntil(recoveryTimeout, func() bool { return containsPhrase(c.getStatus(c.primary).Problems, string(membership.Rejoin)) }), "no rejoin began")
		c.Witness.Faults = world.WitnessFaults{LateCommitRate: 1}
		c.RunFor(50 * time.Millisecond)
		c.startBurst()
		c.Witness.Faults = world.WitnessFaults{}
		if c.DrawBool(0.5) {
			c.crashAndRestart(c.primary)
		}
		if c.DrawBool(0.5) {
			c.Network.Cut()
		}
		c.RunFor(5 * time.Second)
		c.requireRecovery(divergence.Unverified)
	})
}

func TestRefusedDegradedWrites(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.RequiresPeer = true }
		c := startScenario(s)
		survivor := block.NodeID(c.Random.IntN(2))
		c.crash(survivor.Peer())
		c.waitUntil(5*time.Second, "serving", func() bool { return c.isExcluded(survivor.Peer()) && c.getStatus(survivor).Serving })
		err := c.writeBlocks(survivor, volumeNames[0], 0, 1)
		require(errors.Is(err, block.ErrUnavailable), "a write without the peer ended with %v", err)
		c.requireReadable(volumeNames[0], 0, block.Size)
		c.endFaults()
		requireNoError(c.writeBlocks(survivor, volumeNames[0], 0, 1))
		c.requireRecovery()
	})
}

func TestNodeThatRefusesWritesStopsDuringFailedRead(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		s.configure = func(options *pair.Options) { options.RequiresPeer = true }
		c := startScenario(s)
		c.isIdle = true
		c.crash(c.secondary)
		c.waitUntil(5*time.Second, "serving", func() bool { return c.isExcluded(c.secondary) && c.getStatus(c.primary).Serving })
		require(c.writeBlocks(c.primary, volumeNames[0], 0, 1) != nil, "a write without the peer succeeded")
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{PathSuffix: ".img", ReadErrorRate: 1, ExtraDelay: world.Delay{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond}}
		a := c.nodes[c.primary].attachments[volumeNames[0]]
		a.Executor.Post(func() { c.submit(a, &block.Request{Op: block.OpRead, Length: block.Size}, func() {}) })
		c.RunFor(time.Millisecond)
		c.stop(c.primary)
		c.waitUntil(recoveryTimeout, "stopped", func() bool { return !c.isRunning(c.primary) })
	})
}

// The held writes fill their volume's quota, and the pool's buffers of their size.
func TestReadsPassHeldWrites(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		s.poolSize, s.configure = 16<<20, func(options *pair.Options) { options.RequiresPeer = true }
		c := startScenario(s)
		c.isIdle = true
		c.RunFor(time.Second)
		c.crash(c.secondary)
		c.awaitSoleServer(c.primary, 2*time.Second)
		const writeCount = 600
		answerCount := c.answerCount
		for _, name := range volumeNames {
			a := c.nodes[c.primary].attachments[name]
			for index := range int64(writeCount) {
				a.Executor.Post(func() {
					c.submit(a, &block.Request{Op: block.OpWrite, Offset: index * block.Size, Length: block.Size}, func() {})
				})
			}
		}
		startedAt := c.Now()
		for _, name := range volumeNames {
			c.requireReadable(name, 0, block.Size)
		}
		require(c.Now() < startedAt+time.Second, "the reads took %v", c.Now()-startedAt)
		c.endFaults()
		c.waitUntil(recoveryTimeout, "done with the held writes", func() bool { return c.answerCount == answerCount+len(volumeNames)*(writeCount+1) })
		c.requireRecovery()
	})
}

func TestSwitchoverMovesNoData(t *testing.T) {
	runForEachRole(t, func(c *scenario, caller block.NodeID) {
		requireNoError(c.executeSwitchover(caller))
		c.awaitInSync()
		resync := c.getStatus(c.secondary).Resync
		require(c.record.Primary == c.secondary && resync.TotalBytes == 0, "the record is %+v, after the resync %+v", c.record, resync)
		c.stopWitness()
		requireErrorText(c.executeSwitchover(caller), "witness")
		c.requireRecovery()
	})
}

func TestEmptiedWitnessIsRestoredByConnectedNodes(t *testing.T) {
	runScenario(t, func(c *scenario) {
		before := c.record
		c.Witness.Wipe()
		c.awaitInSync()
		require(c.record.Term > before.Term && c.record.PromotionTerm == before.PromotionTerm && c.errorCount == 0, "the record %+v became %+v", before, c.record)
		c.cutPower(c.primary)
		c.awaitSoleServer(c.secondary, 5*time.Second)
		c.requireRecovery()
	})
}

func TestEmptiedWitnessIsNoPermission(t *testing.T) {
	runForEachRole(t, func(c *scenario, faultyNode block.NodeID) {
		c.crash(faultyNode)
		c.Witness.Wipe()
		c.RunFor(membership.PeerLeaseDuration)
		c.requireRefusal(faultyNode.Peer(), "the witness has restarted or lost data", "connect the peer", "promote --force")
		c.requireRecovery()
	})
}

func TestWriteOfIsolatedPrimaryLeavesNoDivergence(t *testing.T) {
	forEachSeed(t, rareScenarioSeedCount, func(s *simulation) {
		c := startScenario(s)
		c.stopWitness()
		c.Network.Cut()
		c.startAllocatingWrite()
		c.RunFor(time.Second)
		c.crash(c.primary)
		c.requireRecovery()
		c.requireIdentical(volumeNames[0], areaBlocks, 1)
	})
}

// The takeover timeout is shorter than the lease, so the secondary must wait for that instead.
func TestTakeoverWaitsForLease(t *testing.T) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		s.configure = func(options *pair.Options) {
			options.PeerTimeout, options.TakeoverTimeout = 5*time.Second, 300*time.Millisecond
		}
		c := startScenario(s)
		c.Witness.SetReachable(c.primary, false)
		c.Network.Cut()
		cutAt := c.Now()
		c.awaitSoleServer(c.secondary, 3*time.Second)
		require(c.excludedAt-cutAt > membership.PeerLeaseDuration*8/10, "the secondary took over %v after the cut", c.excludedAt-cutAt)
		c.requireRecovery()
	})
}
