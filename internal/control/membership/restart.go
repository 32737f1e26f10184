package membership

import (
	"slices"
	"time"

	"twindisk/internal/base/faultpoint"
)

// This file postpones timeouts while the primary's daemon restarts. That never permits anything: it only delays an exclusion.

// maxRestartProcessCount is how many of the primary's processes may postpone one takeover: the one that
// stops, and two attempts to start. So a daemon that crashes at each start cannot prevent the takeover.
const maxRestartProcessCount = 3

// minMirroringDuration is how long a primary must mirror before the secondary forgets its failed attempts.
const minMirroringDuration = time.Second

// RecordLinkOpen reports that the primary has opened every connection of the session's link to this node.
func (m *Machine) RecordLinkOpen(now time.Duration) {
	if m.session != nil {
		m.session.linkedAt = now
	}
}

func (m *Machine) isLinked() bool {
	return m.session != nil && m.session.isReady && m.session.linkedAt != 0
}

// ConfirmMirroring reports that the primary has mirrored for minMirroringDuration, or has stopped cleanly. Without a link it has no effect.
func (m *Machine) ConfirmMirroring() {
	if m.isLinked() {
		m.peer.catchUpDeadline, m.peer.restartProcessIDs = 0, nil
	}
}

// RecordPeerProgress reports that the peer's process with processID has finished a step of its start or stop. It grants no lease.
func (m *Machine) RecordPeerProgress(processID uint64, now time.Duration) {
	peer := &m.peer
	if m.IsPrimary() || faultpoint.IsActive("restart-counts-as-death") {
		return // Excluding a secondary restarts no VM.
	}
	if !slices.Contains(peer.restartProcessIDs, processID) {
		if len(peer.restartProcessIDs) == maxRestartProcessCount {
			return
		}
		peer.restartProcessIDs = append(peer.restartProcessIDs, processID)
	}
	peer.contactAt = now
	m.postponeCatchUpDeadline(now)
}

func (m *Machine) postponeCatchUpDeadline(now time.Duration) {
	if m.peer.catchUpDeadline != 0 {
		m.peer.catchUpDeadline = now + m.getCatchUpTimeout()
	}
}

// RecordOwnProgress reports a step of this node's own start, for whose duration it must not exclude its peer.
func (m *Machine) RecordOwnProgress(now time.Duration) {
	if m.session != nil && !m.awaitsNewTerm() {
		m.session.startedAt = now
	}
}
