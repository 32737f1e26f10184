package membership

import "time"

// How often the witness is read: while a decision waits for it, while the pair is
// not in sync, and otherwise.
const (
	decisionPollInterval = 100 * time.Millisecond
	troublePollInterval  = time.Second
	healthyPollInterval  = 5 * time.Second
)

// ActionKind is the kind of an Action.
type ActionKind uint8

// The kinds of Action.
const (
	NoAction ActionKind = iota
	// ReadWitness and SwapRecord are answered with ObserveWitness.
	ReadWitness
	SwapRecord
	// SealVolumes drains and syncs the disconnected volumes. It is answered with FinishSeal or FailDisk.
	SealVolumes
)

// Action is work that the machine asks for.
type Action struct {
	Kind           ActionKind
	Expected, Next Record
	MinCounts      ReportCounts
}

// witnessView is what the latest call to the witness showed.
type witnessView struct {
	isBusy, isKnown, isReachable bool
	record                       Record
	// requiredCounts is the reportCounts of the latest call that showed this node's record.
	reportCounts, requiredCounts ReportCounts
	// answeredAt dates that call. failedAt and recoveredAt date the start and the end of the latest outage.
	answeredAt, failedAt, recoveredAt time.Duration
	// suspectedAt is the latest time at which the record was or may have been rolled back.
	// Unless the peer confirms the record, no swap starts before graceUntil.
	suspectedAt, graceUntil time.Duration
	// swapAttempted means that the pending swap has been sent at least once.
	swapAttempted bool
	// mayHaveSwapped means that a swap other than a restoration may have been sent since expectRestoration.
	mayHaveSwapped bool
}

func (m *Machine) setPending(swap Swap) {
	m.state.Pending, m.witness.swapAttempted = swap, false
	m.retainReportCounts()
}

// Next returns the next action. The caller calls it after every event, and periodically.
func (m *Machine) Next(now time.Duration) Action {
	if m.exclusion == awaitingLease && (m.IsPrimary() || now > m.leasedAt+LeaseDuration) {
		m.exclusion = sealing
		return Action{Kind: SealVolumes}
	}
	if m.witness.isBusy {
		return Action{}
	}
	// A seal that hangs on the disk still polls, or the node would not learn of its demotion.
	needsSwap := m.needsResolution() || m.needsExclusion(now) || m.needsRejoin() || m.needsTermIncrement()
	isDeciding := m.exclusion == notExcluding && (needsSwap && !m.state.IsUnconfirmed || m.mayWriteRecord(now))
	age := now - m.witness.answeredAt
	// A swap follows only a successful read, so that an outage leaves none pending.
	if isDeciding && m.witness.isKnown && m.witness.isReachable && age < decisionPollInterval {
		return m.decide(now)
	}
	interval := healthyPollInterval
	if isDeciding {
		interval = decisionPollInterval
	} else if !m.IsInSync() || !m.witness.isReachable {
		interval = troublePollInterval
	}
	if m.witness.isKnown && age < interval {
		return Action{}
	}
	m.witness.isBusy = true
	return Action{Kind: ReadWitness}
}

