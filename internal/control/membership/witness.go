package membership

import (
	"errors"
	"time"

	"twindisk/internal/base/faultpoint"
)

// Checkpoint states that a disk has durably reached a checkpoint number.
type Checkpoint struct {
	Disk   string `json:"disk"`
	Number uint64 `json:"number"`
}

// Supersedes reports that publishing c replaces stored.
func (c Checkpoint) Supersedes(stored Checkpoint) bool {
	return c.Disk != "" && (c.Disk != stored.Disk || c.Number >= stored.Number)
}

// Lease is the latest renewal by the instance that a degraded record lists as the primary.
type Lease struct {
	// RenewedAt is when the holder sent the renewal, on its own clock. It is 0 after a release.
	RenewedAt  time.Duration `json:"renewed_at"`
	Checkpoint Checkpoint    `json:"checkpoint"`
	Position   LogPosition   `json:"position,omitzero"`
}

// Snapshot is one linearizable read of a pair's keys at the witness.
type Snapshot struct {
	// Incarnation is never empty. It changes whenever the witness may have lost state, and never recurs.
	Incarnation string
	Record      Record
	Lease       Lease
	// IsConfirmedByOperator means that an operator has stated that the witness has lost nothing since Record was written.
	IsConfirmedByOperator bool
	// PublishedPosition is the highest argument of Witness.PublishPosition that has taken effect.
	PublishedPosition LogPosition
	// Checkpoints holds what was last published for each node.
	Checkpoints [2]Checkpoint
	// ServingReports holds when each node published its latest status, in Unix milliseconds on its own clock.
	// It is 0 if that status is missing, or says that the node does not serve.
	ServingReports [2]int64
}

// HasConfirmedRecord reports that the witness has lost nothing since Record was written.
func (s *Snapshot) HasConfirmedRecord() bool {
	return s.Record.Term > 0 && (s.Record.Incarnation == s.Incarnation || s.IsConfirmedByOperator)
}

// Matches reports that a swap which expects expected takes effect on s.
func (s *Snapshot) Matches(expected *Snapshot) bool {
	return s.Incarnation == expected.Incarnation && s.Record == expected.Record && s.Lease == expected.Lease
}

// The errors of a Witness.Swap that cannot take effect after it has returned.
var (
	// ErrSwapNotSent means that the swap has had no effect.
	ErrSwapNotSent = errors.New("the swap was not sent")
	// ErrSwapRefused means that the witness has answered with an error. Only a later read shows whether the swap has had an effect.
	ErrSwapRefused = errors.New("the witness refused the swap")
)

// Witness is the tiebreaker of one pair. Its methods block for a bounded time,
// and any goroutine may call them.
type Witness interface {
	// Read returns the current snapshot.
	Read() (Snapshot, error)
	// Swap stores record and lease if the current snapshot matches
	// expected, and returns the snapshot after the attempt. After an error the swap may still take effect,
	// unless that is ErrSwapNotSent or ErrSwapRefused.
	Swap(expected Snapshot, record Record, lease Lease) (Snapshot, error)
	// PublishCheckpoints stores the checkpoints of both nodes at once. It skips one that names no disk, or that is
	// below the stored one of its disk. A call that takes effect after it has failed undoes no other.
	PublishCheckpoints(checkpoints [2]Checkpoint) error
	// PublishPosition returns nil once the witness durably holds position or a higher one, and record was confirmed
	// then. It returns ErrRecordChanged if record was not. After any other error the call may still take effect.
	PublishPosition(record Record, position LogPosition) error
}

// minNetworkOutage is longer than a single lost request, so that a lossy path to the witness cannot prevent a takeover.
const minNetworkOutage = 2 * time.Second

// witnessView is what the calls to the witness have shown.
type witnessView struct {
	// Snapshot is the result of the latest successful call.
	Snapshot
	// isCurrent is false until a call has ended since this node's record last changed.
	isBusy, isCurrent, isReachable bool
	// mayRefuseWrites means that the latest write has failed. isProbing means that the running call only tests that, and probeAt is the earliest start of the next such call.
	mayRefuseWrites, isProbing bool
	probeAt                    time.Duration
	// hasAnswered means that a call of this process has succeeded.
	hasAnswered bool
	// calledAt and answeredAt date the latest call, and recoveredAt the end of the latest outage.
	calledAt, answeredAt, recoveredAt time.Duration
	// regainedAt is the end of the latest outage that was longer than minNetworkOutage.
	regainedAt time.Duration
	// termAtCall is the term of this node's record at calledAt.
	termAtCall uint64
	// snapshotCalledAt is the calledAt of Snapshot.
	snapshotCalledAt time.Duration
	// leaseWrite and reportWrites date Lease and ServingReports.
	leaseWrite   writeTime
	reportWrites [2]writeTime
	// failureCount counts the latest consecutive calls that have failed.
	failureCount int
}

