package membership

import (
	"errors"
	"fmt"
	"time"
)

// ErrRetry rejects a connection whose greetings are outdated. The next one may succeed.
var ErrRetry = errors.New("the nodes' states have changed")

// urgentPeriod is how long evidence of the peer's failure stands without being renewed.
const urgentPeriod = 2 * time.Second

// Hello is what a node tells its peer on connecting. Both derive the same Plan from the two.
type Hello struct {
	Node  Node  `json:"node"`
	State State `json:"state"`
	// Complete means that the node holds every acknowledged write.
	Complete bool `json:"complete"`
	// CanReplay means that the node also knows every write that either disk may lack.
	CanReplay bool `json:"can_replay"`
	// SameBoot means that the node has not rebooted since it was last complete.
	SameBoot    bool `json:"same_boot"`
	IsExcluding bool `json:"is_excluding"`
}

// Plan is how two connected nodes resume mirroring.
type Plan struct {
	// Resync copies from Source. Without it, the primary replays its unfinished writes.
	Resync bool
	Source Node
	// TargetIsOld and TargetIsNew require a comparison of every block.
	TargetIsOld, TargetIsNew bool
	// AwaitsNewTerm means that a Lost swap is pending, so that neither disk may change. The
	// session only lets the nodes confirm their record and write it with a higher term, which ends it.
	AwaitsNewTerm bool
}

type session struct {
	plan      Plan
	peerDisk  string
	startedAt time.Duration
	// leaseExpiry ends the time in which the secondary has promised not to take over.
	leaseExpiry time.Duration
	// isReady means that writes are mirrored, and isSynced that both disks hold every acknowledged write.
	isReady, isSynced bool
	// isJoining forbids serving alone, so that the peer stays in sync until the record says so.
	isJoining bool
}

// GetHello returns this node's greeting.
func (m *Machine) GetHello() Hello {
	return Hello{
		Node: m.config.Self, State: m.state, Complete: m.complete, CanReplay: m.complete && m.hasMirrored,
		SameBoot: m.state.CompleteBoot == m.config.BootID, IsExcluding: m.exclusion != notExcluding,
	}
}

// Connect starts a session from the greetings that the nodes exchanged.
func (m *Machine) Connect(sent, peer Hello, now time.Duration) (Plan, error) {
	own, other := sent.State.Record, peer.State.Record
	if own.Term > 0 && other.Term > 0 && own.PairID != other.PairID {
		return Plan{}, fmt.Errorf("the peer's disk belongs to pair ID %s and this one to %s: empty the data directory of the node that is foreign", other.PairID, own.PairID)
	}
	m.Adopt(other, now)
	m.checkAge(peer.State.PeerCheckpoint)
	if peer.State.PeerDiskFailed && !m.complete {
		m.state.CompleteBoot = "" // The failure may have lost unsynced writes, as a reboot does.
	}
	if own.Term == 0 && other.Term == 0 {
		m.blankPeer = peer.State.Disk
		return Plan{}, errors.New("the pair has no record yet: it is created once the witness is reachable")
	}
	current := m.GetHello()
	current.State.Checkpoint = sent.State.Checkpoint // A node that serves alone keeps counting.
	known := sent.State.PeerCheckpoint
	if current != sent || own.Term != other.Term || known.Disk == peer.State.Disk && known.Number > peer.State.Checkpoint {
		return Plan{}, ErrRetry
	}
	hellos := [2]Hello{}
	hellos[sent.Node], hellos[sent.Node.Peer()] = sent, peer
	plan, err := choosePlan(hellos)
	if err != nil {
		return Plan{}, err
	}
	m.session = &session{plan: plan, peerDisk: peer.State.Disk, startedAt: now, isSynced: !plan.Resync}
	if !plan.Resync {
		m.liftSeal()
	} else if plan.Source == m.config.Self {
		m.becomeComplete()
	}
	if m.IsPrimary() || plan.Source != m.config.Self {
		m.catchUpDeadline = 0
	} else if m.catchUpDeadline == 0 {
		m.catchUpDeadline = now + m.config.CatchUpTimeout
	}
	m.RecordContact(now)
	return plan, nil
}

func choosePlan(hellos [2]Hello) (Plan, error) {
	record := hellos[NodeA].State.Record
	if record != hellos[NodeB].State.Record {
		return Plan{}, fmt.Errorf("the nodes hold different records for term %d: run `twindisk promote --force` on the one to keep", record.Term)
	}
	needsResync := record.Degraded
	for _, node := range []Node{NodeA, NodeB} {
		hello, state := hellos[node], hellos[node].State
		switch {
		case state.Diverged:
			return Plan{}, fmt.Errorf("node %s may hold writes that its forcibly promoted peer lacks: see `twindisk verify report` there, then run `twindisk rejoin --discard-local-writes`", node)
		case hello.IsExcluding || state.Pending == Exclusion || state.Pending == Handover ||
			state.Pending == Rejoin && state.PeerCheckpoint.Disk != hellos[node.Peer()].State.Disk:
			return Plan{}, fmt.Errorf("node %s must learn the outcome of a swap from the witness", node)
		}
		needsResync = needsResync || !hello.CanReplay || state.Inconsistent || state.Pending == Rejoin || state.Disk != record.Disks[node]
	}
	source := record.Primary
	if !record.Degraded && rankSource(hellos[source.Peer()]) > rankSource(hellos[source]) {
		source = source.Peer()
	}
	if hellos[source].State.Inconsistent {
		return Plan{}, fmt.Errorf("node %s should hold the latest writes, but its disk is old, empty or partly resynced: restore it, or run `twindisk promote --force` on the node to keep", source)
	}
	target := hellos[source.Peer()].State
	isNew := hellos[source].State.PeerCheckpoint.Disk != target.Disk
	return Plan{
		Resync: needsResync, Source: source, TargetIsNew: needsResync && isNew, TargetIsOld: target.IsOld && !isNew,
		AwaitsNewTerm: hellos[NodeA].State.Pending == Lost || hellos[NodeB].State.Pending == Lost,
	}, nil
}