func (m *Machine) decide(now time.Duration) Action {
	next := m.state.Record
	next.Term = max(next.Term, m.state.RestoredTerm) + 1
	isMissing := m.witness.record != m.state.Record || m.state.Record.Term == 0
	switch {
	case isMissing && !m.mayWriteRecord(now):
		return Action{}
	case m.state.Record.Term == 0:
		next = Record{PairID: m.state.Disk, Term: 1, Tenure: 1, Primary: NodeA, Disks: [2]string{m.state.Disk, m.blankPeer}}
	case isMissing:
		if m.expectRestoration(); m.stored.RestoredTerm != m.state.RestoredTerm {
			return Action{}
		}
		next.Term = m.state.RestoredTerm
	case now < m.witness.graceUntil || m.stored.RestoredTerm != m.state.RestoredTerm:
		return Action{}
	case m.needsResolution():
		if m.stored.Pending != m.state.Pending || m.stored.Record != m.state.Record {
			return Action{}
		}
		m.applyPending(&next)
	case m.needsExclusion(now):
		// After a witness outage the primary gets to swap first, which restarts no VM.
		if m.IsPrimary() || now > max(m.witness.recoveredAt, m.witness.graceUntil)+troublePollInterval {
			m.exclusion, m.session = awaitingLease, nil
			return m.Next(now)
		}
		return Action{}
	case m.needsRejoin():
		m.setPending(Rejoin)
		return Action{}
	case !m.needsTermIncrement() || m.state.Sealed || m.stored.Sealed:
		return Action{}
	}
	m.witness.isBusy, m.witness.mayHaveSwapped = true, !isMissing
	return Action{Kind: SwapRecord, Expected: m.witness.record, Next: next, MinCounts: m.witness.reportCounts}
}

// needsResolution reports that a pending swap must be sent again, or be overtaken by a no-op. That
// voids a seal, so a sealed node without a session leaves a Lost swap to its next exclusion.
func (m *Machine) needsResolution() bool {
	return m.state.Pending != NoSwap && (m.state.Pending != Lost || !m.state.Sealed || m.session != nil)
}

func (m *Machine) needsTermIncrement() bool {
	return m.state.NeedsTermIncrement || m.precedesRestoration()
}

// applyPending makes next the pending swap. If that is no longer justified, next
// stays a no-op, whose higher term prevents an earlier attempt from landing late.
func (m *Machine) applyPending(next *Record) {
	self := m.config.Self
	switch pending := m.state.Pending; {
	case pending == Exclusion && m.state.Sealed:
		if next.Primary != self {
			next.Primary, next.Tenure = self, next.Term
		}
		next.Degraded = true
	case pending == Rejoin && m.needsRejoin():
		next.Degraded, next.Disks[self.Peer()] = false, m.session.peerDisk
	case pending == Handover && !m.witness.swapAttempted:
		next.Primary, next.Tenure = self.Peer(), next.Term
	}
	m.witness.swapAttempted = true
}

// mayWriteRecord reports whether the witness's record is missing or outdated, and
// this node is entitled to replace it. Such a record is never permission by itself.
func (m *Machine) mayWriteRecord(now time.Duration) bool {
	own, seen := m.state.Record, m.witness.record
	switch {
	case own.Term == 0:
		return seen.Term == 0 && m.blankPeer != "" && m.config.Self == NodeA
	case seen == own || seen.Term > 0 && seen.PairID != own.PairID || !m.IsPrimary() || m.stored.Record != own:
		return false
	case m.isSoleAuthority():
		return true
	}
	// The lease proves that the peer did not take over before the witness lost its record.
	return own.Term == own.ForcedTerm || m.hasLease(now)
}

func (m *Machine) needsRejoin() bool {
	return m.IsPrimary() && m.complete && m.session != nil && m.session.isSynced && m.session.isJoining &&
		(m.state.Record.Degraded || !m.isPeerDiskListed())
}

func (m *Machine) needsExclusion(now time.Duration) bool {
	if m.state.Record.Term == 0 || m.state.Record.Degraded || !m.isListed() || m.state.Inconsistent || !m.complete && !m.state.Sealed {
		return false
	}
	s := m.session
	switch {
	case now < m.urgentUntil || m.catchUpDeadline != 0 && now > m.catchUpDeadline:
		return true
	case s == nil && m.IsPrimary():
		return now > m.contactAt+m.config.PeerTimeout
	case s == nil:
		return now > m.contactAt+m.config.TakeoverTimeout
	case !m.isPeerDiskListed():
		// Guests cannot be served while the record lists a disk that is not the connected one.
		return !m.needsRejoin()
	case s.isSynced && s.isReady || s.plan.Source != m.config.Self:
		return false
	case m.IsPrimary():
		return !s.isReady && now > s.startedAt+m.config.TakeoverTimeout
	}
	return s.plan.TargetIsOld
}

