package attachments

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/token"
)

// test/faultpoint/testdata/attachments.txt names the rule without which each of these histories fails.

// runHistory gives history an idle VM with two volumes that runs on node id, beside the primary a.
func runHistory(t *testing.T, id block.NodeID, history func(s *simulation, p *process)) {
	forEachSeed(t, 6, func(s *simulation) {
		history(s, s.setUpIdleVM(id))
		s.requireRecovery()
	})
}

func (s *simulation) setUpIdleVM(id block.NodeID) *process {
	s.setUp(true, 2)
	p := s.findRunning(s.vms[0])
	if id != nodeA {
		p = s.migrateVM(p)
	}
	return p
}

func (s *simulation) requireNoRestart(p *process) {
	a, b := s.hosts[nodeA], s.hosts[nodeB]
	s.waitUntil("resumed", func() bool { return p.mayRun() || !p.isAlive() })
	require(p.isAlive() && a.startCount+b.startCount == 0, "needless-restart: %s was killed or started again", p)
	requireNoError(p.runRequest(block.OpRead))
}

func (s *simulation) waitForRestart(id block.NodeID) (p *process) {
	s.waitUntil("restarted", func() bool {
		p = s.hosts[id].findProcess(s.vms[0])
		return p != nil && p.mayRun()
	})
	return p
}

func TestVMHasItsVolumesBeforeItsFirstRequest(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		requireFenced(s.runTool(p.vm.volumes[0], block.OpWrite))
		requireNoError(s.runTool(p.vm.volumes[0], block.OpRead))
		s.requireNoRestart(p)
	})
}

func TestSecondVMIsRefused(t *testing.T) {
	runHistory(t, nodeB, func(s *simulation, p *process) {
		_, err := s.tryBoot(nodeA, p.vm)
		requireRefusal(token.AttachedToVM, err)
		s.requireNoRestart(p)
	})
}

func TestSecondaryAdmitsNoNewClient(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		p.powerOff()
		_, err := s.tryBoot(nodeB, p.vm)
		require(errors.Is(err, holder.ErrSecondary), "a boot on the secondary ends with %v", err)
	})
}

func TestIncomingVMWithoutLoadIsKilled(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		s.saveVM(p)
		s.hosts[nodeB].ignoresKills = true
		requireNoError(s.runTask(func(t *task.Task) (err error) {
			p, err = s.hosts[nodeB].startVM(t, p.vm, true)
			return err
		}))
		requireFenced(p.runRequest(block.OpWrite))
		p.view.permitsKill, s.hosts[nodeB].ignoresKills = true, false
		s.waitUntil("killed", func() bool { return !p.isAlive() })
	})
}

func TestReplacedVMCannotRead(t *testing.T) {
	runHistory(t, nodeB, func(s *simulation, stale *process) {
		s.hosts[nodeB].ignoresKills = true
		s.nodes[nodeB].process.Pause()
		requireNoError(s.waitForRestart(nodeA).runRequest(block.OpWrite))
		read := stale.disks[0].submitRequest(block.OpRead, 0, block.Size)
		s.nodes[nodeB].process.Resume()
		requireFenced(stale.waitForRequest(read))
		s.RunFor(takeoverTimeout)
		require(stale.isSuspended, "two-instances: %s is resumed although it could not be killed", stale)
		s.hosts[nodeB].ignoresKills = false
	})
}

func TestReplacedVMIsKilledAndNotResumed(t *testing.T) {
	runHistory(t, nodeB, func(s *simulation, stale *process) {
		s.Network.Cut()
		s.waitForRestart(nodeA)
		s.Network.Heal()
		s.waitUntil("killed", func() bool { return !stale.isAlive() })
	})
}

func TestTokenIsNotConfirmedWhileItsEndIsStored(t *testing.T) {
	runHistory(t, nodeB, func(s *simulation, stale *process) {
		s.storage.getDelay = func(request *block.Request) time.Duration {
			if isAttachmentWrite(request) {
				return 2 * takeoverTimeout
			}
			return 0
		}
		s.cutLink(takeoverTimeout + peerTimeout)
		s.RunUntil(2*time.Second, func() bool { return stale.mayRun() })
		require(!stale.isAlive(), "two-instances: %s has not been killed", stale)
	})
}

func TestVMDoesNotRunWithAnOutdatedGrant(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, source *process) {
		var destination *process
		requireNoError(s.runTask(func(t *task.Task) (err error) {
			destination, err = source.transferState(t)
			return err
		}))
		// The reply to the claim waits in b's socket until the VM has been restarted.
		s.delayNextRequest(10*time.Millisecond, isAttachmentWrite)
		destination.claimsLazily = false
		var claimErr error
		s.scheduler.Go(func(t *task.Task) { claimErr = destination.resume(t) })
		s.RunUntil(time.Second, func() bool { return s.storage.getDelay == nil })
		s.nodes[nodeB].process.Pause()
		source.exit()
		requireNoError(s.waitForRestart(nodeA).runRequest(block.OpWrite))
		s.nodes[nodeB].process.Resume()
		s.waitUntil("answered", func() bool { return claimErr != nil || destination.state == running })
		require(claimErr != nil, "two-instances: %s runs", destination)
	})
}

