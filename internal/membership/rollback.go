package membership

import "time"

// This file defends against a witness that was restored from a backup or a snapshot. Its
// record may predate an exclusion, and the excluded node may never have learned of that.
// docs/witness.md states the window that remains.

const (
	// gracePeriod is how long a node starts no swap after it may have missed a restore. It
	// covers a poll, a reconnect and a swap by a sole in-sync peer, which rewrites the record.
	gracePeriod = 3 * time.Second
	// minUnobservedPeriod is the shortest outage or pause that can span an exclusion and a restore.
	minUnobservedPeriod = time.Second
)

// checkReportCounts detects a witness that has lost reports which it once showed.
func (m *Machine) checkReportCounts(snapshot Snapshot, now time.Duration) {
	if !snapshot.ReportCounts.Covers(m.witness.requiredCounts) {
		m.requireConfirmation(now)
		m.expectRestoration()
	}
	// The counts of an emptied witness would let any backup pass that follows it.
	if snapshot.Record == m.state.Record {
		m.witness.requiredCounts = snapshot.ReportCounts
	}
}

// expectRestoration puts RestoredTerm above every swap that this node may have sent.
func (m *Machine) expectRestoration() {
	base := m.state.Record.Term
	if m.witness.mayHaveSwapped {
		base = max(base, m.state.RestoredTerm)
	}
	m.state.RestoredTerm, m.witness.mayHaveSwapped = max(m.state.RestoredTerm, base+restoredTermStep+1), false
}

// precedesRestoration reports that the witness has lost data during the current term. Only a
// higher term outranks what was lost, and makes every backup of this term recognizable as old.
func (m *Machine) precedesRestoration() bool { return m.state.Record.Term < m.state.RestoredTerm }

// checkRestoredRecord handles the adoption of a record that replaced a lost one. The swap
// that wrote it expected no particular record, so it may have landed after later ones.
func (m *Machine) checkRestoredRecord(previous Record, now time.Duration) {
	record := m.state.Record
	// A restoration of the previous record, or a swap that skipped its term, would still outrank this one.
	if m.precedesRestoration() || record.Term == m.state.RestoredTerm && m.witness.mayHaveSwapped {
		m.state.Pending = Lost
	}
	if previous.Term > 0 && record.Term > previous.Term+restoredTermStep {
		m.witness.requiredCounts = ReportCounts{}
		if !record.Degraded {
			m.requireConfirmation(now)
		}
	}
}

// checkPendingSwap handles a pending swap whose outcome the witness cannot tell. An exclusion or
// a handover would keep the nodes from connecting, which they must do to restore the record.
func (m *Machine) checkPendingSwap() {
	isLost := m.witness.record != m.state.Record || m.state.IsUnconfirmed
	if isLost && m.state.Pending != NoSwap {
		m.expectRestoration()
	}
	if isLost && (m.state.Pending == Exclusion || m.state.Pending == Handover) {
		m.state.Pending = Lost
	}
}

func (m *Machine) awaitsNewTerm() bool { return m.session != nil && m.session.plan.AwaitsNewTerm }

// retainReportCounts adds the counts to a state that is about to be stored for another reason.
func (m *Machine) retainReportCounts() { m.state.ReportCounts = m.witness.requiredCounts }

func (m *Machine) requireConfirmation(now time.Duration) {
	m.state.IsUnconfirmed, m.witness.suspectedAt = !m.hasLease(now), now
}

func (m *Machine) startGracePeriod(now time.Duration) {
	m.witness.graceUntil, m.witness.suspectedAt = now+gracePeriod, now
}

// ConfirmRecord reports that the peer was still in the session after it had received the
// message sent at sentAt. So it had made no exclusion by then that the witness could have lost.
func (m *Machine) ConfirmRecord(sentAt time.Duration) {
	if sentAt > m.witness.suspectedAt {
		m.state.IsUnconfirmed, m.witness.graceUntil = false, 0
	}
}

// isSoleAuthority reports that no other node can have changed the record: this one
// has served alone without a restart, and has not begun to readmit its peer.
func (m *Machine) isSoleAuthority() bool {
	return m.IsPrimary() && m.state.Record.Degraded && m.complete && m.state.Pending == NoSwap
}

// isFork reports that record makes the peer primary although it was never readmitted, which only
// a witness that has lost data allows. After a restart this node's disk may be old, and so predate
// a readmission. But the peer's tenure would then have begun after this node's term.
func (m *Machine) isFork(record Record) bool {
	own := &m.state.Record
	return record.Primary != m.config.Self && (m.isSoleAuthority() || m.IsPrimary() && own.Degraded && record.Tenure <= own.Term)
}
