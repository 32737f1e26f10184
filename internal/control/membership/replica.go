package membership

import (
	"errors"
	"slices"

	"twindisk/internal/base/faultpoint"
)

// This file holds the transitions between the states of this node's replica.

// defectsBySeverity orders the values of State.Defect. A defect never replaces a more severe one.
var defectsBySeverity = []ReplicaState{NoDefect, Inconsistent, Outdated, Diverged}

// GetReplicaState returns the state of this node's replica.
func (m *Machine) GetReplicaState() ReplicaState {
	switch {
	case m.state.Defect != NoDefect:
		return m.state.Defect
	case m.hasDiskError:
		return Failed
	case m.volatile.IsUpToDate && !m.requiresResync:
		return UpToDate
	}
	return Outdated
}

func (m *Machine) isUpToDate() bool { return m.GetReplicaState() == UpToDate && !m.volatile.IsStopped }

func (m *Machine) becomeUpToDate() { m.volatile.IsUpToDate, m.hasDiskError = true, false }

// RevokeUpToDate reports that the replica may lack acknowledged writes, as after a reboot. It then
// needs its peer, unless the record lists it alone.
func (m *Machine) RevokeUpToDate() {
	m.volatile.IsUpToDate, m.exclusion = false, notExcluding
}

func (m *Machine) markDefect(defect ReplicaState) {
	m.RevokeUpToDate()
	m.volatile.HasHeldLease, m.state.IsOnlyCopied = false, false
	if slices.Index(defectsBySeverity, defect) > slices.Index(defectsBySeverity, m.state.Defect) {
		m.state.Defect = defect
	}
}

// FailWrite reports that a full disk has refused a write. Like a crash, that loses no acknowledged one.
func (m *Machine) FailWrite() {
	m.session, m.exclusion = nil, notExcluding
	m.hasDiskError = true
}

// HasDiskError reports that FailWrite or FailDisk has been called since the replica was last up to date.
func (m *Machine) HasDiskError() bool { return m.hasDiskError }

// FailDisk reports a disk error, after which the replica may lack acknowledged writes.
func (m *Machine) FailDisk() {
	m.FailWrite()
	m.RevokeUpToDate()
}

// MarkOutdated reports that the disk lacks data which it once held durably. Only a resync or an operator ends that.
func (m *Machine) MarkOutdated() {
	m.markDefect(Outdated)
	m.session, m.isConfirmedCopy = nil, false
}

// IsConfirmedCopy reports, during a forced promotion, that the store is a file-by-file copy, and that the witness has
// confirmed its record and exposed no later state. Its log is then as trustworthy as that of a node that has lost power.
func (m *Machine) IsConfirmedCopy() bool { return m.isConfirmedCopy && m.state.IsRolledBack }

// markRolledBack marks the disk as outdated because any of its metadata may be older than its images.
func (m *Machine) markRolledBack() {
	m.MarkOutdated()
	m.state.IsRolledBack = true
}

// SetOutdatedAfterRestart reports whether the next process will lack data that this one holds.
func (m *Machine) SetOutdatedAfterRestart(isOutdated bool) {
	m.state.IsOutdatedAfterRestart = isOutdated
}

// detectRollback marks the disk as outdated if known is a later checkpoint of it.
func (m *Machine) detectRollback(known Checkpoint) {
	if known.Disk == m.state.Disk && known.Number > m.state.Checkpoint {
		m.markStateLost()
		m.state.Checkpoint = known.Number
	}
}

// markStateLost marks the disk as outdated because this node has had a later State, of unknown content.
func (m *Machine) markStateLost() {
	m.markRolledBack()
	m.state.ForgottenTerm = unknownTerm
}

// ReportUnmirroredWrites reports that a volume's log shows writes which this node has acknowledged alone since the last resync.
func (m *Machine) ReportUnmirroredWrites() { m.hasUnmirroredWrites = true }

// ReportLogRollback reports that a volume's log was opened below a position that the peer knows it to have synced. The State may be as old.
func (m *Machine) ReportLogRollback() {
	switch {
	case m.IsPromoted():
	case m.state.Record.Degraded && m.IsPrimary():
		m.markRolledBack() // The writes that it serves alone would raise the position before a merge compares it.
	default:
		m.ReportPossibleRestore()
	}
}

// ReportPossibleRestore reports that this boot may have started on a backup. The evidence that would rule that out may also be lost.
func (m *Machine) ReportPossibleRestore() {
	if !m.volatile.HasSeenConfirmedRecord {
		m.state.ForgottenTerm = unknownTerm
	}
}

// mayHaveForgottenSwap reports that only a confirmed record can rule out that this node has excluded its peer.
func (m *Machine) mayHaveForgottenSwap() bool {
	hasRecord := m.IsConfirmed() || m.witness.hasAnswered && faultpoint.IsActive("any-witness-vouches-for-lost-state")
	// A readmission follows the end of a resync, so such a record precedes those writes.
	isRecordOld := m.hasUnmirroredWrites && !m.state.Record.Degraded
	return (m.state.ForgottenTerm > m.state.Record.Term || isRecordOld) && !hasRecord
}

// ReachCheckpoint records that this node's disk durably holds the writes up to checkpoint number.
func (m *Machine) ReachCheckpoint(number uint64) {
	m.state.Checkpoint = max(m.state.Checkpoint, number)
}

// RequireResync reports that an image lacks writes which it once held. The node then needs its peer even if the record lists it alone.
func (m *Machine) RequireResync() {
	m.RevokeUpToDate()
	m.requiresResync = true
}

// BecomeTarget precedes the first write of a resync to a node that is no authority. If
// its disk was rolled back, each volume durably awaits a full comparison by now.
func (m *Machine) BecomeTarget() {
	m.state.ForgottenTerm, m.state.IsRolledBack, m.state.IsOnlyCopied = 0, false, false
	if m.state.Defect != Diverged && !faultpoint.IsActive("skip-inconsistent-mark") {
		m.RevokeUpToDate()
		if m.state.Defect != NoDefect || !m.isBeingReadmitted() {
			m.state.Defect = Inconsistent
		}
	}
}

// isBeingReadmitted reports that the primary's pending rejoin names this instance. The primary has acknowledged
// no write alone since the last resync, so this disk lacks none, and the witness may already list it.
func (m *Machine) isBeingReadmitted() bool {
	return m.session != nil && m.session.peerHello.State.Pending == Rejoin && m.session.peerHello.State.ProposedPeer == m.volatile.Instance
}

// DiscardLocalWrites lets a diverged node become a resync target.
func (m *Machine) DiscardLocalWrites() error {
	// A node that learns of the promotion only after the command would still need it.
	hasLearned := m.state.Defect == Diverged || m.session != nil || m.state.Record.IsForced
	if !hasLearned || m.IsPromoted() && m.session == nil {
		return errors.New("this node has not learned that its peer is the primary: " +
			"let the peer serve and reach this node, then repeat the command")
	}
	if m.state.Defect == Diverged {
		m.state.Defect = Outdated
	}
	return nil
}
