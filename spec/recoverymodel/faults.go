package recoverymodel

// interruption is what a fault leaves of one node.
type interruption struct {
	name string
	node node
}

// getIncomingContent returns the content of the image write that may be in flight on n, or that of its image.
func (s *state) getIncomingContent(n *node) content {
	switch {
	case n.pendingPayload != 0:
		return n.pendingPayload
	case n.stage == writingImage && (n.payload == 0 || s.operation == settling):
		return s.current.sum
	default:
		return n.image
	}
}

// listCrashes returns what a daemon crash or a lost connection can leave. A write may be readable, but not durable.
func (s *state) listCrashes(n node) []interruption {
	incoming := s.getIncomingContent(&n)
	n.pendingPayload = 0
	outcomes := []interruption{{"crash", n}}
	if incoming != n.image && n.stableImage == 0 {
		n.stableImage, n.image = n.image, incoming
		outcomes = append(outcomes, interruption{"crash/cached", n})
	}
	return outcomes
}

func (s *state) listPowerLosses(n node) []interruption {
	before, after := n.image, s.getIncomingContent(&n)
	if n.stableImage != 0 {
		before = n.stableImage
	}
	n.writeImage(before)
	n.isCurrent = false
	outcomes := []interruption{{"power-loss", n}}
	if before != after {
		n.image = after
		outcomes = append(outcomes, interruption{"power-loss/written", n})
		n.image = before | after
		outcomes = append(outcomes, interruption{"power-loss/torn", n})
	}
	return outcomes
}

func (m *model) emitInterruptions(s *state) {
	if s.history.faultCount >= m.FaultCount {
		return
	}
	var outcomes [2][]interruption
	for i, n := range s.nodes {
		outcomes[i] = append(s.listCrashes(n), s.listPowerLosses(n)...)
	}
	for _, a := range outcomes[0] {
		for _, b := range outcomes[1] {
			next := *s
			next.nodes = [2]node{a.node, b.node}
			next.endOperation()
			next.isServing, next.resync, next.closablePosition = false, notResyncing, 0
			next.history.faultCount++
			m.emit(next, "fault(%s,%s)", a.name, b.name)
		}
	}
	if !s.isServing || !s.getPrimary().isCurrent || !s.isReplicating(s.getPeer()) || s.operation == settling {
		return
	}
	// The primary keeps its write in flight and its pending payload, and excludes the peer.
	for _, outcome := range outcomes[1-s.primary] {
		next := *s
		*next.getPeer() = outcome.node
		next.getPeer().stage = beforeRecord
		m.excludePeer(&next, int(s.primary))
		next.history.faultCount++
		m.emit(next, "lose-peer(%s)", outcome.name)
	}
}

// withStorageFault returns a copy of s in which node i has a storage fault.
func (s *state) withStorageFault(i int) state {
	next := *s
	next.nodes[i].hasStorageFault = true
	next.updateClass()
	return next
}

func (m *model) emitMediaFaults(s *state) {
	for i := range s.nodes {
		n := &s.nodes[i]
		for _, image := range []content{damaged, 1, 2} {
			if s.history.damageCount < m.DamageCount && n.image != image {
				next := s.withStorageFault(i)
				next.nodes[i].image, next.nodes[i].stableImage = image, 0
				next.history.damageCount++
				m.emit(next, "damage(%d,%d)", i, image)
			}
		}
		if next := *s; n.isUnreadable {
			next.nodes[i].isUnreadable = false
			m.emit(next, "readable(%d)", i)
		} else if s.history.readErrorCount < m.ReadErrorCount {
			next = s.withStorageFault(i)
			next.nodes[i].isUnreadable = true
			next.history.readErrorCount++
			m.emit(next, "unreadable(%d)", i)
		}
		// The checksum of a recent write is still in the log or in the state files.
		isOld := !s.nodes[0].record.exists() && !s.nodes[1].record.exists() && s.operation == idle && n.payload == 0
		if m.HasLostSum && !s.history.hasLostSum && isOld {
			next := s.withStorageFault(i)
			next.nodes[i].table, next.history.hasLostSum = lostSum, true
			m.emit(next, "lose-sum(%d)", i)
		}
	}
}

