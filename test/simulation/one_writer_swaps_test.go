package simulation

import (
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

// A copy takes over from a paused sole node, and gets in sync with the peer. That pair needs no witness.
func TestReplacedOriginalNeverServesBesideCloneAndPeer(t *testing.T) {
	for name, isEmptied := range map[string]bool{"restored": false, "emptied": true} {
		t.Run(name, func(t *testing.T) {
			runDegraded(t, func(c *scenario, id block.NodeID) {
				// The original runs on a further host, because only the node's own host reaches the peer.
				c.isIdle = true
				c.stopAndWait(id)
				c.Hosts[id].PowerOff()
				onExport := c.onExport
				c.Witness.IsReachableFromClones, c.onExport = true, func(*attachment) {}
				original := c.startOn(c.Hosts[id].Clone())
				isOriginalServing := func() bool { return original.isStarted && original.pair.GetStatus().Serving }
				require(c.RunUntil(2*membership.WitnessLeaseDuration, isOriginalServing), "the original did not acquire the lease")
				c.RunFor(time.Duration(c.Random.Int64N(int64(3 * time.Second))))
				original.process.Pause()
				c.RunFor(time.Second)
				backup := c.Witness.GetSnapshot()
				if isEmptied {
					backup = membership.Snapshot{}
				}

				c.Hosts[id].Disk.Restore(original.process.Host.Disk.TakeSnapshot())
				c.isIdle, c.onExport = false, onExport
				c.startBothNodes()
				c.Witness.SetReachable(nodeA, false)
				c.Witness.SetReachable(nodeB, false)
				c.Witness.Restore(backup)
				original.process.Resume()
				c.RunFor(time.Second) // Its status dates from before the pause.
				require(!c.RunUntil(3*membership.WitnessLeaseDuration, isOriginalServing), "the original serves beside its copy")
				requireNoError(c.writeBlocks(id, volumeNames[0], 0, areaBlocks))

				c.requireRecovery(divergence.ForcedPromotion) // The original reports its own blocks with that cause.
				c.waitUntil(3*time.Second, "diverged", func() bool { return original.pair.GetStatus().Replica == membership.Diverged })
			})
		})
	}
}

func TestStopAwaitsResultOfRefusedExclusion(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.isIdle = true
		isRefused := false
		c.Witness.OnRefusal = func() { isRefused = true }
		c.stop(c.secondary)
		c.waitUntil(recoveryTimeout, "refused", func() bool { return isRefused })
		c.stopAndWait(c.primary, c.secondary)
		c.start(c.primary)
		c.start(c.secondary)
		c.waitUntil(10*time.Second, "serving", func() bool { return c.getStatus(c.primary).Serving })
	})
}

func TestSecondaryReportsWithdrawnSwitchover(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Witness.OnRefusal = func() {}
		n := c.nodes[c.secondary]
		var err error
		n.run(func(t *task.Task) error { return n.pair.ExchangeRoles(t, admin.RestartVMs, admin.Operation{}) }, func(result error) { err = result })
		require(c.RunUntil(5*time.Second, func() bool { return containsPhrase(c.getStatus(c.primary).Problems, string(membership.Handover)) }), "no handover is pending")
		c.waitUntil(15*time.Second, "answered", func() bool { return err != nil })
		requireErrorText(err, "the roles stay")
	})
}

// Each stop would otherwise raise the checkpoint number, until it passes the one by which the witness exposes the restore.
func TestRestartsDoNotHideRestoreOfBothNodes(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.takeIdleSnapshot(nodeA)
		backups := [2]world.DiskSnapshot{c.Hosts[nodeA].Disk.TakeSnapshot(), c.Hosts[nodeB].Disk.TakeSnapshot()}
		requireNoError(c.writeBlocks(c.primary, volumeNames[0], 0, areaBlocks))
		c.RunFor(4 * time.Second)
		for _, id := range bothNodes {
			c.Hosts[id].PowerOff()
			c.Hosts[id].Disk.Restore(backups[id])
		}
		c.Witness.SetDown(true)
		for _, id := range bothNodes {
			for range 10 {
				c.start(id)
				c.waitUntil(recoveryTimeout, "started", func() bool { return c.isUp(id) })
				c.stopAndWait(id)
			}
		}
		c.Witness.SetDown(false)
		c.start(nodeA)
		c.start(nodeB)
		c.requireRefusal(c.secondary, "disk was rolled back")
	})
}