func TestOneOfTwoClaimsGetsAllVolumes(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		state := s.saveVM(p)
		s.hosts[nodeB].reversesDisks = true
		s.delayRequests(1, 20*time.Millisecond)
		var rivals []*process
		for _, h := range s.hosts {
			s.scheduler.Go(func(t *task.Task) {
				rival, _ := h.restoreVM(t, p.vm, state)
				rivals = append(rivals, rival)
				rival.waitForFirstWrite(t)
			})
		}
		s.RunFor(takeoverTimeout)
		require(slices.ContainsFunc(rivals, (*process).mayRun), "valid-save-refused: neither claimant runs")
	})
}

func TestInterruptedClaimIsFinishedByItsRepetition(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, source *process) {
		var destination *process
		requireNoError(s.runTask(func(t *task.Task) (err error) {
			destination, err = source.transferState(t)
			return err
		}))
		s.storage.getStoreError = func(v *volume) error {
			if v == s.volumes[1] {
				return block.ErrIO
			}
			return nil
		}
		source.claimsLazily, destination.claimsLazily = false, false
		s.scheduler.Go(func(t *task.Task) { _ = destination.resume(t) })
		s.RunFor(peerTimeout)
		requireRefusal(token.AttachedToVM, s.runTask(source.resume))
		s.nodes[nodeA].process.Crash()
		s.storage.getStoreError = nil
		s.startNode(nodeA)
		s.requireNoRestart(destination)
	})
}

func TestSourceResumesAfterItsDestinationHasClaimedAndExited(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, source *process) {
		requireNoError(s.runTask(func(t *task.Task) error {
			destination, err := source.transferState(t)
			requireNoError(err)
			source.claimsLazily, destination.claimsLazily = false, false
			requireNoError(destination.resume(t))
			destination.exit()
			return source.resume(t)
		}))
		s.requireNoRestart(source)
	})
}

func TestIdleDestinationClaimsOnceItsSourceHasExited(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, source *process) {
		var destination *process
		requireNoError(s.runTask(func(t *task.Task) (err error) {
			destination, err = source.transferState(t)
			return err
		}))
		source.exit()
		s.RunFor(peerTimeout)
		requireFenced(s.runTool(s.volumes[0], block.OpWrite))
		requireNoError(s.runTask(destination.resume))
		s.requireNoRestart(destination)
	})
}

func TestWriteIsResentOnANewConnection(t *testing.T) {
	runHistory(t, nodeB, func(s *simulation, p *process) {
		write := p.disks[0].submitRequest(block.OpWrite, 0, block.Size)
		s.cutLink(2 * peerTimeout)
		requireNoError(p.waitForRequest(write))
		s.requireNoRestart(p)
	})
}

func TestWriteOfAnEndedConnectionUndoesNoLaterOne(t *testing.T) {
	runHistory(t, nodeB, func(s *simulation, p *process) {
		s.delayNextRequest(2*takeoverTimeout, isGuestWrite)
		first := p.disks[0].submitRequest(block.OpWrite, 0, block.Size)
		s.RunFor(50 * time.Millisecond)
		s.cutLink(2 * peerTimeout)
		requireNoError(p.waitForRequest(first))
		requireNoError(p.runRequest(block.OpWrite))
		s.RunFor(2 * takeoverTimeout)
		s.requireNoRestart(p)
	})
}

func TestWriteOfAnExitedVMPrecedesTheNextVM(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		s.delayNextRequest(takeoverTimeout, isGuestWrite)
		p.disks[0].submitRequest(block.OpWrite, 0, block.Size)
		s.RunFor(50 * time.Millisecond)
		p.powerOff()
		next := s.bootVM(nodeA, p.vm)
		requireNoError(next.runRequest(block.OpWrite))
		s.RunFor(takeoverTimeout)
		requireNoError(next.runRequest(block.OpRead))
	})
}

func TestCorruptedFramesAreSentAgain(t *testing.T) {
	runHistory(t, nodeB, func(s *simulation, p *process) {
		s.Network.BitFlipRate = 0.05
		for range 40 {
			requireNoError(p.runRequest(block.OpWrite))
			requireNoError(p.runRequest(block.OpRead))
		}
		s.Network.BitFlipRate = 0
	})
}

func TestRoleChangesAndDaemonStartsRestartNoVM(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		p.isIdle = false
		for range 2 {
			s.submitBursts()
			s.switchOver()
			for id := range block.NodeID(2) {
				s.submitBursts()
				s.nodes[id].process.Crash()
				s.startNode(id)
				s.waitUntil("in sync", s.isInSync)
				s.RunFor(takeoverTimeout)
			}
		}
		s.requireNoRestart(p)
	})
}

