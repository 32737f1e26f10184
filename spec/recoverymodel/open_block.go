package recoverymodel

import "twindisk/internal/mirror/recovery"

// describeOpenBlock returns the input of table B for the record r.
func (m *model) describeOpenBlock(s *state, r record) recovery.OpenBlock {
	block := recovery.OpenBlock{New: r.sum.getSum()}
	for _, n := range []*node{s.getPrimary(), s.getPeer()} {
		if !n.isListed {
			continue
		}
		actual, isReadable := n.read()
		c := recovery.OpenCopy{
			Content: actual.getSum(), IsUnreadable: !isReadable, IsBad: n.isBad, IsReplaced: n.isReplaced,
			Record: n.record.state, Expected: n.table.getSum(),
		}
		if !n.record.exists() {
			c.Record = recovery.Closed
		}
		if c.Record == recovery.Closed && !m.hasRule(CloseChecksum) {
			c.Expected = block.New
		}
		if c.Record == recovery.Adopted && !m.hasRule(TornOnWriter) {
			c.Record = recovery.Logged
		}
		block.Copies = append(block.Copies, c)
	}
	return block
}

// emitDecision applies table B, or lets the primary repeat its unanswered write without it.
func (m *model) emitDecision(s *state) {
	r, other := s.getPrimary().record, s.getPeer().record
	switch {
	case s.isAlone() || !other.exists():
	case !r.exists():
		r = other
	case r.position != other.position:
		m.visitor.Stop(UnrelatedRecords, "decide")
		return
	}
	m.emitRepeat(s)
	block := m.describeOpenBlock(s, r)
	decision := recovery.DecideOpenBlock(block)
	if !m.hasRule(DecideBeforeWrite) || decision.Action == recovery.LeaveOpen && !m.hasRule(BadBeforeWrite) {
		m.emitSubmissions(s)
	}
	next := *s
	if decision.Action == recovery.LeaveOpen {
		decision, next.guest.isLeftOpen = recovery.AbandonOpenBlock(block), true
	}
	if outcome := s.checkDecision(decision); outcome != "" {
		m.visitor.Stop(outcome, "decide(row=%d)", decision.Action)
		return
	}
	next.operation, next.current.sum, next.source = settling, toContent(decision.Sum), recovery.NoSource
	if decision.Source != recovery.NoSource {
		next.source = int8(decision.Source) ^ int8(s.primary)
	}
	for i := range next.nodes {
		switch n := &next.nodes[i]; {
		case !n.isListed:
		case next.source == recovery.NoSource || n.hasContent(next.current.sum):
			n.stage = imageWritten
		default:
			n.stage = writingImage
		}
	}
	m.emit(next, "decide(row=%d)", decision.Action)
}

// emitRepeat submits an unanswered write again, under a new position. One that a node has closed needs table B.
func (m *model) emitRepeat(s *state) {
	r := s.getPrimary().record
	isClosed := s.hasListedNode(func(n *node) bool { return !n.record.exists() })
	if next := *s; r.state == recovery.Logged && !isClosed && s.guest.pinned == 0 {
		next.startWrite(r.sum)
		m.emit(next, "repeat")
	}
}

// emitSettlementSteps lets each listed node write the chosen bytes, and then close the record.
func (m *model) emitSettlementSteps(s *state) {
	for i := range s.nodes {
		waitsForTarget := int(s.source) == i && s.nodes[1-i].stage != beforeRecord && m.hasRule(SourceClosesLast)
		next := *s
		switch n := &next.nodes[i]; {
		case n.pendingPayload != 0: // The write-back comes first.
		case n.stage == writingImage:
			n.writeImage(s.current.sum)
			n.stage = imageWritten
			m.emit(next, "write-chosen(%d)", i)
		case n.stage == imageWritten && !waitsForTarget:
			n.settle(s.current.sum, s.source == recovery.NoSource)
			n.stage, n.isDirty = beforeRecord, n.isDirty || s.isAlone()
			if next.nodes[1-i].stage == beforeRecord {
				next.endOperation()
			}
			m.emit(next, "settle(%d)", i)
		}
	}
}