// The primary cannot finish its started writes. If it won the swap, no node could serve until its images recover.
func TestPrimaryWithHungImagesDoesNotExcludeItsPeer(t *testing.T) {
	runScenario(t, func(c *scenario) {
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{PathSuffix: ".img", WriteDelay: 20 * time.Second}
		c.startBurst()
		c.RunFor(50 * time.Millisecond)
		c.Network.Cut()
		c.awaitSoleServer(c.secondary, 10*time.Second)
		c.Hosts[c.primary].Disk.Faults = world.DiskFaults{}
		c.Network.Heal()
		c.requireRecovery()
	})
}

func TestWitnessOutageDuringSwitchoverKeepsRoles(t *testing.T) {
	runScenario(t, func(c *scenario) {
		n, term := c.nodes[c.primary], c.record.Term
		var err error
		n.run(func(t *task.Task) error { return n.pair.ExchangeRoles(t, admin.RestartVMs, admin.Operation{}) }, func(result error) { err = result })
		// The handover is stored before it is sent.
		require(c.RunUntil(5*time.Second, func() bool { return containsPhrase(c.getStatus(c.primary).Problems, string(membership.Handover)) }), "no handover is pending")
		c.Witness.SetDown(true)
		c.Hosts[c.primary].Disk.SetHung(true)
		c.RunFor(200 * time.Millisecond) // The latest read becomes too old for a swap.
		c.Hosts[c.primary].Disk.SetHung(false)
		c.waitUntil(8*time.Second, "served in sync", func() bool { return c.getStatus(c.primary).State == admin.InSync })
		requireErrorText(err, "the roles stay")
		c.Witness.SetDown(false)
		c.RunFor(10 * time.Second)
		require(c.record.Term == term && c.errorCount == 0, "%d requests failed, and the record is %+v", c.errorCount, c.record)
		c.requireRecovery()
	})
}

func TestPrimaryWithFailedDiskSuspendsGuestsAtOnce(t *testing.T) {
	runWithHosts(t, func(c *scenario, primaryHost *suspendingHost) {
		c.breakDisk(c.primary, "write-errors")
		c.waitUntil(300*time.Millisecond, "suspended", func() bool { return primaryHost.isSuspended })
	})
}

// The peer takes over within milliseconds, so the next tick may find the node deposed, and then suspends nothing.
func TestGuestsAreSuspendedBeforeTakeoverFromFailedDisk(t *testing.T) {
	runWithHosts(t, func(c *scenario, primaryHost *suspendingHost) {
		c.breakDisk(c.primary, "write-errors")
		c.waitUntil(recoveryTimeout, "taken over", func() bool { return c.record.Primary == c.secondary })
		require(primaryHost.isSuspended, "node %s has taken over, and the guests of node %s are not suspended", c.secondary, c.primary)
	})
}

// suspendingHost is a pair.Host whose hook takes no time.
type suspendingHost struct{ isSuspended bool }

func (*suspendingHost) DescribeHost() admin.Host   { return admin.Host{} }
func (h *suspendingHost) SetQuorum(hasQuorum bool) { h.isSuspended = !hasQuorum }
func (h *suspendingHost) AreGuestsSuspended() bool { return h.isSuspended }

func runWithHosts(t *testing.T, script func(c *scenario, primaryHost *suspendingHost)) {
	forEachSeed(t, scenarioSeedCount, func(s *simulation) {
		var hosts [2]suspendingHost
		s.configure = func(options *pair.Options) { options.Host = &hosts[options.Self] }
		c := startScenario(s)
		require(!hosts[c.primary].isSuspended, "the guests of a healthy primary are suspended")
		script(c, &hosts[c.primary])
	})
}

