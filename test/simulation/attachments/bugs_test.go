package attachments

import (
	"errors"
	"testing"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/serve/holder"
)

// Each test is the history of a bug, whose file in journal/bugs names the test.

func TestSaveIsStaleHoweverManyVMsHaveStoppedSince(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		state := s.saveVM(p)
		p.vm.isStopped = true
		requireNoError(s.runTool(s.volumes[1], block.OpWrite))
		for range 70 {
			s.saveVM(s.bootVM(nodeA, p.vm))
		}
		s.rebootBoth()
		s.requireStaleSave(nodeA, p.vm, state)
		s.requireStaleSave(nodeB, p.vm, state)
	})
}

func TestSaveIsStaleAfterAVMWithTheSameRequests(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		requireNoError(p.runRequest(block.OpWrite))
		first := s.saveVM(p)
		p = s.bootVM(nodeA, p.vm)
		requireNoError(p.runRequest(block.OpWrite))
		second := s.saveVM(p)
		s.requireStaleSave(nodeA, p.vm, first)
		s.requireRestore(nodeA, p.vm, second)
	})
}

func TestSaveIsValidOnANodeWhereAVMHasMadeTheSameRequests(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		requireNoError(p.runRequest(block.OpWrite))
		s.stopVM(p.vm)
		s.switchOver()
		p = s.bootVM(nodeB, p.vm)
		requireNoError(p.runRequest(block.OpWrite))
		state := s.saveVM(p)
		requireNoError(s.runTool(s.volumes[0], block.OpRead))
		s.switchOver()
		s.requireRestore(nodeA, p.vm, state)
	})
}

func TestSaveOnACutOffPrimaryIsNotRestoredOverThePeersWrites(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		p.vm.isStopped = true
		s.RunFor(reactionTime)
		var state savedState
		saveErr := errors.New("unfinished")
		s.scheduler.Go(func(t *task.Task) { state, saveErr = p.saveToFile(t) })
		// The save ends before the cut in some seeds.
		s.RunUntil(recoveryTimeout, func() bool { return saveErr == nil || s.DrawBool(0.01) })
		end := findFault("isolation").begin(s, nodeA)
		s.waitUntil("failed over", func() bool { return s.isServing(nodeB) })
		requireNoError(s.runTool(s.volumes[0], block.OpWrite))
		end()
		s.waitUntil("ended", func() bool { return !p.isAlive() })
		s.switchOver()
		s.rebootBoth()
		if saveErr == nil {
			s.requireStaleSave(nodeA, p.vm, state)
		}
		requireNoError(s.runTool(s.volumes[0], block.OpRead))
	})
}

func TestFullDisksLetNoWritePassASaveID(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		p.vm.isStopped, s.oracle.permitsErrors = true, true
		failStore := func(*volume) error { return block.ErrNoSpace }
		s.storage.getStoreError = failStore
		err := s.runTask(func(t *task.Task) error {
			_, err := p.saveToFile(t)
			return err
		})
		require(errors.Is(err, block.ErrNoSpace), "a save whose ID cannot be stored ends with %v", err)
		requireNoError(p.runRequest(block.OpWrite))

		s.storage.getStoreError = nil
		state := s.saveVM(p)
		p = s.bootVM(nodeA, p.vm)
		s.storage.getStoreError = failStore
		err = p.runRequest(block.OpWrite)
		require(errors.Is(err, block.ErrNoSpace), "a write that cannot clear the save ID ends with %v", err)
		s.storage.getStoreError = nil
		s.rebootBoth()

		p = s.requireRestore(nodeA, p.vm, state)
		requireNoError(p.runRequest(block.OpWrite))
		s.rebootBoth()
		s.requireStaleSave(nodeA, p.vm, state)
	})
}

// promoteByMistake leaves b as a promoted primary that lacks a's write, and on which the VM has written.
func (s *simulation) promoteByMistake(p *process) *process {
	s.stopDaemon(nodeB)
	requireNoError(p.runRequest(block.OpWrite))
	s.stopVM(p.vm)
	s.stopDaemon(nodeA)
	s.forcePromotion(nodeB)
	p = s.bootVM(nodeB, p.vm)
	requireNoError(p.runRequest(block.OpWrite))
	return p
}

func TestSaveOfADiscardedHistoryIsRefused(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		state := s.saveVM(s.promoteByMistake(p))
		s.stopDaemon(nodeB)
		s.forcePromotion(nodeA)
		s.rejoin(nodeB)
		s.requireStaleSave(nodeA, p.vm, state)
		s.switchOver()
		s.requireStaleSave(nodeB, p.vm, state)
	})
}

