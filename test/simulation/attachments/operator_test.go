package attachments

import (
	"errors"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/pair"
	"twindisk/internal/serve/holder"
	"twindisk/internal/serve/token"
)

// These commands advance the world until they have ended. Those without an error result must succeed.

func (s *simulation) tryBoot(id block.NodeID, defined *vm) (p *process, err error) {
	err = s.runTask(func(t *task.Task) (err error) {
		p, err = s.hosts[id].bootVM(t, defined)
		return err
	})
	return p, err
}

func (s *simulation) bootVM(id block.NodeID, defined *vm) *process {
	p, err := s.tryBoot(id, defined)
	requireNoError(err)
	return p
}

func (s *simulation) saveVM(p *process) (state savedState) {
	requireNoError(s.runTask(func(t *task.Task) (err error) {
		state, err = p.saveToFile(t)
		return err
	}))
	return state
}

// requireRestore also reads through the restored VM, so that the oracle checks its content.
func (s *simulation) requireRestore(id block.NodeID, defined *vm, state savedState) (p *process) {
	requireNoError(s.runTask(func(t *task.Task) (err error) {
		p, err = s.hosts[id].restoreVM(t, defined, state)
		return err
	}))
	requireNoError(p.runRequest(block.OpRead))
	return p
}

func (s *simulation) requireStaleSave(id block.NodeID, defined *vm, state savedState) {
	requireRefusal(token.StaleSave, s.runTask(func(t *task.Task) error {
		p, err := s.hosts[id].restoreVM(t, defined, state)
		if err == nil {
			p.waitForFirstWrite(t)
		}
		return err
	}))
}

func requireRefusal(expected token.Reason, err error) {
	refusal, isRefusal := errors.AsType[*token.Refusal](err)
	require(isRefusal && refusal.Reason == expected, "expected the refusal %q, got %v", expected, err)
}

func requireFenced(err error) {
	require(errors.Is(err, block.ErrFenced), "expected a fenced client, got %v", err)
}

// migrateVM returns once the destination has the volumes, and both nodes know that.
func (s *simulation) migrateVM(source *process) (destination *process) {
	requireNoError(s.runTask(func(t *task.Task) (err error) {
		destination, err = source.migrate(t, sourceExits)
		return err
	}))
	requireNoError(destination.runRequest(block.OpRead))
	s.waitUntil("migrated", func() bool { return !source.isAlive() })
	s.RunFor(peerTimeout)
	return destination
}

func (s *simulation) switchOver() {
	s.waitUntil("in sync", s.isInSync)
	target := s.getPrimary().Peer()
	// The command is refused until both nodes have reached the witness again.
	s.waitUntil("switched over", func() bool {
		if s.isInSync() && s.getPrimary() != target {
			_ = s.runCommand(target.Peer(),
				func(t *task.Task, p *pair.Pair) error { return p.ExchangeRoles(t, admin.RoleOnly, admin.Operation{}) })
		}
		return s.isInSync() && s.getPrimary() == target
	})
}

func (s *simulation) tryTool(id block.NodeID, kind holder.Kind, uri block.Token, v *volume) (p *process, err error) {
	err = s.runTask(func(t *task.Task) (err error) {
		p, err = s.hosts[id].startTool(t, kind, uri, v)
		return err
	})
	return p, err
}

func (s *simulation) openTool(id block.NodeID, kind holder.Kind, uri block.Token, v *volume) *process {
	p, err := s.tryTool(id, kind, uri, v)
	requireNoError(err)
	return p
}

// runTool makes one request through a new tool on the primary.
func (s *simulation) runTool(v *volume, op block.Op) error {
	p := s.openTool(s.getPrimary(), holder.PlainTool, block.Token{}, v)
	defer p.exit()
	return p.runRequest(op)
}

func (s *simulation) createURI(id block.NodeID, v *volume) (uri block.Token) {
	requireNoError(s.runTask(func(t *task.Task) (err error) {
		uri, err = s.hosts[id].createURI(t, v)
		return err
	}))
	return uri
}

// stopVM ends the VM's process, and keeps it off on both nodes.
func (s *simulation) stopVM(defined *vm) {
	defined.isStopped = true
	if p := s.findRunning(defined); p != nil {
		p.powerOff()
	}
	s.RunFor(2 * peerTimeout)
}

func (s *simulation) stopDaemon(id block.NodeID) {
	s.stopNode(id)
	s.waitUntil("stopped", func() bool { return !s.nodes[id].process.IsAlive() })
}

// rebootBoth stops both daemons cleanly first.
func (s *simulation) rebootBoth() {
	s.stopDaemon(s.getPrimary())
	for id := range block.NodeID(2) {
		s.stopDaemon(id)
		s.Hosts[id].PowerOff()
	}
	s.startNode(nodeA)
	s.startNode(nodeB)
	s.waitUntil("in sync", s.isInSync)
}

// forcePromotion starts the node's daemon, and promotes it.
func (s *simulation) forcePromotion(id block.NodeID) {
	s.oracle.recordPromotion()
	s.startNode(id)
	s.waitUntil("started", func() bool { return s.isUp(id) })
	s.RunFor(2 * takeoverTimeout)
	requireNoError(
		s.runCommand(id, func(t *task.Task, p *pair.Pair) error { return p.ForcePromote(t, admin.Operation{}) }),
	)
	s.waitUntil("serving", func() bool { return s.isServing(id) && s.getPrimary() == id })
}

// rejoin starts the node's daemon, and lets it discard its own writes.
func (s *simulation) rejoin(id block.NodeID) {
	s.startNode(id)
	s.waitUntil("rejoined", func() bool {
		s.RunFor(time.Second)
		if !s.isInSync() {
			_ = s.runCommand(id, func(t *task.Task, p *pair.Pair) error { return p.DiscardLocalWrites(t) })
		}
		return s.isInSync()
	})
}

// delayNextRequest keeps the next started request that isSelected from the volume.
func (s *simulation) delayNextRequest(delay time.Duration, isSelected func(request *block.Request) bool) {
	s.storage.getDelay = func(request *block.Request) time.Duration {
		if !isSelected(request) {
			return 0
		}
		s.storage.getDelay = nil
		return delay
	}
}

func isGuestWrite(request *block.Request) bool { return request != nil && request.Op == block.OpWrite }

func isAttachmentWrite(request *block.Request) bool { return request == nil }

func (s *simulation) cutLink(duration time.Duration) {
	s.Network.Cut()
	s.RunFor(duration)
	s.Network.Heal()
}