// emitRestores takes one backup at any moment, and restores it after a reboot. The run directory exposes other restores.
func (m *model) emitRestores(s *state) {
	if !m.HasRestore || s.history.hasRestored {
		return
	}
	if s.backup.image == 0 {
		for i, n := range s.nodes {
			next := *s
			next.backup = backup{metadata: n.metadata, image: n.image, nodeIndex: uint8(i)}
			m.emit(next, "backup(%d)", i)
		}
		return
	}
	i := int(s.backup.nodeIndex)
	if n := &s.nodes[i]; n.isCurrent || s.isServing && s.isReplicating(n) {
		return
	}
	next := s.withStorageFault(i)
	next.nodes[i].metadata, next.backup = s.backup.metadata, backup{}
	next.history.hasRestored, next.history.hasRestoredSoleNode = true, !s.nodes[1-i].isListed
	if next.history.hasRestoredSoleNode {
		// A later flush cannot cover a write that the restore has erased.
		next.guest.isAcknowledged, next.guest.isSealed = false, false
	}
	m.emit(next, "restore-metadata(%d)", i)
	next.nodes[i].writeImage(s.backup.image)
	m.emit(next, "restore-disk(%d)", i)
}

// emitStateRestores gives a stopped node the condition of any earlier moment, unless its log exposes that.
func (m *model) emitStateRestores(s *state) {
	if !m.HasStateRestore || s.history.hasRestored {
		return
	}
	if s.backup.image == 0 {
		for i, n := range s.nodes {
			next := *s
			next.backup = backup{metadata: metadata{isReplaced: n.isReplaced}, image: 1, nodeIndex: uint8(i)}
			m.emit(next, "backup-state(%d)", i)
		}
		return
	}
	i, saved := int(s.backup.nodeIndex), s.backup
	if s.isServing && s.isReplicating(&s.nodes[i]) {
		return
	}
	next := s.withStorageFault(i)
	n := &next.nodes[i]
	next.backup, next.history.hasRestored = backup{}, true
	if n.isReplaced && !saved.isReplaced && m.hasRule(LogExposesDefect) {
		n.markRolledBack()
	} else {
		n.isReplaced = saved.isReplaced
	}
	m.emit(next, "restore-state(%d)", i)
}

// emitImageFailures excludes a node whose image fails, which may keep any part of the write in flight.
func (m *model) emitImageFailures(s *state) {
	isInSync := s.isServing && !s.isAlone() && s.nodes[0].isCurrent && s.nodes[1].isCurrent
	if !m.HasImageFailure || s.history.hasImageFailed || !isInSync || s.operation == settling {
		return
	}
	for i, n := range s.nodes {
		for _, outcome := range s.listPowerLosses(n) {
			next := s.withStorageFault(i)
			failed := &next.nodes[i]
			failed.writeImage(outcome.node.image)
			failed.stage, next.history.hasImageFailed = beforeRecord, true
			m.excludePeer(&next, 1-i)
			m.emit(next, "fail-image(%d,%d)", i, failed.image)
		}
	}
}

// emitImageReplacements gives a stopped node a blank image. The node notices that when it starts.
func (m *model) emitImageReplacements(s *state) {
	for i := range s.nodes {
		if !m.HasImageReplacement || s.history.hasReplacedImage || s.isServing && s.isReplicating(&s.nodes[i]) {
			continue
		}
		next := s.withStorageFault(i)
		n := &next.nodes[i]
		n.writeImage(1)
		if !m.hasRule(ReplacementKeepsRecord) {
			n.closeUnprovenRecord()
		}
		n.isCurrent, n.isReplaced = false, true
		next.history.hasReplacedImage = true
		m.emit(next, "replace-image(%d)", i)
	}
}
