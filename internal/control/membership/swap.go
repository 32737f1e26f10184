package membership

import (
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
)

// How often the witness is read: while a decision waits for it, by an in-sync secondary, and otherwise.
const (
	decisionPollInterval  = 100 * time.Millisecond
	secondaryPollInterval = 5 * time.Second
	defaultPollInterval   = time.Second
)

// ActionKind is the kind of an Action.
type ActionKind uint8

// The kinds of Action.
const (
	NoAction ActionKind = iota
	// ReadWitness and SwapRecord are answered with ObserveWitness.
	ReadWitness
	SwapRecord
	// SyncVolumes drains and syncs the disconnected volumes. It is answered with FinishSync or FailDisk.
	SyncVolumes
)

// Action is work that the machine asks for. A SwapRecord has the arguments of Witness.Swap.
type Action struct {
	Kind     ActionKind
	Expected Snapshot
	Next     Record
	Lease    Lease
}

// IsRenewal reports a SwapRecord that changes only the lease.
func (a Action) IsRenewal() bool { return a.Next == a.Expected.Record }

type exclusionStep uint8

const (
	notExcluding exclusionStep = iota
	awaitingPeerLease
	syncing
)

// proposal is what State.ProposedTerm was chosen for. At most one of the swaps
// for one base record and incarnation takes effect, so they may share a term.
type proposal struct {
	base        Record
	incarnation string
	// isSent means that the pending swap may have been sent.
	isSent bool
	// isFirstAttempt means that the running call is the first one that may send it, and isRefused that the witness has refused that call.
	isFirstAttempt, isRefused bool
	// exclusionRetryAt is the earliest start of the next exclusion after that refusal.
	exclusionRetryAt time.Duration
}

// Next returns the next action. The caller calls it after every event, and periodically.
func (m *Machine) Next(now time.Duration) Action {
	m.steppedAt = now
	if m.exclusion == awaitingPeerLease && m.HasPeerLeaseExpired(now) {
		m.exclusion = syncing
		return Action{Kind: SyncVolumes}
	}
	m.detectPeerRollback()
	view := &m.witness
	if view.isBusy {
		return Action{}
	}
	action := m.chooseAction(now)
	if action.Kind == ReadWitness || action.Kind == SwapRecord {
		view.isBusy, view.calledAt, view.termAtCall = true, now, m.state.Record.Term
	}
	return action
}

func (m *Machine) chooseAction(now time.Duration) Action {
	view := &m.witness
	age, isUsable := now-view.answeredAt, view.isCurrent && (view.isReachable || faultpoint.IsActive("swap-without-read"))
	// A sync that hangs on the disk still polls, or the node would not learn of its demotion.
	needsSwap := m.exclusion == notExcluding &&
		(m.needsConfirmation(now) || !m.isUnconfirmed() && (m.state.Pending != NoSwap || m.needsExclusion(now) || m.needsRejoin()))
	interval := defaultPollInterval
	switch {
	case m.mayProposePromotion(now) && isUsable && age < decisionPollInterval:
		return m.proposePromotion(now)
	case needsSwap && isUsable && m.needsExclusion(now) && view.snapshotCalledAt < m.peer.failureReportedAt:
		return Action{Kind: ReadWitness} // The witness may have stopped just before the peer.
	case needsSwap && isUsable && age < decisionPollInterval:
		// It follows only a successful read, so that an outage leaves no swap pending.
		if action := m.chooseSwap(now); action.Kind != NoAction || !m.needsRenewal(now) {
			return action
		}
		return m.renewLease(now)
	case needsSwap || m.mayProposePromotion(now) || m.needsRenewal(now) && !isUsable:
		interval = decisionPollInterval
	case m.needsRenewal(now):
		return m.renewLease(now)
	case m.session == nil && now < m.peer.resignedUntil: // Its guests wait until it learns of its demotion.
		interval = decisionPollInterval / 10
	case m.needsRecordRestored() && isUsable && age < decisionPollInterval:
		return Action{Kind: SwapRecord, Expected: view.Snapshot, Next: m.state.Record}
	case m.IsInSync() && !m.IsPrimary() && view.isReachable && m.IsConfirmed():
		interval = secondaryPollInterval
	}
	if view.isCurrent && age < interval {
		return Action{}
	}
	return Action{Kind: ReadWitness}
}