// writeTime means that a value was written after writtenAfter, which is 0 for the first one seen, and before seenAt.
type writeTime struct{ writtenAfter, seenAt time.Duration }

func (v *witnessView) update(snapshot Snapshot, err error, now time.Duration) {
	if err == nil && v.isCurrent && !v.isReachable {
		if v.recoveredAt = now; now > v.snapshotCalledAt+minNetworkOutage {
			v.regainedAt = now
		}
	}
	v.isBusy, v.isCurrent, v.isReachable, v.answeredAt = false, true, err == nil, now
	if err != nil {
		v.failureCount++
		return
	}
	v.failureCount = 0
	dateWrite := func(write *writeTime, hasChanged bool) {
		if snapshot.Incarnation != v.Incarnation {
			*write = writeTime{seenAt: now}
		} else if hasChanged {
			*write = writeTime{writtenAfter: v.snapshotCalledAt, seenAt: now}
		}
	}
	dateWrite(&v.leaseWrite, snapshot.Lease != v.Lease)
	for node, report := range snapshot.ServingReports {
		dateWrite(&v.reportWrites[node], report != v.ServingReports[node])
	}
	v.Snapshot, v.snapshotCalledAt, v.hasAnswered = snapshot, v.calledAt, true
}

// isRecordConfirmed reports that the witness has lost nothing since its record was written.
func (v *witnessView) isRecordConfirmed() bool {
	return v.HasConfirmedRecord() || v.Record.Term > 0 && faultpoint.IsActive("trust-restored-witness")
}

// ObserveWitness reports the result of ReadWitness or SwapRecord.
func (m *Machine) ObserveWitness(snapshot Snapshot, err error, now time.Duration) {
	m.witness.update(snapshot, err, now)
	m.observeSwapResult(err, now)
	if err != nil {
		return
	}
	if ownTerm := m.state.Record.Term; max(snapshot.Record.Term, m.witness.termAtCall) < ownTerm {
		m.witness.isCurrent = false // The peer has brought a record that may have been written after this read.
	}
	m.adoptConfirmedRival(now)
	m.Adopt(snapshot.Record, now)
	m.detectRollback(snapshot.Checkpoints[m.config.Self])
	if !faultpoint.IsActive("ignore-lease-checkpoint") {
		m.detectRollback(snapshot.Lease.Checkpoint)
	}
	if m.state.Pending == Outranking && m.IsConfirmed() {
		m.state.Pending = NoSwap // It expected another record or incarnation.
	}
	if m.IsConfirmed() {
		m.state.ConfirmedTerm, m.state.ForgottenTerm, m.volatile.HasSeenConfirmedRecord = m.state.Record.Term, 0, true
	}
	if !m.state.Record.promotes(m.config.Self) {
		m.isConfirmedCopy = m.state.IsOnlyCopied && m.isListed() && (m.IsConfirmed() || faultpoint.IsActive("copy-needs-no-confirmation"))
	}
	m.observeLease(now)
}

// GetCheckpoints returns the checkpoints that both disks are known to have stored.
func (m *Machine) GetCheckpoints() (checkpoints [2]Checkpoint) {
	self := m.config.Self
	checkpoints[self], checkpoints[self.Peer()] = Checkpoint{Disk: m.stored.Disk, Number: m.stored.Checkpoint}, m.stored.PeerCheckpoint
	return checkpoints
}

// detectPeerRollback ends a session that awaits a new term if the witness knows a later checkpoint
// of the secondary, which may not reach the witness itself. The next hello passes that on.
func (m *Machine) detectPeerRollback() {
	if !m.IsPrimary() || !m.awaitsNewTerm() || faultpoint.IsActive("ignore-published-peer-checkpoint") {
		return
	}
	if known, peer := m.witness.Checkpoints[m.config.Self.Peer()], &m.session.peerHello.State; known.Disk == peer.Disk && known.Number > peer.Checkpoint {
		m.state.PeerCheckpoint, m.session = known, nil
	}
}

// IsWitnessReachable reports whether the latest call to the witness succeeded.
func (m *Machine) IsWitnessReachable() bool { return m.witness.isReachable }

// IsConfirmed reports that the witness holds this node's record, written in its current
// incarnation. Only such a record permits an exclusion, a rejoin, a handover or a lease.
func (m *Machine) IsConfirmed() bool {
	return m.witness.Record == m.state.Record && m.witness.isRecordConfirmed()
}

// isUnconfirmed is the opposite of IsConfirmed once the witness has answered.
func (m *Machine) isUnconfirmed() bool { return m.witness.Incarnation != "" && !m.IsConfirmed() }

func (m *Machine) isWitnessRecordForeign() bool {
	own, seen := &m.state.Record, &m.witness.Record
	return own.Term > 0 && seen.Term > 0 && seen.PairID != own.PairID
}
