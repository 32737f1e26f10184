package membership

import (
	"fmt"
	"time"

	"twindisk/internal/base/faultpoint"
)

// This file collects the signs that another node serves. They refuse a forced promotion, and keep a status from
// advising one. Statuses and handshakes also show a pair of copies, and a peer with another protocol version.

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

// describeRunningServer returns what shows that another node has served after since, or may serve now.
// It is empty without evidence.
func (m *Machine) describeRunningServer(since time.Duration) string {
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

// hasRuledOutOtherServer reports that a node which has served after since, and reaches the witness, would have shown
// in describeRunningServer by the latest read. Time without such a read is no evidence.
func (m *Machine) hasRuledOutOtherServer(since time.Duration) bool {
	view := &m.witness
	roundTripTime := view.answeredAt - view.snapshotCalledAt // Publishing a status takes up to two.
	earliestCallAt := max(since+RenewalTimeout, m.GetReportDeadline()+2*roundTripTime)
	if m.mayOtherHoldLease() && !faultpoint.IsActive("promotion-ignores-lease") {
		earliestCallAt = max(earliestCallAt, view.leaseWrite.seenAt+WitnessLeaseDuration)
	}
	return view.snapshotCalledAt > earliestCallAt
}

// mayOtherHoldLease reports that the witness shows another instance's lease, or may have lost one.
func (m *Machine) mayOtherHoldLease() bool {
	return m.isLeaseHeldByOther() || !m.witness.isRecordConfirmed()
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
	evidence := m.describeRunningServer(0)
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