// FinishSeal reports that the volumes are drained and synced.
func (m *Machine) FinishSeal() {
	if m.exclusion == sealing {
		m.exclusion, m.state.Sealed = notExcluding, true
		m.setPending(Exclusion)
	}
}

// ObserveWitness reports the result of ReadWitness or SwapRecord.
func (m *Machine) ObserveWitness(snapshot Snapshot, err error, now time.Duration) {
	view := &m.witness
	if err != nil && (view.isReachable || view.answeredAt == 0) {
		view.failedAt = now
	}
	if err == nil && view.isKnown && !view.isReachable {
		view.recoveredAt = now
	}
	if err == nil && !view.isReachable && view.answeredAt != 0 && now > view.failedAt+minUnobservedPeriod {
		m.startGracePeriod(now)
	}
	view.isBusy, view.isKnown, view.isReachable, view.answeredAt = false, true, err == nil, now
	if err != nil {
		return
	}
	view.record, view.reportCounts = snapshot.Record, snapshot.ReportCounts
	m.Adopt(snapshot.Record, now)
	m.checkAge(snapshot.Checkpoints[m.config.Self])
	m.checkReportCounts(snapshot, now)
	m.checkPendingSwap()
	if snapshot.Record == m.state.Record && m.IsPrimary() && m.state.Record.Degraded && m.isListed() && !m.state.Inconsistent {
		m.becomeComplete() // The sole in-sync node has synced every write before acknowledging it.
	}
}

// IsWitnessReachable reports whether the latest call to the witness succeeded.
func (m *Machine) IsWitnessReachable() bool { return m.witness.isReachable }

// ListProblems names what prevents a failover now, or this node from serving, and the way out.
func (m *Machine) ListProblems() (problems []string) {
	state, seen := &m.state, m.witness.record
	add := func(condition bool, problem string) {
		if condition {
			problems = append(problems, problem)
		}
	}
	isForeign := seen.Term > 0 && state.Record.Term > 0 && seen.PairID != state.Record.PairID
	isAlone := m.session == nil
	add(!m.witness.isReachable, "the witness is unreachable: restore it or the network to it")
	add(m.witness.isReachable && isForeign, "the witness's record belongs to another pair of this name: check the pair name, or empty this node's data directory if it is foreign")
	add(m.witness.isReachable && m.witness.isKnown && isAlone && !isForeign && seen.Term < state.Record.Term,
		"the witness's record is missing or old: connect the peer, which restores it, or run `twindisk promote --force` if the peer is lost")
	add(state.IsUnconfirmed && !state.Record.Degraded,
		"the witness has lost data, so its record may be old: connect the peer, which confirms it, or run `twindisk promote --force` if the peer is lost")
	add(isAlone, "the peer is not connected: start it, or repair the link")
	add(state.Diverged, "this node may hold writes that its forcibly promoted peer lacks: see `twindisk verify report`, then run `twindisk rejoin --discard-local-writes`")
	add(state.Pending != NoSwap, "the outcome of a swap ("+string(state.Pending)+") is unknown until the witness answers")
	add(m.awaitsNewTerm(), "the witness has lost the outcome of a swap: replication waits until both nodes reach it")
	add(!isAlone && !m.session.isSynced && !m.awaitsNewTerm(), "a resync is running: wait for it")
	add(isAlone && state.IsOld, "this node's disk is older than it once was: start the peer, or run `twindisk promote --force` to accept the loss")
	add(isAlone && state.Inconsistent && !state.IsOld, "this node's disk is empty or partly resynced: start the peer")
	add(isAlone && !state.Inconsistent && !m.complete && !state.Sealed && !state.Diverged && state.Record.Term > 0,
		"this node may lack acknowledged writes: start the peer, or run `twindisk promote --force` to accept the loss")
	add(len(problems) == 0 && !m.IsInSync(), "the witness has not yet recorded both nodes as in sync")
	return problems
}
