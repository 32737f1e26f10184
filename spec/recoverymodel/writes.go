package recoverymodel

import "twindisk/internal/mirror/recovery"

func (m *model) emitSubmissions(s *state) {
	// The values include the initial content. Unused values are symmetric, so only the first one is tried.
	for _, value := range []content{1, 2, 4}[:min(3, 2+s.history.writeCount)] {
		if next := *s; s.history.writeCount < m.WriteCount {
			next.history.writeCount++
			next.startWrite(value)
			m.emit(next, "submit(%d)", value)
		}
	}
}

func (s *state) startWrite(value content) {
	s.operation, s.current = writing, record{position: s.getNextPosition(), sum: value}
	g := &s.guest
	g.allowed, g.allowedSinceFlush, g.pinned = g.allowed|value, g.allowedSinceFlush|value, 0
	g.isAcknowledged, g.isSealed = false, false
	if s.laterWrite == coversFlush {
		s.laterWrite = noLaterWrite
	}
	s.laterWrite = min(s.laterWrite, begunBefore)
}

// appendRecord ends the block's earlier record, whose checksum becomes E.
func (m *model) appendRecord(n *node, next record) {
	isRepeat := n.record.sum == next.sum && m.hasRule(RepeatKeepsPrevious)
	if n.record.exists() && !isRepeat && m.hasRule(NewestRecord) {
		n.table = n.record.sum
	}
	n.record, n.isPayloadOfRecord, n.position = next, false, next.position
	n.logPosition++
}

// appendWrite appends the current write's record on node i. The secondary may not yet know that its earlier one is closed.
func (m *model) appendWrite(s *state, i int) {
	n, primary := &s.nodes[i], s.getPrimary()
	if n == primary && s.isClosable(n) {
		m.closeRecord(n, s.isMirrored)
	}
	if s.history.hasRestored && n.hasStorageFault && n.isListed && !n.hasContent(s.getExpected(n)) {
		s.history.hasWriteOverMismatch = true
	}
	m.appendRecord(n, record{s.current.position, s.current.sum, recovery.Logged})
	n.stage = writingImage
}

// closeRecord appends a close entry.
func (m *model) closeRecord(n *node, isMirrored bool) {
	if isMirrored && m.hasRule(ClosePosition) {
		n.peerPosition = max(n.peerPosition, n.record.position)
	}
	n.record, n.table, n.isBad, n.isDirty = record{}, n.record.sum, false, n.isDirty || !isMirrored
	n.isPayloadOfRecord = false
	n.logPosition++
}

func (m *model) emitWriteSteps(s *state) {
	isMirrored := s.isReplicating(s.getPeer())
	isDone := s.getPrimary().stage == imageWritten && (!isMirrored || s.getPeer().stage == imageWritten)
	for i := range s.nodes {
		switch next, n := *s, &s.nodes[i]; {
		case !s.isReplicating(n):
		case n.stage == beforeRecord:
			m.appendWrite(&next, i)
			m.emit(next, "record(%d)", i)
		case n.stage == writingImage:
			m.emitData(s, i)
		case n.record.exists() && (isDone || !m.hasRule(CloseAfterBoth)):
			m.emitClose(s, i, isMirrored)
		}
	}
	if next := *s; isDone && (!s.isAlone() || !s.getPrimary().record.exists()) {
		next.guest.allowed, next.guest.pinned = s.current.sum, s.current.sum
		next.guest.isAcknowledged, next.guest.isSealed, next.guest.isLeftOpen = true, s.isAlone(), false
		next.closablePosition, next.isMirrored = s.current.position, isMirrored
		next.endOperation()
		m.emit(next, "acknowledge")
	}
}

// emitData lets node i choose its write path.
func (m *model) emitData(s *state, i int) {
	if next := *s; s.nodes[i].payload == 0 || !m.hasRule(ReleaseBeforeWrite) {
		next.nodes[i].writeImage(s.current.sum)
		next.nodes[i].stage = imageWritten
		m.emit(next, "write(%d)", i)
	}
	// A resync's target does not know that it is unlisted.
	if next := *s; !s.isAlone() || i != int(s.primary) {
		n := &next.nodes[i]
		n.payload, n.pendingPayload, n.isPayloadOfRecord, n.stage = s.current.sum, s.current.sum, true, imageWritten
		n.logPosition++
		m.emit(next, "payload(%d)", i)
	}
}

// emitClose closes node i's record. A checkpoint or a page of the table may become durable before the close entry.
func (m *model) emitClose(s *state, i int, isMirrored bool) {
	next := *s
	next.nodes[i].table = s.nodes[i].record.sum
	m.emit(next, "store-table(%d)", i)
	m.closeRecord(&next.nodes[i], isMirrored)
	m.emit(next, "close(%d)", i)
}

// emitFlush includes the publication that a sole node's flush waits for.
func (m *model) emitFlush(s *state) {
	needsClose := func(n *node) bool { return n.record.exists() && (!n.isPayloadOfRecord || s.isAlone()) }
	if !s.guest.isAcknowledged || s.hasListedNode(needsClose) && s.laterWrite != coversFlush {
		return
	}
	next := *s
	next.guest.allowedSinceFlush, next.guest.isSealed = s.guest.allowed, true
	if s.isAlone() && (s.resync != compared || m.hasRule(NoFlushException)) {
		next.getPrimary().witnessPosition = s.getPrimary().logPosition
	}
	m.emit(next, "flush")
}

// emitLaterWrite begins or ends a write to another block. Each node appends its record after the close entries of the
// writes that had ended when it began.
func (m *model) emitLaterWrite(s *state) {
	next := *s
	switch {
	case !m.HasLaterWrite || s.isAlone() || s.laterWrite == coversFlush:
	case s.laterWrite == noLaterWrite:
		if next.laterWrite = begunBefore; s.operation == idle {
			next.laterWrite = begunAfter
		}
		m.emit(next, "begin-later-write")
	default:
		for i := range next.nodes {
			if n := &next.nodes[i]; s.laterWrite == begunAfter && s.isClosable(n) {
				m.closeRecord(n, s.isMirrored)
			}
		}
		if next.laterWrite = noLaterWrite; s.laterWrite == begunAfter || !m.hasRule(LaterRecordFollowsClose) {
			next.laterWrite = coversFlush
		}
		m.emit(next, "end-later-write")
	}
}

func (m *model) emitBackgroundSteps(s *state) {
	for i := range s.nodes {
		n := &s.nodes[i]
		if !s.isReplicating(n) {
			continue
		}
		if s.isClosable(n) {
			m.emitClose(s, i, s.isMirrored)
		}
		if next := *s; n.pendingPayload != 0 {
			next.nodes[i].writeImage(n.pendingPayload)
			m.emit(next, "write-back(%d)", i)
		} else if n.payload != 0 && (!n.isPayloadOfRecord || !m.hasRule(PayloadOutlastsRecord)) {
			next.nodes[i].payload = 0
			m.emit(next, "release(%d)", i)
		}
	}
}
