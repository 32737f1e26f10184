package membership

import (
	"cmp"
	"errors"
	"time"

	"twindisk/internal/faultpoint"
)

// This file orders a forced promotion that no witness has held against the other node's record. Its term says nothing
// about when it was made, so the node that serves prevails, and raises its term above the other's. The other one withdraws.
// But a node that has returned after the promotion took effect does not prevail. inheritServingTime tells a return from a restart.

// contestedAdvice replaces the advice to discard a diverged node's writes if that node was forcibly promoted itself.
const contestedAdvice = "after a forced promotion, each node may hold writes that the other lacks, and only you can choose: compare them with `twindisk verify report`; " +
	"on the node to keep, unless it serves, run `twindisk promote --force` with its peer stopped; then run `twindisk rejoin --discard-local-writes` on the other"

var errContested = errors.New(contestedAdvice)

// promotionView is what one process knows about unwritten promotions.
type promotionView struct {
	// watchedSince is the time of this node's promotion, or else of StartTimeouts. It is 0 before both.
	watchedSince time.Duration
	// isEffective means that this node may serve under its unwritten promotion, and write it to the witness.
	isEffective bool
	// effectiveAt is when that first held in this process, or when it last outranked a promotion at the witness. It is 0 before that.
	effectiveAt time.Duration
	// peerLeaseExpiry ends the latest lease that this node has seen another instance renew since watchedSince, or is 0.
	peerLeaseExpiry time.Duration
	// rivalTerm is the highest term of a peer whose promotion this node must outrank, or 0.
	rivalTerm uint64
}

// isUnwrittenPromotionOf reports that the record is a forced promotion of node that no witness is known to hold.
func (s *State) isUnwrittenPromotionOf(node Node) bool {
	return s.Record.isUnwrittenForcedPromotion() && s.Record.Primary == node
}

func (m *Machine) hasUnwrittenPromotion() bool {
	return m.state.isUnwrittenPromotionOf(m.config.Self) && !m.state.IsContested
}

func (h *Hello) hasUnwrittenPromotion() bool {
	return h.State.isUnwrittenPromotionOf(h.Node) && !h.State.IsContested
}

func (h *Hello) hasWithdrawnPromotion() bool {
	return h.State.isUnwrittenPromotionOf(h.Node) && h.State.IsContested
}

// hasPromotion includes one that the witness has held.
func (h *Hello) hasPromotion() bool {
	return h.hasUnwrittenPromotion() || h.State.Record.IsForced && h.State.Record.Primary == h.Node && !h.State.IsContested
}

// overridesPromotion reports that the sender knew of the promotion in other when it was promoted itself.
func (h *Hello) overridesPromotion(other *Hello) bool {
	return h.hasPromotion() && h.State.PeerForcedTerm >= other.State.Record.ForcedTerm
}

// precedesServer reports that the sender's unwritten promotion took effect before the process of other first served,
// and that other has no promotion that may be the later one.
func (h *Hello) precedesServer(other *Hello) bool {
	hasRival := other.hasUnwrittenPromotion() || other.hasPromotion() && (!h.overridesPromotion(other) || other.overridesPromotion(h))
	return h.PromotionAge > other.ServingAge && !hasRival && !faultpoint.IsActive("returning-peer-prevails")
}

// mustWithdraw reports that the sender's promotion ends, because other serves, or because neither serves and nothing orders their promotions.
// Of two unwritten promotions that both serve, the higher term prevails.
func (h *Hello) mustWithdraw(other *Hello) bool {
	if other.IsServing {
		return h.hasUnwrittenPromotion() && (!h.IsServing || !other.hasUnwrittenPromotion()) && !h.precedesServer(other)
	}
	hasRival := h.hasPromotion() && other.hasUnwrittenPromotion() ||
		// The other node may have withdrawn after an exchange of hellos that the sender has missed.
		h.hasUnwrittenPromotion() && (other.hasPromotion() || other.State.IsContested && other.State.Record.Primary == other.Node)
	return !h.IsServing && hasRival && !h.overridesPromotion(other) && !other.overridesPromotion(h)
}

