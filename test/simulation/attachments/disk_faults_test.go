package attachments

import (
	"testing"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/platform/store"
)

func TestVMContinuesWhileItsNodesDiskHangs(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		end := findFault("disk-hang").begin(s, nodeA)
		p.submitBurst(40)
		write := p.disks[0].submitRequest(block.OpWrite, 0, block.Size)
		require(s.RunUntil(10*time.Second, func() bool { return !p.hasRequests() }), "no-recovery: requests wait for the disk")
		requireNoError(p.waitForRequest(write))
		requireNoError(p.runRequest(block.OpWrite))
		require(s.getPrimary() == nodeB, "the role has stayed")
		end()
		s.requireNoRestart(p)
	})
}

// runWithLargePool is runHistory for a VM on the primary that can have many writes in flight.
func runWithLargePool(t *testing.T, history func(s *simulation, p *process)) {
	forEachSeed(t, 6, func(s *simulation) {
		s.routerPoolSize = 8 << 20
		p := s.setUpIdleVM(nodeA)
		s.RunFor(2 * takeoverTimeout) // A server that has just booted takes over no sooner.
		history(s, p)
		s.requireRecovery()
	})
}

// limitDisk makes the node's disk execute one operation at a time, each for serviceTime.
func (s *simulation) limitDisk(id block.NodeID, serviceTime time.Duration) (end func()) {
	var idleAt time.Duration
	s.Hosts[id].Disk.GetExtraDelay = func(string, *store.Op) time.Duration {
		idleAt = max(idleAt, s.Now()) + serviceTime
		return idleAt - s.Now()
	}
	return func() { s.Hosts[id].Disk.GetExtraDelay = nil }
}

// runWritesUntil keeps 16 writes of p in flight, until condition holds or for timeout. It returns the longest wait.
func (s *simulation) runWritesUntil(p *process, timeout time.Duration, condition func() bool) (stall time.Duration) {
	for deadline := s.Now() + timeout; !condition() && s.Now() < deadline; s.RunFor(50 * time.Millisecond) {
		for index := range int64(16) {
			p.disks[index%2].submitRequest(block.OpWrite, index*block.Size, block.Size)
		}
		startedAt := s.Now()
		require(s.RunUntil(recoveryTimeout, func() bool { return !p.hasRequests() }), "no-recovery: the writes do not end")
		stall = max(stall, s.Now()-startedAt)
	}
	return stall
}

func (s *simulation) getTerm() uint64 { return s.Witness.GetSnapshot().Record.Term }

func (s *simulation) isExcluded(id block.NodeID) bool {
	return s.Witness.GetSnapshot().Record.Degraded && s.isServing(id.Peer())
}

func TestFailedPrimaryStallsItsVMForLessThanItsLease(t *testing.T) {
	runWithLargePool(t, func(s *simulation, p *process) {
		s.Hosts[nodeA].Disk.Faults.WriteErrorRate = 1
		stall := s.runWritesUntil(p, 5*time.Second, func() bool { return s.isExcluded(nodeA) })
		require(s.isExcluded(nodeA) && stall < membership.PeerLeaseDuration/2, "the VM has waited for %v", stall)
		s.Hosts[nodeA].Disk.Faults.WriteErrorRate = 0
		s.requireNoRestart(p)
	})
}

func TestHungDiskIsExcludedLongBeforeItsTimeoutIfManyWritesWait(t *testing.T) {
	for _, id := range []block.NodeID{nodeA, nodeB} {
		runWithLargePool(t, func(s *simulation, p *process) {
			end := findFault("disk-hang").begin(s, id)
			stall := s.runWritesUntil(p, 5*time.Second, func() bool { return s.isExcluded(id) })
			require(s.isExcluded(id) && stall < diskTimeout/2, "the VM has waited for %v", stall)
			end()
			s.requireNoRestart(p)
		})
	}
}

