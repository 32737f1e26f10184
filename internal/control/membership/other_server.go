package membership

import (
	"fmt"
	"time"

	"twindisk/internal/base/faultpoint"
)

// This file collects the signs that another node serves. They refuse a forced promotion, and keep a status from advising one.
// The lease is the quickest. Statuses and handshakes also show a node that needs no lease, or has another protocol version.

const (
	// ReportInterval is how often a node of any release publishes its status at the witness.
	ReportInterval = 5 * time.Second
	// reportTimeout is the time within which other nodes see the next status of a node that reaches the witness.
	reportTimeout = ReportInterval + 3*time.Second
	// outageFailureCount consecutive failures show an outage. After one, the witness may only be slow, and the next call has a longer timeout.
	outageFailureCount = 2
)

// SetIncompatiblePeer reports that the peer's daemon runs but cannot connect because of reason. An empty one ends that.
func (m *Machine) SetIncompatiblePeer(reason string) { m.peer.incompatibility = reason }

// ReportServingPeer reports a hello, accepted or not, in which the peer says that it serves.
func (m *Machine) ReportServingPeer(now time.Duration) { m.peer.servedAt = now }

// GetReportDeadline returns the time by which a peer that still serves replaces its latest status,
// or 0 if that status does not say that it serves.
func (m *Machine) GetReportDeadline() time.Duration {
	peer := m.config.Self.Peer()
	if m.witness.ServingReports[peer] == 0 {
		return 0
	}
	return m.witness.reportWrites[peer].seenAt + reportTimeout
}

// DescribeRunningServer returns what shows that another node has served after since, or may serve now.
// It is empty without evidence.
func (m *Machine) DescribeRunningServer(since time.Duration) string {
	view, peer := &m.witness, m.config.Self.Peer()
	switch {
	case m.peer.incompatibility != "":
		return m.peer.incompatibility
	case m.isLeaseHeldByOther() && view.leaseWrite.writtenAfter > since && view.Record.Primary != peer:
		return fmt.Sprintf("another copy of node %s serves alone and reports to the witness", view.Record.Primary)
	case m.isLeaseHeldByOther() && view.leaseWrite.writtenAfter > since:
		return fmt.Sprintf("node %s serves alone and reports to the witness", peer)
	case view.ServingReports[peer] != 0 && view.reportWrites[peer].writtenAfter > since:
		return fmt.Sprintf("node %s serves and reports to the witness", peer)
	case m.peer.servedAt > since:
		return fmt.Sprintf("node %s says that it serves", peer)
	}
	return ""
}

// HasRuledOutOtherServer reports that the calls to the witness after since suffice: a node that serves and reaches
// the witness would have shown in DescribeRunningServer by now. Time without such calls is no evidence.
func (m *Machine) HasRuledOutOtherServer(since, now time.Duration) bool {
	view := &m.witness
	if now < since+RenewalTimeout || faultpoint.IsActive("missing-reads-show-dead-peer") {
		return now >= since+RenewalTimeout
	}
	if m.mustAwaitReplacedLease(now) {
		return false // The witness no longer shows that lease.
	}
	if !view.isReachable {
		// If the witness is down for the peer too, its lease has expired.
		hasLeaseExpired := m.isSoleAuthority() || now > view.firstFailedAt+WitnessLeaseDuration
		return view.failureCount >= outageFailureCount && view.answeredAt > since && hasLeaseExpired
	}
	// Publishing a status takes up to two round trips.
	roundTripTime := view.answeredAt - view.snapshotCalledAt
	return view.snapshotCalledAt >= max(since+RenewalTimeout, m.GetReportDeadline()+2*roundTripTime) && !m.mayOtherHoldLease()
}

// mayOtherHoldLease reports that the witness shows another instance's lease, and that no read has found it unchanged for its whole duration.
func (m *Machine) mayOtherHoldLease() bool {
	view := &m.witness
	return view.Record.Degraded && !view.Record.grantsLease(m.volatile.Instance) && view.Lease.RenewedAt != 0 &&
		view.snapshotCalledAt <= view.leaseWrite.seenAt+WitnessLeaseDuration
}

func (m *Machine) isLeaseHeldByOther() bool {
	view := &m.witness
	return view.isRecordConfirmed() && view.Record.Degraded && !view.Record.grantsLease(m.volatile.Instance) &&
		view.Lease.RenewedAt != 0
}

// mayOtherServe reports that another node has shown signs of serving, and that its next one is not overdue.
func (m *Machine) mayOtherServe(now time.Duration) bool {
	view, peer := &m.witness, m.config.Self.Peer()
	isRenewing := m.isLeaseHeldByOther() && now < view.leaseWrite.seenAt+RenewalTimeout
	// A status counts only for a sole node without a lease, because it outlasts a dead node's lease and the takeover.
	isReporting := now < m.GetReportDeadline() && view.Record.Degraded && view.Record.Primary == peer && view.Lease.RenewedAt == 0
	return m.peer.incompatibility != "" || view.isReachable && (isRenewing || isReporting)
}

func (m *Machine) describeOtherServer(now time.Duration) string {
	evidence := m.DescribeRunningServer(0)
	switch {
	case m.session != nil || evidence == "" || !m.mayOtherServe(now):
		return ""
	case m.peer.incompatibility != "" && m.IsPrimary():
		return evidence
	case m.peer.incompatibility != "":
		return evidence + ", and do not promote this node"
	case m.witness.Record.Primary == m.config.Self:
		return evidence + ": stop this one"
	}
	return evidence + ": do not promote this node"
}