// orderPromotions returns nil if the terms of the hellos decide between their records. Both nodes derive the same result.
func (m *Machine) orderPromotions(sent, peer *Hello) error {
	own, other := &sent.State.Record, &peer.State.Record
	if own.ForcedTerm == other.ForcedTerm || !sent.State.isUnwrittenPromotionOf(sent.Node) && !peer.State.isUnwrittenPromotionOf(peer.Node) ||
		faultpoint.IsActive("order-promotions-by-term") {
		return nil
	}
	if *own != m.state.Record {
		return ErrRetry
	}
	isServingAgainstPeer := sent.hasUnwrittenPromotion() && sent.IsServing && !peer.IsServing && other.Primary == peer.Node && !peer.overridesPromotion(sent)
	switch {
	case sent.mustWithdraw(peer):
		m.withdrawPromotion(other)
	case sent.hasWithdrawnPromotion() && other.Term <= own.Term:
	case other.Term < own.Term:
		if sent.IsServing {
			m.notePeerPromotion(other)
		}
		return nil
	case peer.mustWithdraw(sent) || peer.hasWithdrawnPromotion() || isServingAgainstPeer:
		m.outrankRecord(other, peer.State.getHighestTerm())
	default:
		return nil
	}
	return errContested
}

// orderWitnessRecord precedes the adoption of a record that the witness shows.
func (m *Machine) orderWitnessRecord(record *Record) {
	own := &m.state.Record
	isUnknownPromotion := record.IsForced && record.ForcedTerm > m.state.PeerForcedTerm
	isRival := record.Primary != m.config.Self && record.PairID == own.PairID && record.ForcedTerm != own.ForcedTerm && (record.Term > own.Term || isUnknownPromotion)
	switch {
	case !m.hasUnwrittenPromotion() || !isRival || faultpoint.IsActive("order-promotions-by-term"):
	case m.isServing() && record.ForcedTerm > m.state.PeerForcedTerm:
		m.outrankRecord(record, record.Term) // watchPromotion withdraws it if the peer turns out to serve too.
		m.promotion.effectiveAt = m.witness.answeredAt
	default:
		m.withdrawPromotion(record) // This node does not serve, or a promotion that it had overridden has reached the witness since.
	}
}

// withdrawPromotion stops this node for good, in favor of rival. It keeps its record until it learns of a higher one.
func (m *Machine) withdrawPromotion(rival *Record) {
	m.markDefect(Diverged)
	m.session, m.state.IsContested = nil, true
	m.notePeerPromotion(rival)
}

func (m *Machine) notePeerPromotion(record *Record) {
	if record.Primary != m.config.Self {
		m.state.PeerForcedTerm = max(m.state.PeerForcedTerm, record.ForcedTerm)
	}
}

// outrankRecord puts this node's record above highestTerm, which covers rival, so that the peer adopts it.
// A record that the witness holds needs a swap for that.
func (m *Machine) outrankRecord(rival *Record, highestTerm uint64) {
	if !m.hasUnwrittenPromotion() {
		m.promotion.rivalTerm = max(m.promotion.rivalTerm, highestTerm)
		return
	}
	m.notePeerPromotion(rival)
	if own := &m.state.Record; own.Term <= highestTerm {
		own.Term = m.computeForcedTerm(highestTerm)
		own.ForcedTerm = own.Term
	}
}

// mustOutrankPeer reports that the peer holds a withdrawn promotion that is not below this node's record.
func (m *Machine) mustOutrankPeer() bool {
	return m.promotion.rivalTerm != 0 && m.state.Record.Term <= m.promotion.rivalTerm
}

// computeForcedTerm returns a term far above rivalTerm and all that this node knows. Node a forces even terms
// and node b odd ones, so two forced promotions are never taken for one.
func (m *Machine) computeForcedTerm(rivalTerm uint64) uint64 {
	term := (max(m.state.getHighestTerm(), rivalTerm) + forcedTermStep) &^ 1
	if !faultpoint.IsActive("forced-terms-collide") {
		term |= uint64(m.config.Self)
	}
	return term
}

