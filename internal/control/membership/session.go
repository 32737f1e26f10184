package membership

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// ErrRetry rejects a connection whose hellos are outdated. The next one may succeed.
var ErrRetry = errors.New("the nodes' states have changed")

const (
	// failureReportLifetime is how long a report of the peer's failure stands without being repeated.
	failureReportLifetime = 2 * time.Second
	// startupTimeout is the least time that a new process waits for its peer.
	startupTimeout = 2 * time.Second
)

type session struct {
	plan      Plan
	peerHello Hello
	// requiredTerm is the higher LastPeer.RequiredTerm of the two nodes.
	requiredTerm uint64
	// startedAt starts the time in which the session must become ready.
	startedAt time.Duration
	// linkedAt is when the primary opened the last connection of its link to this node, or 0.
	linkedAt time.Duration
	// leaseExpiry ends the time in which the secondary has promised not to take over.
	leaseExpiry time.Duration
	// isReady means that writes are mirrored, and isSynced that both disks hold every acknowledged write.
	isReady, isSynced bool
	// isJoining forbids serving alone, so that the peer stays in sync until the record says so.
	isJoining bool
}

// peerView is what a node remembers of its peer across sessions.
type peerView struct {
	// contactAt starts the peer or takeover timeout, which does not expire before firstTimeoutAt.
	contactAt, firstTimeoutAt time.Duration
	// minTakeoverTimeout is the least takeover timeout that the peer's settings need.
	minTakeoverTimeout time.Duration
	// leasedAt starts the latest lease that this node has granted, to LastPeer.Instance.
	leasedAt time.Duration
	// immediateExclusionDeadline ends a period in which the peer is excluded without a timeout.
	immediateExclusionDeadline time.Duration
	// failureReportedAt starts the latest such period.
	failureReportedAt time.Duration
	// resignedUntil ends the time in which a primary leaves the next swap to its peer.
	resignedUntil time.Duration
	// catchUpDeadline, unless it is 0, is when a secondary takes over from a primary
	// that connects, but never mirrors for minMirroringDuration. Reconnecting does not extend it.
	catchUpDeadline time.Duration
	// restartProcessIDs holds the primary's processes that have postponed the timeouts since it last mirrored for that long.
	restartProcessIDs []uint64
	// wasReady means that the peer has mirrored since this node became primary.
	wasReady bool
	// hasAwaitedTerm means that the latest session has waited for a new term, which this node has yet to adopt.
	hasAwaitedTerm bool
	// blankHello is the hello of a peer that, like this node, has no record.
	blankHello *Hello
	// incompatibility, unless it is empty, is why the peer's running daemon cannot connect.
	incompatibility string
	// servedAt dates the latest hello in which the peer said that it serves, or is 0.
	servedAt time.Duration
	// swapSeenAt dates the latest hello in which the peer was excluding or had a pending swap, or is 0.
	swapSeenAt time.Duration
}

func (v *peerView) restartTimeouts(now time.Duration) {
	v.contactAt, v.immediateExclusionDeadline, v.catchUpDeadline, v.wasReady = now, 0, 0, false
	v.restartProcessIDs, v.hasAwaitedTerm, v.resignedUntil = nil, false, 0
}

// SetMinTakeoverTimeout sets the least time for which this node, as the secondary, waits for its peer.
func (m *Machine) SetMinTakeoverTimeout(timeout time.Duration) { m.peer.minTakeoverTimeout = timeout }

// GetTakeoverTimeout returns how long the secondary waits for a silent primary.
func (m *Machine) GetTakeoverTimeout() time.Duration {
	return max(m.config.TakeoverTimeout, m.peer.minTakeoverTimeout)
}

// getCatchUpTimeout is at least the CatchUpTimeout of a node whose I/O hold timeout is minTakeoverTimeout.
func (m *Machine) getCatchUpTimeout() time.Duration {
	return max(m.config.CatchUpTimeout, m.peer.minTakeoverTimeout*2/3)
}

// StartTimeouts reports that the new process has begun to look for its peer.
func (m *Machine) StartTimeouts(now time.Duration) {
	m.peer.contactAt, m.peer.firstTimeoutAt = now, now+startupTimeout
}

// Connect starts a session from the hellos that the nodes exchanged.
func (m *Machine) Connect(sent, peer Hello, now time.Duration) (Plan, error) {
	if peer.IsExcluding || peer.State.Pending != NoSwap {
		m.peer.swapSeenAt = now
	}
	if err := m.learnHello(sent, peer, now); err != nil {
		return Plan{}, err
	}
	hellos := [2]Hello{}
	hellos[sent.Node], hellos[sent.Node.Peer()] = sent, peer
	awaitsNewTerm, err := checkHellos(hellos)
	if err != nil {
		return Plan{}, err
	}
	isAuthority, err := findAuthorities(hellos)
	if err != nil {
		return Plan{}, err
	}
	leaseHolder := cmp.Or(m.volatile.LastPeer.Instance, m.state.Record.Instances[peer.Node])
	if !m.IsPrimary() && peer.Instance != leaseHolder && !m.HasPeerLeaseExpired(now) {
		return Plan{}, errors.New("the primary has rebooted, and the lease of its previous boot has yet to expire")
	}
	m.volatile.LastPeer = deriveLastPeer(&sent, &peer)
	m.session = &session{peerHello: peer, startedAt: now, requiredTerm: max(m.volatile.LastPeer.RequiredTerm, deriveLastPeer(&peer, &sent).RequiredTerm)}
	m.session.plan = Plan{AwaitsNewTerm: awaitsNewTerm || m.predatesSession(), IsAuthority: isAuthority}
	m.peer.hasAwaitedTerm = m.session.plan.AwaitsNewTerm
	if !m.IsPrimary() && m.peer.catchUpDeadline == 0 {
		m.peer.catchUpDeadline = now + m.getCatchUpTimeout()
	}
	m.RecordContact(now)
	return m.session.plan, nil
}

