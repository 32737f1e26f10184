package recoverymodel

import "twindisk/internal/mirror/recovery"

// getExpected returns the checksum that n has in memory.
func (s *state) getExpected(n *node) content {
	if s.isClosable(n) {
		return n.record.sum
	}
	return n.table
}

func (m *model) isDirty(s *state) bool {
	a, b := &s.nodes[0], &s.nodes[1]
	hasRecord := s.isAlone() && (a.record.exists() || b.record.exists())
	return a.isDirty || b.isDirty || hasRecord && m.hasRule(DirtyIncludesLogs)
}

// decideClosedBlock applies table C.
func (m *model) decideClosedBlock(s *state) recovery.ClosedDecision {
	describe := func(n *node) recovery.ClosedCopy {
		actual, isReadable := n.read()
		isHidden := s.getPrimary().isBad && !m.hasRule(BadEnds)
		return recovery.ClosedCopy{
			Expected: s.getExpected(n).getSum(), Content: actual.getSum(), IsUnreadable: !isReadable || isHidden,
		}
	}
	peer := s.getPeer()
	block := recovery.ClosedBlock{Primary: describe(s.getPrimary()), Peer: describe(peer), IsDirty: m.isDirty(s)}
	block.IsWritten = block.IsDirty
	block.DoDigestsDiffer = block.Primary.Content != block.Peer.Content
	switch {
	case peer.isListed:
		block.PeerRole = recovery.PeerListed
	case s.resync == notResyncing:
		block.PeerRole = recovery.PeerAbsent
	case peer.isRolledBack || peer.isReplaced:
		block.PeerRole = recovery.PeerNoSource
	default:
		block.PeerRole = recovery.PeerUnlisted
	}
	return recovery.DecideClosedBlock(block)
}

// settleBlock gives node i the result of table C, unless it has that already.
func (m *model) settleBlock(s *state, i int, decision recovery.ClosedDecision) {
	n, sum, isBad := &s.nodes[i], toContent(decision.Sum), decision.Action == recovery.FailRead
	if decision.Action == recovery.ReportUndecided {
		return
	}
	needsWrite := !isBad && !n.hasContent(sum)
	hasStaleRecord := n.record.exists() && !s.isClosable(n)
	if !needsWrite && !hasStaleRecord && s.getExpected(n) == sum && n.isBad == isBad {
		return
	}
	if s.isClosable(n) {
		m.closeRecord(n, s.isMirrored)
	}
	if needsWrite {
		n.writeImage(sum)
	} else if n.pendingPayload != 0 {
		n.writeImage(n.pendingPayload)
	}
	n.settle(sum, isBad)
}

// emitRead is a guest's read, and verify.
func (m *model) emitRead(s *state) {
	decision := m.decideClosedBlock(s)
	if outcome := s.checkRead(decision); outcome != "" {
		m.visitor.Stop(outcome, "read(%d)", toContent(decision.Sum))
		return
	}
	next, name := *s, "read-fails"
	if decision.Action != recovery.FailRead {
		next.guest.allowed, next.guest.pinned, name = toContent(decision.Sum), toContent(decision.Sum), "read"
	}
	m.emit(next, "%s(%d)", name, toContent(decision.Sum))
	for i := range s.nodes {
		if repaired := next; s.nodes[i].isListed {
			m.settleBlock(&repaired, i, decision)
			m.emit(repaired, "%s(%d) repair(%d)", name, toContent(decision.Sum), i)
		}
	}
}
