package membership

import (
	"time"

	"twindisk/internal/base/faultpoint"
)

// This file records when a node has served and was forcibly promoted, and decides from two such histories which node may continue.

// unknownTime precedes every other time of a History. It dates a promotion that an earlier release has stored, or that a clock error hides.
const unknownTime time.Duration = 1

// History holds times since the Unix epoch on one node's wall clock, or 0 for an event that has not occurred.
// Only their differences count, so the clocks of the two nodes need not agree.
type History struct {
	// FirstPromotedAt and PromotedAt date the first and the latest `promote --force` on which the node's record rests.
	FirstPromotedAt time.Duration `json:"first_promoted_at,omitzero"`
	PromotedAt      time.Duration `json:"promoted_at,omitzero"`
	// ServingSince and ServedAt bound the latest period of service. A gap of RenewalTimeout, the shortest watch of `promote --force`, ends a period.
	ServingSince time.Duration `json:"serving_since,omitzero"`
	ServedAt     time.Duration `json:"served_at,omitzero"`
	// PreviousServedAt is the end of the period before that.
	PreviousServedAt time.Duration `json:"previous_served_at,omitzero"`
	// ResumedAt is the end of the latest restart or pause under an unwritten promotion, however short.
	ResumedAt time.Duration `json:"resumed_at,omitzero"`
	// IsStopped means that the latest period has ended, whatever the times say: the node has rebooted since, or has a promotion and does not serve.
	IsStopped bool `json:"is_stopped,omitzero"`
	// SentAt dates a History in a Hello or a Lease. It is 0 in the State.
	SentAt time.Duration `json:"sent_at,omitzero"`
}

// convertClock returns h on another clock, which showed sentAt when h was sent.
func (h History) convertClock(sentAt time.Duration) History {
	offset := sentAt - h.SentAt
	for _, field := range []*time.Duration{&h.FirstPromotedAt, &h.PromotedAt, &h.ServingSince, &h.ServedAt, &h.PreviousServedAt, &h.ResumedAt} {
		if *field > unknownTime {
			*field = max(*field+offset, unknownTime)
		}
	}
	h.SentAt = sentAt
	return h
}

func (h History) hasPromotion() bool { return h.PromotedAt != 0 }

// hasServedThrough reports that the latest period of h contains all promotions of other.
func (h History) hasServedThrough(other History) bool {
	return other.hasPromotion() && h.ServingSince < other.FirstPromotedAt && other.PromotedAt < h.ServedAt
}

// prevailsOver reports that the node with h may continue, and the one with other must yield. Both use one clock.
// It holds for at most one of two nodes, unless neither has a promotion. The times never let a stopped node resume, since a wall clock may jump.
func (h History) prevailsOver(other History) bool {
	if h.IsStopped && (h.hasPromotion() || other.hasPromotion()) {
		return false
	}
	if !h.hasPromotion() {
		// The operator's word that this node was down was wrong, and this node has served ever since.
		return !other.hasPromotion() || h.hasServedThrough(other) && h.SentAt < h.ServedAt+RenewalTimeout
	}
	for _, promotedAt := range []time.Duration{h.FirstPromotedAt, h.PromotedAt} {
		hasOtherReturned := other.PreviousServedAt < promotedAt && promotedAt < other.ServingSince && !faultpoint.IsActive("returning-peer-prevails")
		// If the other node has served while this one was down, the operator may have accepted that.
		hasKeptServing := h.ServingSince <= promotedAt && h.ResumedAt < other.ServingSince && other.ServedAt < h.ServedAt+RenewalTimeout
		if other.PromotedAt < promotedAt && (other.ServedAt < promotedAt || hasOtherReturned && hasKeptServing) {
			return true
		}
	}
	return false
}

// loadHistory continues the History of the previous process.
func (m *Machine) loadHistory(hasRebooted bool, now time.Duration) {
	history, wallTime := m.state.History, m.getWallTime(now)
	if m.hasUnwrittenPromotion() && !history.hasPromotion() {
		history.FirstPromotedAt, history.PromotedAt = unknownTime, unknownTime
	}
	// Only the run directory and the monotonic clock prove that an outage was short.
	heldAt := m.volatile.PromotionHeldAt
	isRestart := heldAt != 0 && now-m.config.LoadDuration < heldAt+RenewalTimeout
	m.promotion.hasLapsed = (!isRestart || m.state.HasPromotionLapsed) && !faultpoint.IsActive("promotion-outlasts-outage")
	// An earlier release has stored no times, or the clock was set back. So the node may have served alone at any earlier time.
	if isUndated := history.ServedAt == 0 && m.IsPrimary() && m.state.Record.Degraded; isUndated || history.ServedAt >= wallTime+RenewalTimeout {
		history.FirstPromotedAt, history.PromotedAt = min(history.FirstPromotedAt, unknownTime), min(history.PromotedAt, unknownTime)
		history.PreviousServedAt, history.ServingSince, history.ServedAt = wallTime-RenewalTimeout, wallTime-RenewalTimeout, wallTime-RenewalTimeout
		m.state.History = history
	}
	history.IsStopped = history.IsStopped || hasRebooted
	m.history = history
}

// markHistoryDated keeps loadHistory from taking the state for that of an earlier release, if the node fails before it has stored its first time of service.
func (m *Machine) markHistoryDated() {
	m.history.ServedAt, m.state.History.ServedAt = max(m.history.ServedAt, unknownTime), max(m.state.History.ServedAt, unknownTime)
}

// isInService reports that this node serves, or only holds requests under a promotion that stands.
func (m *Machine) isInService(now time.Duration) bool {
	return m.hasStandingPromotion() || m.mustAwaitReplacedLease(now) || m.isServing()
}

// recordService extends the History if this node is in service.
// A node that serves alone stores it at each renewal. One without a lease does so at the same interval.
func (m *Machine) recordService(now time.Duration) {
	if !m.isInService(now) {
		return
	}
	history, wallTime := &m.history, m.getWallTime(now)
	if history.IsStopped || wallTime >= history.ServedAt+RenewalTimeout {
		history.PreviousServedAt, history.ServingSince, history.IsStopped = history.ServedAt, wallTime, false
	}
	history.ServedAt = max(history.ServedAt, wallTime)
	if m.hasUnwrittenPromotion() && wallTime >= m.state.History.ServedAt+renewalInterval {
		m.state.History = m.history
	}
}

// recordPromotion adds a `promote --force` to the History.
func (m *Machine) recordPromotion(isRepetition bool, now time.Duration) {
	m.recordService(now)
	if m.history.PromotedAt = m.getWallTime(now); !isRepetition {
		m.history.FirstPromotedAt = m.history.PromotedAt
	}
	m.state.History = m.history
}

// forgetPromotion removes this node's promotions from the History, once they have lost or the peer has rejoined.
func (m *Machine) forgetPromotion() {
	if m.history.hasPromotion() {
		m.history.FirstPromotedAt, m.history.PromotedAt = 0, 0
		m.state.History = m.history
	}
}

// exportHistory returns the History for a Hello or a Lease.
func (m *Machine) exportHistory(now time.Duration) History {
	history := m.history
	history.SentAt, history.IsStopped = m.getWallTime(now), history.IsStopped || history.hasPromotion() && !m.isInService(now)
	return history
}

func (m *Machine) getWallTime(now time.Duration) time.Duration { return m.config.BootTime + now }
