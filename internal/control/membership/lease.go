package membership

import (
	"math"
	"time"

	"twindisk/internal/base/faultpoint"
)

// The lease durations are part of the protocol, since both sides must agree on them.
const (
	// PeerLeaseDuration is how long a secondary refrains from taking over after it has heard the primary.
	PeerLeaseDuration = time.Second
	// WitnessLeaseDuration is how long another instance waits for a renewal before it acquires the witness lease.
	WitnessLeaseDuration = 10 * time.Second

	renewalInterval = time.Second
	// RenewalTimeout is the time within which other nodes see a renewal by a holder that reaches the witness.
	RenewalTimeout = 4 * renewalInterval
)

// computeExpiry returns until when the holder relies on a lease. The margin allows for clock drift.
func computeExpiry(sentAt, duration time.Duration) time.Duration { return sentAt + duration*9/10 }

// GetLeaseExpiry returns the time until which no other node can serve. A read, or a
// write that requires a sync before its acknowledgement, may complete only before it.
func (m *Machine) GetLeaseExpiry(now time.Duration) time.Duration {
	switch {
	case m.GetPermission(now).IsStandalone:
		return m.getWitnessLeaseExpiry()
	case m.session != nil && m.session.isReady:
		return min(m.session.leaseExpiry, m.getMirroringDeadline())
	}
	return 0
}

// getMirroringDeadline returns until when a connected peer suffices for serving. While the record is
// degraded, a copy of this node needs only the witness lease to serve, so the peer cannot prevent that.
// A rejoin ends the risk as soon as it takes effect, which is why the stored record does not count.
func (m *Machine) getMirroringDeadline() time.Duration {
	if m.state.Record.Degraded && !faultpoint.IsActive("mirror-without-witness-lease") {
		return m.getWitnessLeaseExpiry()
	}
	return math.MaxInt64
}

// RenewPeerLease reports that the secondary has heard the message sent at sentAt.
func (m *Machine) RenewPeerLease(sentAt time.Duration) {
	m.session.leaseExpiry = computeExpiry(sentAt, PeerLeaseDuration)
}

// hasPeerLease reports that the secondary cannot have taken over.
func (m *Machine) hasPeerLease(now time.Duration) bool {
	return m.session != nil && (m.session.isReady || m.awaitsNewTerm()) &&
		now < m.session.leaseExpiry
}

// HasPeerLeaseExpired reports that the latest lease that this node has granted, in whichever role, is over.
// A new process assumes one from its start, unless it continues to serve alone or has no record.
func (m *Machine) HasPeerLeaseExpired(now time.Duration) bool {
	return now > m.peer.leasedAt+PeerLeaseDuration || m.volatile.HasHeldLease || m.state.Record.Term == 0 ||
		faultpoint.IsActive("skip-peer-lease-wait")
}

func (m *Machine) getWitnessLeaseExpiry() time.Duration {
	if faultpoint.IsActive("serve-without-witness-lease") {
		return math.MaxInt64
	}
	return m.witnessLeaseExpiry
}

// HoldsWitnessLease reports that the witness's lease, whether or not it has expired, is this instance's.
func (m *Machine) HoldsWitnessLease() bool {
	return m.IsConfirmed() && m.state.Record.grantsLease(m.volatile.Instance) && m.state.Defect == NoDefect
}

func (m *Machine) observeLease(now time.Duration) {
	if !m.HoldsWitnessLease() || !m.HasPeerLeaseExpired(now) {
		return
	}
	m.becomeUpToDate() // The sole replica has synced every write before acknowledging it.
	m.volatile.HasHeldLease, m.witnessLeaseExpiry = true, 0
	// An earlier process may have sent a release that has yet to take effect.
	if renewedAt := m.witness.Lease.RenewedAt; renewedAt >= m.startedAt {
		m.witnessLeaseExpiry = computeExpiry(renewedAt, WitnessLeaseDuration)
	}
}