func (m *Machine) chooseSwap(now time.Duration) Action {
	switch {
	case m.needsConfirmation(now):
		return m.propose(m.applyConfirmation, now)
	case m.state.Pending != NoSwap:
		return m.propose(m.applyPending, now)
	case !m.needsExclusion(now):
		m.setPending(Rejoin)
		m.state.ProposedPeer = m.session.peerHello.Instance
	case m.mustDelayExclusion(now) || m.yieldsToPeer(now):
	case m.witness.mayRefuseWrites && !faultpoint.IsActive("exclusion-without-write-probe"):
		return m.probeWitness(now)
	// After a witness outage the primary gets to swap first, which restarts no VM. If it was this node's network
	// that was down, the primary's silence meanwhile is no evidence.
	case m.IsPrimary() || now > max(m.witness.recoveredAt+defaultPollInterval, m.witness.regainedAt+m.GetTakeoverTimeout()):
		m.exclusion, m.session = awaitingPeerLease, nil
		return m.Next(now)
	}
	return Action{}
}

// propose returns the swap that apply describes, once its term and the pending swap are stored.
// The peer relies on there being no swap from this node during a lease that it has granted.
func (m *Machine) propose(apply func(next *Record), now time.Duration) Action {
	if m.mayHaveLostLease(now) && !faultpoint.IsActive("confirm-with-next-term") {
		m.reserveTerm(unseenTermStep)
	} else {
		m.reserveTerm(1)
	}
	state, stored := &m.state, &m.stored
	isStored := stored.ProposedTerm == state.ProposedTerm && stored.Pending == state.Pending && stored.Record == state.Record
	if !isStored || !m.HasPeerLeaseExpired(now) {
		return Action{}
	}
	action := Action{Kind: SwapRecord, Expected: m.witness.Snapshot, Next: state.Record, Lease: m.witness.Lease}
	action.Next.Term, action.Next.Incarnation = state.ProposedTerm, m.witness.Incarnation
	apply(&action.Next)
	if action.Next.grantsLease(m.volatile.Instance) {
		action.Lease = m.newLease(action.Next.Term, now)
	}
	return action
}

// reserveTerm puts ProposedTerm at least step above every term that either node has seen or proposed, and so
// above every record of theirs that a restored witness could show.
func (m *Machine) reserveTerm(step uint64) {
	highestTerm, requiredTerm := m.state.Record.Term, uint64(0)
	if m.session != nil {
		highestTerm, requiredTerm = max(highestTerm, m.session.peerHello.State.ProposedTerm), m.session.requiredTerm
	}
	isReserved := m.proposal.base == m.state.Record && m.proposal.incarnation == m.witness.Incarnation
	if m.state.ProposedTerm < max(highestTerm+step, requiredTerm) || !isReserved {
		m.state.ProposedTerm = max(max(highestTerm, m.state.ProposedTerm)+step, requiredTerm)
		m.proposal.base, m.proposal.incarnation = m.state.Record, m.witness.Incarnation
		m.state.Checkpoint++ // The swap publishes it, which exposes every earlier backup.
		m.recordProposer()
	}
}

func (m *Machine) recordProposer() {
	if proposers := m.state.Proposers[:]; proposers[0] != m.volatile.Instance {
		copy(proposers[1:], proposers)
		proposers[0] = m.volatile.Instance
	}
}

func (m *Machine) setPending(swap Swap) {
	m.state.Pending, m.proposal = swap, proposal{}
	m.reserveTerm(1)
}

// applyPending makes next the pending swap. If that is no longer justified, next
// stays a no-op, whose higher term prevents an earlier attempt from taking effect late.
func (m *Machine) applyPending(next *Record) {
	self := m.config.Self
	switch pending := m.state.Pending; {
	case pending == Exclusion && m.mayExclude():
		if next.Primary != self {
			next.Primary, next.PromotionTerm = self, next.Term
		}
		next.Degraded, next.Instances[self] = true, m.volatile.Instance
	case pending == Rejoin && m.needsRejoin():
		peer := &m.session.peerHello
		next.Degraded, next.Disks[peer.Node], next.Instances[peer.Node] = false, peer.State.Disk, peer.Instance
		next.IsForced, next.Hosts = false, m.getHosts(peer)
	case pending == Handover && !m.proposal.isSent:
		next.Primary, next.PromotionTerm = self.Peer(), next.Term
	}
	m.proposal.isFirstAttempt, m.proposal.isSent, m.proposal.isRefused = !m.proposal.isSent, true, false
}