func TestIsolatedPrimarySuspendsGuestsBeforeTakeover(t *testing.T) {
	runWithHosts(t, func(c *scenario, primaryHost *suspendingHost) {
		c.isolate(c.primary)
		c.waitUntil(2*time.Second, "suspended", func() bool { return primaryHost.isSuspended })
		require(!c.RunUntil(time.Second, func() bool { return c.record.Primary == c.secondary }), "the hook had under 1 s before the takeover")
		c.awaitSoleServer(c.secondary, 5*time.Second)
		require(primaryHost.isSuspended, "the guests of the isolated node were resumed")
		c.requireRecovery()
	})
}

func TestSuspendedGuestsOutlastLossOfQuorum(t *testing.T) {
	runWithHosts(t, func(c *scenario, primaryHost *suspendingHost) {
		c.stopWitness()
		c.Network.Cut()
		c.RunFor(time.Minute)
		require(primaryHost.isSuspended, "the guests run without quorum")
		c.Network.Heal()
		c.waitUntil(10*time.Second, "resumed", func() bool { return !primaryHost.isSuspended })
		require(c.errorCount == 0, "%d requests failed", c.errorCount)
		c.requireRecovery()
	})
}

func TestExclusionSuspendsNoGuest(t *testing.T) {
	runWithHosts(t, func(c *scenario, primaryHost *suspendingHost) {
		c.Network.Cut()
		require(!c.RunUntil(5*time.Second, func() bool { return primaryHost.isSuspended }), "the guests were suspended")
		c.requireRecovery()
	})
}

func TestSecondaryWaitsForSlowerPrimaryToSuspendGuests(t *testing.T) {
	const peerTimeout = 2 * time.Second
	for name, restartsSecondary := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, scenarioSeedCount, func(s *simulation) {
				var hosts [2]suspendingHost
				s.configure = func(options *pair.Options) { options.Host = &hosts[options.Self] }
				c := startScenario(s)
				s.configure = func(options *pair.Options) {
					if options.Host = &hosts[options.Self]; options.Self == c.primary {
						options.PeerTimeout, options.TakeoverTimeout, options.HasQuorumHook = peerTimeout, 2*peerTimeout, true
					}
				}
				c.crash(c.primary)
				c.start(c.primary)
				c.RunFor(5 * time.Second)
				require(c.isInSync() && c.record.Primary == c.primary, "the restart has changed the record to %+v", c.record)

				c.isolate(c.primary)
				if restartsSecondary {
					c.crash(c.secondary)
					c.start(c.secondary)
				}
				hasTakenOver := func() bool { return c.record.Primary == c.secondary }
				c.waitUntil(3*peerTimeout, "suspended", func() bool { return hosts[c.primary].isSuspended })
				require(!c.RunUntil(2*peerTimeout, hasTakenOver), "the hook had under %v before the takeover", 2*peerTimeout)
				c.awaitSoleServer(c.secondary, 4*peerTimeout)
				c.requireRecovery()
			})
		})
	}
}

func TestPrimaryWithUnannouncedTimeoutSuspendsGuestsBeforeTakeover(t *testing.T) {
	runWithHosts(t, func(c *scenario, primaryHost *suspendingHost) {
		configureHost := c.configure
		c.configure = func(options *pair.Options) {
			configureHost(options)
			options.PeerTimeout, options.TakeoverTimeout, options.HasQuorumHook = 4*time.Second, 8*time.Second, true
		}
		c.RunFor(time.Second)
		c.isolate(c.primary)
		c.crash(c.primary)
		c.start(c.primary)
		c.waitUntil(5*time.Second, "suspended", func() bool { return primaryHost.isSuspended })
		hasTakenOver := func() bool { return c.record.Primary == c.secondary }
		require(!c.RunUntil(time.Second, hasTakenOver), "the hook had under 1 s before the takeover")
		c.awaitSoleServer(c.secondary, 5*time.Second)
		c.requireRecovery()
	})
}