func TestDiscardedWritesRefuseNoValidSave(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		s.stopVM(s.promoteByMistake(p).vm)
		s.stopDaemon(nodeB)
		s.forcePromotion(nodeA)
		state := s.saveVM(s.bootVM(nodeA, p.vm))
		s.rejoin(nodeB)
		s.switchOver()
		s.rebootBoth()
		s.requireRestore(nodeB, p.vm, state)
	})
}

// requireStaleURI lets a proxy's new process reconnect, with the URI and without.
func (s *simulation) requireStaleURI(id block.NodeID, uri block.Token) {
	p, err := s.tryTool(id, holder.Unidentified, uri, s.volumes[0])
	if err == nil {
		requireFenced(p.runRequest(block.OpRead))
		requireFenced(p.runRequest(block.OpWrite))
		p.exit()
	} else {
		require(errors.Is(err, holder.ErrUnknownURI), "a stale URI is refused with %v", err)
	}
	requireFenced(s.openTool(id, holder.Unidentified, block.Token{}, s.volumes[0]).runRequest(block.OpWrite))
	requireNoError(s.runTool(s.volumes[0], block.OpRead))
}

func (s *simulation) writeThroughURI(id block.NodeID) block.Token {
	uri := s.createURI(id, s.volumes[0])
	proxy := s.openTool(id, holder.Unidentified, uri, s.volumes[0])
	requireNoError(proxy.runRequest(block.OpWrite))
	proxy.exit()
	return uri
}

func TestVMBehindAProxyIsFencedWhateverItsProcess(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		s.stopVM(p.vm)
		uri := s.writeThroughURI(nodeA)
		s.switchOver()
		requireNoError(s.runTool(s.volumes[0], block.OpWrite))
		s.switchOver()
		s.requireStaleURI(nodeA, uri)

		uri = s.writeThroughURI(nodeB)
		s.writeThroughURI(nodeA)
		s.switchOver()
		s.requireStaleURI(nodeB, uri)
	})
}

func TestVMBehindAProxyIsFencedOnARestoredAndPromotedNode(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, p *process) {
		s.stopVM(p.vm)
		uri := s.writeThroughURI(nodeA)
		s.stopDaemon(nodeA)
		backup := s.Hosts[nodeA].Disk.TakeSnapshot() // An earlier one would lack the end of the log, and with it checksums.
		s.waitUntil("failed over", func() bool { return s.isServing(nodeB) })
		requireNoError(s.runTool(s.volumes[0], block.OpWrite))
		s.stopDaemon(nodeB)
		if s.DrawBool(0.5) { // Otherwise the run directory still has the URI.
			s.Hosts[nodeA].PowerOff()
		}
		s.Hosts[nodeA].Disk.Restore(backup)
		s.forcePromotion(nodeA)
		s.requireStaleURI(nodeA, uri)
		s.rejoin(nodeB)
	})
}

func TestCopyThroughAProxyDoesNotContinueWithALaterSnapshot(t *testing.T) {
	runHistory(t, nodeA, func(s *simulation, _ *process) {
		admitReader := func(identity holder.Identity, snapshotID, presentedID string) (err error) {
			n := s.nodes[nodeA]
			n.control.Post(
				func() { err = n.registry.AdmitSnapshotReader(identity, "volume0@daily", snapshotID, presentedID) },
			)
			s.RunFor(peerTimeout)
			return err
		}
		proxy := holder.Identity{Kind: holder.Unidentified}
		requireNoError(admitReader(proxy, "first", "first"))
		s.rebootBoth()
		require(admitReader(proxy, "second", "first") != nil, "the reader continues by an earlier ID")
		require(admitReader(proxy, "second", "") != nil, "the reader continues by the snapshot's name")
		requireNoError(admitReader(proxy, "second", "second"))

		tool := s.startProcess(nodeA, holder.Identity{Kind: holder.ReconnectingTool}, nil).identity
		requireNoError(admitReader(tool, "second", ""))
		s.nodes[nodeA].process.Crash()
		s.startNode(nodeA)
		s.waitUntil("in sync", s.isInSync)
		requireNoError(admitReader(tool, "second", ""))
		require(admitReader(tool, "third", "") != nil, "the tool continues with a later snapshot")
	})
}
