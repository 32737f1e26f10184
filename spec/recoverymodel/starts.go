package recoverymodel

import "twindisk/internal/mirror/recovery"

// decideStart applies table A to node i.
func (s *state) decideStart(i int, isConnected bool) recovery.StartAction {
	describe := func(own, peer *node) recovery.Start {
		return recovery.Start{
			HasWitnessRecord: true, IsLogIntact: !own.isRolledBack,
			HasKnownPositions: own.logPosition >= own.witnessPosition &&
				(!isConnected || own.position >= peer.peerPosition),
			IsListed: own.isListed, IsPeerListed: peer.isListed,
			IsConnected: isConnected, MayExcludePeer: own.isCurrent,
		}
	}
	own, peer := &s.nodes[i], &s.nodes[1-i]
	start := describe(own, peer)
	start.IsPeerRolledBack = isConnected && recovery.DecideStart(describe(peer, own)) == recovery.RollBack
	return recovery.DecideStart(start)
}

func (m *model) replayLog(n *node) {
	if m.hasRule(SyncAtStart) {
		n.stableImage = 0
	}
	n.pendingPayload = n.payload
}

func (n *node) markRolledBack() {
	n.record, n.payload, n.isPayloadOfRecord, n.isRolledBack = record{}, 0, false, true
	n.logPosition = max(n.logPosition, n.witnessPosition)
}

// closeUnprovenRecord ends the record beside a replaced image with N, so that no content passes as torn.
func (n *node) closeUnprovenRecord() {
	if n.record.exists() {
		n.table, n.record, n.isPayloadOfRecord = n.record.sum, record{}, false
	}
}

// excludePeer is the compare-and-swap that lists node i alone.
func (m *model) excludePeer(s *state, i int) {
	own, peer := &s.nodes[i], &s.nodes[1-i]
	if peer.isListed && m.hasRule(ExclusionPosition) {
		own.witnessPosition = own.logPosition
	}
	s.primary, s.isServing, s.resync = uint8(i), true, notResyncing
	own.isCurrent, peer.isListed, peer.isCurrent = true, false, false
	s.updateClass()
}

// serveAlone starts node i without its peer.
func (m *model) serveAlone(s *state, i int) {
	n := &s.nodes[i]
	m.replayLog(n)
	m.excludePeer(s, i)
	n.position = s.getNextPosition()
	n.logPosition++
}

func (m *model) emitStarts(s *state) {
	for i := range s.nodes {
		if s.nodes[i].isReplaced {
			m.emitReplacedSource(s, i)
			continue
		}
		if next := *s; s.decideStart(i, false) == recovery.DecideAlone {
			m.serveAlone(&next, i)
			m.emit(next, "serve-alone(%d)", i)
		}
		switch next, action := *s, s.decideStart(i, true); {
		case action == recovery.RollBack && !s.history.hasRestored:
			m.visitor.Stop(FalseRollback, "connect")
		case action == recovery.DecideAlone && s.nodes[1-i].isListed:
			next.nodes[1-i].markRolledBack()
			m.serveAlone(&next, i)
			m.emit(next, "exclude-rolled-back(%d)", 1-i)
		case action == recovery.Adopt && s.nodes[1-i].isReplaced:
			next.primary = uint8(i)
			if !m.hasRule(ReplacementKeepsRecord) {
				m.serveAlone(&next, i)
			} else {
				m.connect(&next)
			}
			m.emit(next, "connect-replaced(%d)", 1-i)
		case action == recovery.Adopt && i == int(s.primary):
			m.connect(&next)
			m.emit(next, "connect")
		}
	}
}

// emitReplacedSource lets the table of node i, whose image was replaced, decide if its peer is rolled back.
func (m *model) emitReplacedSource(s *state, i int) {
	own := &s.nodes[i]
	hasValidSums := own.isListed && s.decideStart(i, true) != recovery.RollBack
	if next := *s; hasValidSums && s.decideStart(1-i, true) == recovery.RollBack {
		next.nodes[1-i].markRolledBack()
		next.nodes[i].closeUnprovenRecord()
		next.nodes[i].isReplaced = false
		m.serveAlone(&next, i)
		m.emit(next, "serve-replaced(%d)", i)
	}
}

// connect gives each node the peer's record if that is above its own position. Any other, it has closed already.
func (m *model) connect(s *state) {
	records := [2]record{s.nodes[0].record, s.nodes[1].record}
	for i := range s.nodes {
		n := &s.nodes[i]
		m.replayLog(n)
		if offered := records[1-i]; offered.position > n.position {
			m.appendRecord(n, record{offered.position, offered.sum, recovery.Adopted})
		}
	}
	if m.hasRule(ConnectionPosition) {
		s.advancePositions()
	}
	s.isServing = true
}