// isSoleAuthority reports that no other node can have changed the record: this
// instance has served alone, and has not begun to readmit its peer.
func (m *Machine) isSoleAuthority() bool {
	return m.volatile.HasHeldLease && m.state.Pending == NoSwap
}

// mayConfirmAlone reports that this node can confirm its record without the peer. Once its lease has lapsed, a copy
// of this node may have acquired it, and a witness that was restored to before that looks like one that has only restarted.
func (m *Machine) mayConfirmAlone(now time.Duration) bool {
	return m.isSoleAuthority() && (!m.mayHaveLostLease(now) || faultpoint.IsActive("confirm-alone-after-lease-expiry"))
}

// mayHaveLostLease reports that the witness may have lost the record under which another instance holds the lease. That takes
// a lapse of this node's own lease, or a reboot or swap that the pair's record does not show. A record of no incarnation predates the lease.
func (m *Machine) mayHaveLostLease(now time.Duration) bool {
	own := &m.state.Record
	return m.isUnconfirmed() && own.Incarnation != "" && (m.awaitsNewTerm() || own.Degraded && now >= m.witnessLeaseExpiry)
}

// mustAwaitLeaseExpiry reports that another instance may still serve under the witness lease.
// A witness that may have lost state may also have lost that instance's renewals.
func (m *Machine) mustAwaitLeaseExpiry(now time.Duration) bool {
	own, view := &m.state.Record, &m.witness
	isHeldByOther := own.Degraded && !m.isInstanceListed() && !m.volatile.HasHeldLease || m.mayHaveLostLease(now) ||
		view.isRecordConfirmed() && view.Record.Degraded && !view.Record.grantsLease(m.volatile.Instance)
	isReleased := view.Lease.RenewedAt == 0 && m.IsConfirmed()
	return isHeldByOther && !isReleased && now <= view.leaseWrite.seenAt+WitnessLeaseDuration
}

// needsRenewal also holds during a rejoin, whose swap may wait for a slow store of the superblock.
func (m *Machine) needsRenewal(now time.Duration) bool {
	mayRenew := m.state.Pending == NoSwap || m.state.Pending == Rejoin
	return m.HoldsWitnessLease() && m.volatile.HasHeldLease && mayRenew && (m.witnessLeaseExpiry == 0 || now >= m.witness.Lease.RenewedAt+renewalInterval)
}

// renewal is the next renewal of the witness lease, which waits until checkpoint is stored, but not beyond deadline.
type renewal struct {
	checkpoint uint64
	deadline   time.Duration
}

// renewLease returns the renewal once a new checkpoint number is stored. Publishing that exposes every earlier copy of the disk.
func (m *Machine) renewLease(now time.Duration) Action {
	if m.renewal.checkpoint == 0 && !faultpoint.IsActive("renewal-keeps-checkpoint") {
		m.state.Checkpoint++
		m.renewal = renewal{checkpoint: m.state.Checkpoint, deadline: now + renewalInterval}
	}
	if m.stored.Checkpoint < m.renewal.checkpoint && now < m.renewal.deadline {
		return Action{}
	}
	m.renewal = renewal{}
	return Action{Kind: SwapRecord, Expected: m.witness.Snapshot, Next: m.witness.Record, Lease: m.newLease(now)}
}

func (m *Machine) newLease(renewedAt time.Duration) Lease {
	return Lease{
		RenewedAt: renewedAt, Checkpoint: Checkpoint{Disk: m.stored.Disk, Number: m.stored.Checkpoint},
	}
}

// ReleaseLease returns the swap, if any, with which a stopped node publishes its last
// checkpoint, and spares its next boot the wait for the lease. current is a recent read.
func (m *Machine) ReleaseLease(current Snapshot) Action {
	release := m.newLease(0)
	if !m.volatile.IsStopped || !m.HoldsWitnessLease() || current.Record != m.state.Record || current.Lease == release || faultpoint.IsActive("skip-lease-release") {
		return Action{}
	}
	return Action{Kind: SwapRecord, Expected: current, Next: current.Record, Lease: release}
}