// rankSource orders the nodes by how certain it is that they hold every acknowledged write.
func rankSource(hello Hello) int {
	switch {
	case hello.State.Inconsistent:
		return 0
	case hello.State.Disk != hello.State.Record.Disks[hello.Node]:
		return 1
	case hello.Complete:
		return 5
	case hello.State.Sealed:
		return 4
	case hello.SameBoot:
		return 3
	}
	return 2
}

// HasSession reports whether the session that Connect started may go on.
func (m *Machine) HasSession() bool { return m.session != nil }

// Disconnect ends the session.
func (m *Machine) Disconnect() {
	m.session = nil
	if !m.isListed() {
		m.becomeIncomplete()
	}
}

// AbandonReplay reports that the primary has failed its unfinished writes. Either
// disk may hold them, so mirroring resumes only with a resync.
func (m *Machine) AbandonReplay() {
	m.hasMirrored = false
	if m.session != nil && !m.session.plan.Resync {
		m.session = nil
	}
}

// RecordContact reports a message of the session. For a secondary it grants a lease.
func (m *Machine) RecordContact(now time.Duration) {
	if !m.IsPrimary() {
		m.contactAt, m.leasedAt = now, now
	} else if m.session.isReady {
		m.contactAt = now
	}
}

// RenewLease reports that the secondary has heard the message sent at sentAt, and returns the lease's expiry.
func (m *Machine) RenewLease(sentAt time.Duration) time.Duration {
	m.session.leaseExpiry = sentAt + LeaseDuration*9/10
	return m.session.leaseExpiry
}

// hasLease reports that the secondary cannot have taken over.
func (m *Machine) hasLease(now time.Duration) bool {
	return m.session != nil && (m.session.isReady || m.awaitsNewTerm()) && now < m.session.leaseExpiry
}

// DiscountPause reports that this process did not run for delay, so the peer's silence meanwhile is no evidence.
func (m *Machine) DiscountPause(delay, now time.Duration) {
	m.contactAt = min(m.contactAt+delay, now)
	if delay > minUnobservedPeriod {
		m.startGracePeriod(now)
	}
}

// ReportPeerDown reports that the peer's process has stopped. A secondary still
// waits, so that restarting the primary's daemon restarts no VM.
func (m *Machine) ReportPeerDown(now time.Duration) {
	if m.IsPrimary() && m.hadSession {
		m.ReportPeerFailure(now)
	}
}

// ReportPeerFailure reports that the peer's disk has failed, hangs or is full.
func (m *Machine) ReportPeerFailure(now time.Duration) { m.urgentUntil = now + urgentPeriod }

// BecomeTarget precedes the first write of a resync to this node. The source has synced.
func (m *Machine) BecomeTarget() {
	m.becomeIncomplete()
	m.state.Inconsistent = true
}

// HandOverDifferences reports that the source durably knows what this disk lacks.
func (m *Machine) HandOverDifferences() { m.state.IsOld = false }

// StartMirroring reports that every volume is linked.
func (m *Machine) StartMirroring(now time.Duration) {
	m.session.isReady, m.hadSession, m.state.PeerDiskFailed = true, true, false
	m.liftSeal()
	m.contactAt, m.urgentUntil, m.witness.graceUntil = now, 0, 0
}

// BeginRejoin ends the permission to serve alone, before the last step of a resync.
func (m *Machine) BeginRejoin() { m.session.isJoining = true }

// FinishResync reports that both disks durably hold every acknowledged write.
func (m *Machine) FinishResync() {
	m.session.isSynced, m.hasMirrored, m.catchUpDeadline = true, true, 0
	m.state.Inconsistent, m.state.IsOld = false, false
	m.liftSeal()
	m.becomeComplete()
	m.ConfirmRecord(m.session.startedAt) // A primary of release 0.1.0 returns no echo.
}

// LearnPeerCheckpoint records that the connected peer has durably reached checkpoint number.
func (m *Machine) LearnPeerCheckpoint(number uint64) {
	m.state.PeerCheckpoint = Checkpoint{Disk: m.session.peerDisk, Number: number}
}

func (m *Machine) isPeerDiskListed() bool {
	return m.state.Record.Disks[m.config.Self.Peer()] == m.session.peerDisk
}

// IsInSync reports that the nodes are connected, and that either could serve alone after a swap.
func (m *Machine) IsInSync() bool {
	return m.session != nil && m.session.isReady && m.session.isSynced && m.complete && m.isListed() && m.isPeerDiskListed() &&
		!m.state.Record.Degraded && m.state.Pending == NoSwap && !m.state.IsUnconfirmed && !m.precedesRestoration()
}

// BeginHandover gives the primary role to the peer of a drained, in-sync primary.
func (m *Machine) BeginHandover() {
	m.session = nil
	m.setPending(Handover)
}