func TestSlowDiskIsNamedAndExcludedAndRarelyTriesToRejoin(t *testing.T) {
	for _, id := range []block.NodeID{nodeA, nodeB} {
		runWithLargePool(t, func(s *simulation, p *process) {
			end := s.limitDisk(id, 50*time.Millisecond)
			for index := range int64(32) {
				p.disks[0].submitRequest(block.OpWrite, index*block.Size, block.Size)
			}
			s.waitUntil("named", func() bool { return s.getStatus(nodeA).SlowCopy != nil })
			require(*s.getStatus(nodeA).SlowCopy == admin.SlowCopy{Node: id}, "the status names %+v", s.getStatus(nodeA).SlowCopy)
			s.runWritesUntil(p, 2*diskTimeout, func() bool { return s.isExcluded(id) })
			require(s.isExcluded(id), "the slow node %s is not excluded", id)
			stall := s.runWritesUntil(p, 30*time.Second, func() bool { return false })
			require(stall < diskTimeout/10, "the VM has waited for %v after the exclusion", stall)
			end()
			s.requireNoRestart(p)
		})
	}
}

// No write waits for a fifth of disk_timeout, as behind the buffer pool's quotas and the congestion windows.
func TestSlowDiskWithAShortQueueIsExcluded(t *testing.T) {
	for _, id := range []block.NodeID{nodeA, nodeB} {
		runWithLargePool(t, func(s *simulation, p *process) {
			end := s.limitDisk(id, 15*time.Millisecond)
			s.runWritesUntil(p, 10*diskTimeout, func() bool { return s.isExcluded(id) })
			require(s.isExcluded(id), "the slow node %s is not excluded", id)
			end()
			s.requireNoRestart(p)
		})
	}
}

func TestEquallySlowDisksAreNotExcluded(t *testing.T) {
	runWithLargePool(t, func(s *simulation, p *process) {
		term, slower := s.getTerm(), drawElement(s, []block.NodeID{nodeA, nodeB})
		defer s.limitDisk(slower, 50*time.Millisecond)()
		defer s.limitDisk(slower.Peer(), 35*time.Millisecond)()
		s.runWritesUntil(p, time.Minute, func() bool { return s.getTerm() != term })
		require(s.getTerm() == term, "a node was excluded")
	})
}

func TestRoleReturnsAfterADelayThatDoubles(t *testing.T) {
	runWithLargePool(t, func(s *simulation, p *process) {
		for _, delay := range []time.Duration{roleReturnDelay, 2 * roleReturnDelay} {
			end := s.limitDisk(nodeA, 50*time.Millisecond)
			s.runWritesUntil(p, 2*diskTimeout, func() bool { return s.isExcluded(nodeA) })
			require(s.isExcluded(nodeA), "the role has stayed")
			end()
			s.nodes[nodeA].process.Crash()
			s.startNode(nodeA)
			s.waitUntil("in sync", s.isInSync)

			// Slowness excludes neither node meanwhile, so the role cannot change hands without end.
			inSyncAt, term := s.Now(), s.getTerm()
			for _, id := range []block.NodeID{nodeA, nodeB} {
				end = s.limitDisk(id, 50*time.Millisecond)
				s.runWritesUntil(p, 3*diskTimeout, func() bool { return false })
				end()
			}
			require(s.getTerm() == term, "a node was excluded during the back-off")
			s.waitUntil("returned", func() bool { return s.isServing(nodeA) && s.isInSync() })
			require(s.Now() > inSyncAt+delay-time.Second, "the role has returned after %v, expected %v", s.Now()-inSyncAt, delay)
		}
		s.requireNoRestart(p)
	})
}

func TestSlowDiskIsExcludedAgainIfTheRoleHasStayed(t *testing.T) {
	forEachSeed(t, 6, func(s *simulation) {
		s.routerPoolSize = 8 << 20
		s.setUp(true, 2, 2)
		p := s.findRunning(s.vms[0])
		s.migrateVM(s.findRunning(s.vms[1])) // Neither node has most of the VMs.
		s.RunFor(2 * takeoverTimeout)
		for range 2 {
			end := s.limitDisk(nodeA, 50*time.Millisecond)
			s.runWritesUntil(p, 10*diskTimeout, func() bool { return s.isExcluded(nodeA) })
			require(s.isExcluded(nodeA), "the slow node is not excluded")
			end()
			s.nodes[nodeA].process.Crash()
			s.startNode(nodeA)
			s.waitUntil("in sync", s.isInSync)
			s.RunFor(2 * roleReturnDelay)
			require(s.getPrimary() == nodeB, "the role has returned")
		}
	})
}

func TestRoleStaysAfterASwitchover(t *testing.T) {
	runWithLargePool(t, func(s *simulation, _ *process) {
		s.switchOver()
		s.RunFor(2 * roleReturnDelay)
		require(s.getPrimary() == nodeB, "the role has returned")
	})
}