// learnHello applies what peer says, and returns an error unless both hellos are still true and of one term.
func (m *Machine) learnHello(sent, peer Hello, now time.Duration) error {
	own, other := sent.State.Record, peer.State.Record
	if own.Term > 0 && other.Term > 0 && own.PairID != other.PairID {
		return fmt.Errorf("the peer's disk belongs to pair ID %s and this one to %s: empty the data directory of the node that is foreign", other.PairID, own.PairID)
	}
	if m.HasSentPromotion() {
		return errors.New("this node is being promoted by force")
	}
	if err := m.checkRivalPromotion(&sent, &peer); err != nil {
		return err
	}
	m.Adopt(other, now)
	m.detectRollback(peer.State.PeerCheckpoint)
	if own.Term == 0 && other.Term == 0 {
		m.peer.blankHello = &peer
		return errors.New("the pair has no record yet: it is created once the witness is reachable")
	}
	current, known := m.GetHello(), sent.State.PeerCheckpoint
	current.State.Checkpoint = sent.State.Checkpoint // A node that serves alone keeps counting.
	current.IsServing = sent.IsServing
	isPeerRolledBack := known.Disk == peer.State.Disk && known.Number > peer.State.Checkpoint
	if current != sent || own.Term != other.Term || isPeerRolledBack {
		return ErrRetry
	}
	return nil
}

// HasSession reports whether the session that Connect started may go on.
func (m *Machine) HasSession() bool { return m.session != nil }

func (m *Machine) awaitsNewTerm() bool { return m.session != nil && m.session.plan.AwaitsNewTerm }

// Disconnect ends the session.
func (m *Machine) Disconnect() {
	m.session = nil
	if !m.isListed() {
		m.RevokeUpToDate()
	}
}

// RecordContact reports a message of the session. For a secondary it grants a lease.
func (m *Machine) RecordContact(now time.Duration) {
	if !m.IsPrimary() {
		m.peer.contactAt, m.peer.leasedAt = now, now
		if now >= m.session.linkedAt+minMirroringDuration {
			m.ConfirmMirroring()
		}
	} else if m.session.isReady {
		m.peer.contactAt = now
	}
}

// DiscountPause reports that this process did not run for delay, so the peer's silence meanwhile is no evidence.
func (m *Machine) DiscountPause(delay, now time.Duration) {
	m.peer.contactAt = min(m.peer.contactAt+delay, now)
}

// ReportPeerDown reports that the peer's process has stopped. A secondary still
// waits, so that restarting the primary's daemon restarts no VM.
func (m *Machine) ReportPeerDown(now time.Duration) {
	if m.IsPrimary() && m.peer.wasReady {
		m.ReportPeerFailure(now)
	}
}

// ReportPeerFailure reports that the peer's disk has failed, hangs or is full.
func (m *Machine) ReportPeerFailure(now time.Duration) {
	if now >= m.peer.immediateExclusionDeadline {
		m.peer.failureReportedAt = now
	}
	m.peer.immediateExclusionDeadline = now + failureReportLifetime
}

// Resign ends the session of a primary whose disk is unfit. For a while it excludes nobody, so that its peer takes over.
func (m *Machine) Resign(now time.Duration) {
	m.session, m.peer.resignedUntil = nil, now+m.GetTakeoverTimeout()
}

// ReleasePeerLease reports that the primary has ended the session, and has first stopped relying on its lease.
func (m *Machine) ReleasePeerLease(now time.Duration) {
	m.peer.leasedAt = min(m.peer.leasedAt, now-PeerLeaseDuration-1)
}

// StartMirroring reports that every volume is linked.
func (m *Machine) StartMirroring(now time.Duration) {
	m.session.isReady = true
	m.peer.wasReady, m.peer.contactAt, m.peer.firstTimeoutAt, m.peer.immediateExclusionDeadline = true, now, 0, 0
}

// BeginRejoin ends the permission to serve alone, before the last step of a resync.
func (m *Machine) BeginRejoin() { m.session.isJoining = true }

// FinishResync reports that both disks durably hold every acknowledged write.
func (m *Machine) FinishResync() {
	m.session.isSynced, m.requiresResync, m.hasUnmirroredWrites, m.state.Defect = true, false, false, NoDefect
	m.state.IsRolledBack, m.state.IsOnlyCopied = false, false
	m.becomeUpToDate()
}

// LearnPeerCheckpoint records that the connected peer has durably reached checkpoint number.
func (m *Machine) LearnPeerCheckpoint(number uint64) {
	m.state.PeerCheckpoint = Checkpoint{Disk: m.session.peerHello.State.Disk, Number: number}
}

// isPeerListed reports whether the record has the connected peer's disk in sync.
func (m *Machine) isPeerListed() bool {
	return m.state.Record.lists(m.config.Self.Peer(), m.session.peerHello.State.Disk)
}

// IsInSync reports that the nodes are connected, and that the record lists both and both are up to date.
func (m *Machine) IsInSync() bool {
	return m.session != nil && m.session.isReady && m.session.isSynced && m.isUpToDate() && m.isListed() && m.isPeerListed() && m.state.Pending == NoSwap
}

// BeginHandover gives the primary role to the peer of a drained, in-sync primary.
func (m *Machine) BeginHandover() {
	m.session = nil
	m.setPending(Handover)
}