// needsConfirmation reports that the record must be written with the current
// incarnation and instances, and that this node knows that no later record exists.
func (m *Machine) needsConfirmation(now time.Duration) bool {
	own := &m.state.Record
	switch {
	case own.Term == 0:
		return m.witness.Record.Term == 0 && m.peer.blankHello != nil && m.config.Self == block.NodeA
	case !m.IsPrimary() || m.witness.Incarnation == "" || m.isWitnessRecordForeign() || m.mustAwaitLeaseExpiry(now):
		return false
	case m.describeDoubt(now) != "":
		return false
	case (m.awaitsNewTerm() || m.HasOutdatedHosts()) && m.hasPeerLease(now):
		return true
	case m.IsConfirmed():
		// A rebooted node that is listed alone acquires the lease.
		return own.Degraded && !m.isInstanceListed() && m.isListed() && m.state.Defect == NoDefect && m.state.Pending == NoSwap
	}
	return m.hasPeerLease(now) || m.mayConfirmAlone(now) && !faultpoint.IsActive("sole-node-never-confirms") ||
		own.Degraded && faultpoint.IsActive("confirm-alone-after-reboot")
}

// needsRecordRestored reports that the witness has lost a degraded record, which this node may not confirm yet. Written
// back with its old incarnation and no lease it permits nothing, but it stops an instance that this one has replaced from confirming its own.
func (m *Machine) needsRecordRestored() bool {
	own, view := &m.state.Record, &m.witness
	return m.volatile.HasHeldLease && view.Record.Term < own.Term && own.Incarnation != view.Incarnation && !view.isRecordConfirmed() &&
		!m.isWitnessRecordForeign()
}

func (m *Machine) applyConfirmation(next *Record) {
	self := m.config.Self
	if m.state.Record.Term == 0 {
		peer := m.peer.blankHello
		next.PairID, next.PromotionTerm, next.Hosts = m.state.Disk, next.Term, m.getHosts(peer)
		next.Disks, next.Instances[peer.Node] = [2]string{m.state.Disk, peer.State.Disk}, peer.Instance
	}
	if next.lists(self, m.state.Disk) {
		next.Instances[self] = m.volatile.Instance
	}
	if m.session != nil && m.isPeerListed() {
		next.Instances[self.Peer()], next.Hosts = m.session.peerHello.Instance, m.getHosts(&m.session.peerHello)
	}
}

func (m *Machine) needsRejoin() bool {
	s := m.session
	return m.IsPrimary() && m.isUpToDate() && s != nil && !m.isPeerListed() &&
		(s.isSynced && s.isJoining || s.isReady && faultpoint.IsActive("rejoin-before-resync"))
}

// mayExclude reports that this node could serve alone without losing an acknowledged write.
func (m *Machine) mayExclude() bool {
	if faultpoint.IsActive("promote-stale-node") && m.state.Record.Term > 0 && !m.IsPrimary() && m.session == nil {
		return true
	}
	return !m.state.Record.Degraded && m.isListed() && m.isInstanceListed() && m.isUpToDate()
}

func (m *Machine) needsExclusion(now time.Duration) bool {
	s, peer := m.session, &m.peer
	timeout := m.GetTakeoverTimeout()
	if m.IsPrimary() || faultpoint.IsActive("take-over-after-peer-timeout") {
		timeout = m.config.PeerTimeout
	}
	switch {
	case !m.mayExclude() || s == nil && now < peer.resignedUntil:
		return false
	case now < peer.immediateExclusionDeadline || peer.catchUpDeadline != 0 && now > peer.catchUpDeadline && !m.isLinked():
		return true
	case s == nil:
		return now > max(peer.contactAt+timeout, peer.firstTimeoutAt)
	case s.plan.AwaitsNewTerm:
		return now > s.startedAt+m.GetTakeoverTimeout()
	case !m.isPeerListed():
		// Guests cannot be served while the record lists a disk that is not the connected one.
		return !m.needsRejoin()
	case m.IsPrimary():
		return !s.isReady && now > s.startedAt+m.config.TakeoverTimeout
	}
	return !s.isSynced && !s.plan.IsAuthority[m.config.Self.Peer()] // Such a primary does not serve.
}

// SetDiskHung reports whether this node's disk makes no progress.
func (m *Machine) SetDiskHung(isHung bool) { m.isDiskHung = isHung }

// yieldsToPeer reports that this node's disk hangs, and that a healthy peer may yet exclude it. A peer that has neither
// answered nor done so for hungTimeoutFactor takeover timeouts cannot serve, and the hung disk may hold only one volume.
func (m *Machine) yieldsToPeer(now time.Duration) bool {
	const hungTimeoutFactor = 3
	deadline := max(m.peer.contactAt, m.witness.recoveredAt, m.witness.regainedAt) + hungTimeoutFactor*m.GetTakeoverTimeout()
	return m.isDiskHung && (now < deadline || faultpoint.IsActive("hung-node-never-excludes")) && !faultpoint.IsActive("hung-node-excludes-peer")
}

// FinishSync reports that the volumes are drained and synced.
func (m *Machine) FinishSync() {
	if m.exclusion == syncing {
		m.exclusion = notExcluding
		m.setPending(Exclusion)
	}
}