// watchPromotion suspends an unwritten promotion after one renewal of another instance's lease, which may be the late swap
// of a dead process, and withdraws it after a second one, unless it may precede the holder. A new process first looks for the peer, and asks the witness.
func (m *Machine) watchPromotion(now time.Duration) {
	promotion, view := &m.promotion, &m.witness
	if !m.hasUnwrittenPromotion() || promotion.watchedSince == 0 {
		return
	}
	isLeaseValid := m.mayOtherHoldConfirmedLease()
	switch {
	case isLeaseValid && view.previousLeaseWrite.writtenAfter > promotion.watchedSince && !m.precedesLeaseHolder(view.leaseWrite.seenAt):
		m.withdrawPromotion(&view.Record)
	case isLeaseValid && view.leaseWrite.writtenAfter > promotion.watchedSince:
		promotion.isEffective, promotion.peerLeaseExpiry = false, view.leaseWrite.seenAt+WitnessLeaseDuration
	case !isLeaseValid && now > promotion.watchedSince+startupTimeout && (view.hasAnswered || view.failureCount >= outageFailureCount):
		promotion.isEffective, promotion.effectiveAt = true, cmp.Or(promotion.effectiveAt, now)
	}
}

// precedesLeaseHolder reports that this node's promotion took effect before the process that renews the peer's lease first served,
// if the latest renewal was at renewedAt on this node's clock. While the bounds of that time give different results, the node only holds requests.
func (m *Machine) precedesLeaseHolder(renewedAt time.Duration) bool {
	view, effectiveAt := &m.witness, m.promotion.effectiveAt
	servingAge := view.Lease.RenewedAt - view.Lease.FirstServedAt
	return effectiveAt != 0 && view.Record.Primary != m.config.Self && renewedAt-servingAge > effectiveAt &&
		!faultpoint.IsActive("returning-peer-prevails")
}

// mustAwaitReplacedLease reports that the lease which this node's promotion has replaced may still let its holder serve.
// If an earlier process has written the record, and never served under it, that lease may date from just before this one's start.
func (m *Machine) mustAwaitReplacedLease(now time.Duration) bool {
	expiry := m.promotion.peerLeaseExpiry
	if m.state.Record.IsForced && !m.volatile.HasHeldLease && m.witness.Lease.RenewedAt < m.startedAt {
		expiry = m.startedAt + WitnessLeaseDuration
	}
	return m.HoldsWitnessLease() && now < expiry
}

// inheritServingTime takes firstServedAt from the lease of this instance's previous process if the gap
// is below RenewalTimeout. `promote --force` watches for longer, so this node was not down throughout any such watch.
func (m *Machine) inheritServingTime() {
	lease := &m.witness.Lease
	renewedAt := cmp.Or(lease.RenewedAt, lease.LastRenewedAt)
	if m.firstServedAt == 0 && renewedAt < m.startedAt && m.startedAt < renewedAt+RenewalTimeout {
		m.firstServedAt = lease.FirstServedAt
	}
}

// measureAge returns the time from since to the latest call of Next, or 0 if since is 0.
func (m *Machine) measureAge(since time.Duration) time.Duration {
	return max(m.steppedAt-cmp.Or(since, m.steppedAt), 0)
}

// mayOtherHoldConfirmedLease is mayOtherHoldLease for a lease that its holder can renew without a new record.
func (m *Machine) mayOtherHoldConfirmedLease() bool {
	return m.witness.isRecordConfirmed() && m.mayOtherHoldLease() && !faultpoint.IsActive("promotion-ignores-lease")
}

// mustDelayPromotion reports that this node may not write its unwritten promotion to the witness yet.
func (m *Machine) mustDelayPromotion() bool {
	mayWrite := m.promotion.isEffective
	if m.mayOtherHoldConfirmedLease() {
		mayWrite = m.precedesLeaseHolder(m.witness.leaseWrite.writtenAfter)
	}
	return m.state.isUnwrittenPromotionOf(m.config.Self) && (!mayWrite || m.state.IsContested)
}

// isServing reports whether the current state let this node serve at the latest call of Next.
func (m *Machine) isServing() bool { return m.derivePermission(&m.state, m.steppedAt).Serve }
