package recoverymodel

import "twindisk/internal/mirror/recovery"

func (m *model) emitResyncSteps(s *state) {
	switch {
	case !s.isAlone():
	case s.resync == notResyncing:
		m.emitResyncStart(s)
	case s.resync == needsComparison:
		m.emitComparison(s)
	default:
		m.emitReadmission(s)
	}
}

func (m *model) emitResyncStart(s *state) {
	if s.decideStart(int(s.primary), true) == recovery.RollBack || s.getPrimary().record.exists() {
		return
	}
	next := *s
	target := next.getPeer()
	if s.decideStart(1-int(s.primary), true) == recovery.RollBack {
		if !s.history.hasRestored {
			m.visitor.Stop(FalseRollback, "start-resync")
			return
		}
		target.markRolledBack()
	}
	if target.isReplaced {
		target.closeUnprovenRecord()
	}
	m.replayLog(target)
	next.closablePosition, next.resync = 0, compared
	if target.isRolledBack || target.isReplaced || m.isDirty(&next) {
		next.resync = needsComparison
	}
	if m.hasRule(ConnectionPosition) {
		next.advancePositions()
	}
	m.emit(next, "start-resync")
}

// emitComparison applies table C, and then removes the block from both dirty sets.
func (m *model) emitComparison(s *state) {
	decision := m.decideClosedBlock(s)
	if decision.NeedsReport && !s.hasStorageFault() {
		m.visitor.Stop(FalseReport, "compare")
		return
	}
	m.emitInterruptedCopies(s, decision)
	next := *s
	m.settleBlock(&next, int(s.primary), decision)
	if decision.Action != recovery.FailRead || m.hasRule(TargetChecksum) {
		m.settleBlock(&next, 1-int(s.primary), decision)
	}
	m.emit(next, "copy")
	if m.hasRule(ResyncPosition) {
		next.advancePositions()
	}
	next.resync, next.nodes[0].isDirty, next.nodes[1].isDirty = compared, false, false
	m.emit(next, "copy clean")
}

// emitHoleSteps lists the block as a hole if both nodes have the initial content. It accepts that later, without a lock.
func (m *model) emitHoleSteps(s *state) {
	isHole := func(n *node) bool { return n.hasContent(1) && n.image == 1 && n.table == 1 && !n.record.exists() }
	next := *s
	switch {
	case !m.HasHoles:
	case !s.isListedAsHole:
		if next.isListedAsHole = true; s.resync == needsComparison && s.operation == idle && isHole(&s.nodes[0]) && isHole(&s.nodes[1]) {
			m.emit(next, "list-hole")
		}
	case s.operation == idle: // The result is the same after a write.
		next.advancePositions()
		next.isListedAsHole, next.resync, next.nodes[0].isDirty, next.nodes[1].isDirty = false, compared, false, false
		m.emit(next, "accept-hole")
	}
}

// emitInterruptedCopies ends the resync after the target's image has changed, and before its log says so.
func (m *model) emitInterruptedCopies(s *state, decision recovery.ClosedDecision) {
	if decision.Action != recovery.ServeAndCopy || s.history.faultCount >= m.FaultCount {
		return
	}
	for _, image := range []content{toContent(decision.Sum), toContent(decision.Sum) | s.getPeer().image} {
		next := *s
		next.getPeer().writeImage(image)
		next.resync = notResyncing
		next.history.faultCount++
		m.emit(next, "interrupt-copy(%d)", image)
	}
}

func (m *model) emitReadmission(s *state) {
	if s.isClosable(s.getPeer()) && m.hasRule(ReadmissionCloses) {
		return
	}
	next := *s
	target := next.getPeer()
	target.isListed, target.isCurrent, target.isRolledBack, target.isReplaced = true, true, false, false
	next.resync = notResyncing
	m.emit(next, "readmit")
}