func TestVMsOutliveTheirNodesFailedDisk(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		p.isIdle = false
		end := findFault("disk-failure").begin(s, nodeA)
		s.Hosts[nodeA].Disk.Faults.PathSuffix = "" // A failed image alone moves no role.
		requireNoError(p.runRequest(block.OpWrite))
		require(s.getPrimary() == nodeB, "the role has not moved")
		s.RunFor(3 * takeoverTimeout)
		requireNoError(p.runRequest(block.OpWrite))
		end()
		s.waitUntil("in sync", s.isInSync)
		s.requireNoRestart(p)
	})
}

func TestVMsOfTheSecondaryOnlyPauseWhenThePrimaryDies(t *testing.T) {
	runHistory(t, nodeB, func(s *simulation, p *process) {
		write := p.disks[0].submitRequest(block.OpWrite, 0, block.Size)
		s.Hosts[nodeA].PowerOff()
		s.RunFor(reactionTime)
		require(p.isSuspended, "%s runs without a primary", p)
		requireNoError(p.waitForRequest(write))
		s.requireNoRestart(p)
	})
}

func TestVMsOfADeadPrimaryRestartWithinOneTakeoverTimeout(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, _ *process) {
		lostAt := s.Now()
		s.Hosts[nodeA].PowerOff()
		s.waitForRestart(nodeB)
		require(s.Now()-lostAt < takeoverTimeout+reactionTime, "the restart took %v", s.Now()-lostAt)
	})
}

func TestVMIsRestartedAfterARebootWithoutATakeover(t *testing.T) {
	runHistory(t, nodeB, func(s *simulation, _ *process) {
		s.Hosts[nodeB].PowerOff()
		s.startNode(nodeB)
		s.waitForRestart(nodeA)
	})
}

func TestVMIsNotRestartedWhileItsDestinationWaits(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, source *process) {
		var destination *process
		var state savedState
		requireNoError(s.runTask(func(t *task.Task) (err error) {
			destination, err = s.hosts[nodeB].startVM(t, source.vm, true)
			requireNoError(err)
			state, err = source.saveState(t)
			source.exit()
			return err
		}))
		s.RunFor(2 * takeoverTimeout)
		requireNoError(s.runTask(func(t *task.Task) error {
			return errors.Join(destination.loadState(t, state), destination.resume(t))
		}))
		s.requireNoRestart(destination)
	})
}

func TestVMThatRanBetweenTwoChecksStaysOff(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		p.exit()
		require(s.RunUntil(recoveryTimeout, func() bool { return s.findRunning(p.vm) != nil }),
			"no-recovery: no restart")
		s.RunFor(peerTimeout / 4)
		s.findRunning(p.vm).powerOff()
		s.RunFor(2 * takeoverTimeout)
		require(s.hosts[nodeA].startCount == 1, "needless-restart: %d starts", s.hosts[nodeA].startCount)
	})
}

func TestVMThatWasSavedOnOneNodeIsRestartedAfterRunningOnTheOther(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		s.requireRestore(nodeB, p.vm, s.saveVM(p))
		s.RunFor(reactionTime)
		s.Hosts[nodeB].PowerOff()
		s.waitForRestart(nodeA)
	})
}

func TestToolsShareATokenUntilAVMReplacesThem(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		s.stopVM(p.vm)
		first := s.openTool(nodeA, holder.ReconnectingTool, block.Token{}, s.volumes[0])
		requireNoError(s.runTool(s.volumes[0], block.OpWrite))
		s.switchOver()
		requireNoError(first.runRequest(block.OpWrite))
		requireFenced(s.runTool(s.volumes[0], block.OpWrite))

		p = s.bootVM(nodeB, p.vm)
		requireNoError(p.runRequest(block.OpWrite))
		requireFenced(first.runRequest(block.OpWrite))
		requireNoError(first.runRequest(block.OpRead))

		s.stopVM(p.vm)
		s.nodes[nodeA].process.Crash()
		s.startNode(nodeA)
		require(first.runRequest(block.OpWrite) != nil, "replaced-vm-served: a fenced tool has written after its reconnection")
	})
}

func replaySaveAcrossResync(s *simulation, p *process) {
	state := s.saveVM(p)
	s.stopVM(p.vm)
	s.stopDaemon(nodeA)
	s.waitUntil("failed over", func() bool { return s.isServing(nodeB) })
	requireNoError(s.runTool(s.volumes[0], block.OpWrite))
	s.startNode(nodeA)
	s.switchOver()
	s.requireStaleSave(nodeA, p.vm, state)
}

func TestResyncCopiesAttachments(t *testing.T) {
	runHistory(t, nodeA, replaySaveAcrossResync)

	err := runSeed(*firstSeed, func(s *simulation) {
		s.storage.isValueLocal = true
		replaySaveAcrossResync(s, s.setUpIdleVM(nodeA))
	})
	if err == nil || !strings.Contains(err.Error(), "stale-save-restored") {
		t.Errorf("with a store that resyncs no attachment, expected stale-save-restored, got %v", err)
	}
}
