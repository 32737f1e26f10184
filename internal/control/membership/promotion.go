package membership

import (
	"errors"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
)

// This file orders a forced promotion against the other node's record. A forced term says nothing about when the promotion
// was made, so History.prevailsOver decides. The node that prevails raises its term above the other's. If neither does, both stop.

// contestedAdvice replaces the advice to discard a diverged node's writes if that node has served alone or was forcibly promoted.
const contestedAdvice = "after a forced promotion, each node may hold writes that the other lacks, and only you can choose: compare them with `twindisk verify report`; " +
	"on the node to keep, unless it serves, run `twindisk promote --force` with its peer stopped; then run `twindisk rejoin --discard-local-writes` on the other"

var errContested = errors.New(contestedAdvice)

// pauseThreshold is the shortest gap between two steps that interrupts an unwritten promotion. A peer needs longer to exclude a silent node.
const pauseThreshold = PeerLeaseDuration

// promotionView is what one process knows about unwritten promotions.
type promotionView struct {
	// watchedSince is the time of this node's promotion, or else of StartTimeouts. It is 0 before both.
	watchedSince time.Duration
	// hasLapsed means that this node was down for so long that the peer may have been promoted since. Only the peer's hello or lease can refute that.
	hasLapsed bool
	// interruptedAt is the end of this node's latest restart or pause. The promotion, and evidence that the peer has not served, reset it to 0.
	interruptedAt time.Duration
	// isEffective means that this node may serve under its unwritten promotion, and write it to the witness.
	isEffective bool
	// mayReplaceLease means that this node prevails over the holder of a valid lease.
	mayReplaceLease bool
	// replacedLeaseExpiry is when a valid lease that this node's record has replaced is over, or 0.
	replacedLeaseExpiry time.Duration
	// rivalTerm is the highest term of a peer whose promotion this node must outrank, or 0.
	rivalTerm uint64
}

// isUnwrittenPromotionOf reports that the record is a forced promotion of node that no witness is known to hold.
func (s *State) isUnwrittenPromotionOf(node block.NodeID) bool {
	return s.Record.isUnwrittenForcedPromotion() && s.Record.Primary == node
}

func (m *Machine) hasUnwrittenPromotion() bool {
	return m.state.isUnwrittenPromotionOf(m.config.Self) && !m.state.IsContested
}

func (m *Machine) hasStandingPromotion() bool {
	return m.hasUnwrittenPromotion() && !m.promotion.hasLapsed && m.state.Defect == NoDefect
}

// ExtendPromotion reports that the process still runs. Next implies it, but is not called during a stop.
func (m *Machine) ExtendPromotion(now time.Duration) {
	if m.hasStandingPromotion() {
		m.volatile.PromotionHeldAt = now
	}
}

// getPromotionHeldAt returns the latest time at which this process is known to have run under its unwritten promotion.
func (m *Machine) getPromotionHeldAt() time.Duration {
	return max(m.volatile.PromotionHeldAt, m.promotion.watchedSince)
}

// DetectPause interrupts a standing promotion if the process has not run for pauseThreshold, and lets it lapse after RenewalTimeout:
// to an operator, a paused node looks like one that is down. Next implies it.
func (m *Machine) DetectPause(now time.Duration) {
	pauseDuration := now - m.getPromotionHeldAt()
	if m.hasStandingPromotion() && m.promotion.watchedSince != 0 && pauseDuration >= pauseThreshold && !faultpoint.IsActive("promotion-outlasts-outage") {
		if m.interruptPromotion(now); pauseDuration >= RenewalTimeout {
			m.lapsePromotion()
		}
	}
	m.ExtendPromotion(now)
}

// interruptPromotion records that this node has not run for some time before now.
func (m *Machine) interruptPromotion(now time.Duration) {
	if m.hasUnwrittenPromotion() && !faultpoint.IsActive("promotion-outlasts-outage") {
		m.promotion.interruptedAt, m.promotion.isEffective, m.history.ResumedAt = now, false, m.getWallTime(now)
	}
}

// lapsePromotion suspends the promotion until the peer's hello or lease decides, or the operator repeats it.
func (m *Machine) lapsePromotion() {
	m.promotion.hasLapsed, m.state.HasPromotionLapsed, m.promotion.isEffective, m.session = true, true, false, nil
}

// ReportStalledStart reports that the start of this process has made no progress for RenewalTimeout, which counts as an outage.
func (m *Machine) ReportStalledStart() {
	if m.hasStandingPromotion() {
		m.lapsePromotion()
	}
}

// checkRivalLease lets an interrupted promotion lapse if the witness lists the peer alone, with a lease that this node
// had not seen before the interruption. The peer may have acknowledged writes in its absence, however short that was.
func (m *Machine) checkRivalLease() {
	seen := m.witness.Lease.Checkpoint
	switch {
	case m.promotion.hasLapsed || !m.mustKeepPromotion(&m.witness.Record):
	case m.promotion.interruptedAt == 0:
		m.state.OverriddenLease = seen
	case seen.Disk == "" || seen != m.state.OverriddenLease:
		m.lapsePromotion()
	}
}

// mayHaveMissedTakeover reports that the promotion was interrupted, and that no later read has shown a confirmed record.
// An unreachable witness, or one that may have lost state, does not rule out that the peer has served meanwhile.
func (m *Machine) mayHaveMissedTakeover() bool {
	view, interruptedAt := &m.witness, m.promotion.interruptedAt
	return interruptedAt != 0 && (view.snapshotCalledAt < interruptedAt || !view.isRecordConfirmed())
}

// resumePromotion follows evidence that the peer has no later promotion, and that it has not served beside this node's.
func (m *Machine) resumePromotion() {
	if m.promotion.interruptedAt = 0; m.promotion.hasLapsed {
		m.promotion.hasLapsed, m.state.HasPromotionLapsed = false, false
		m.ExtendPromotion(m.steppedAt)
	}
}

// mayServeAlone reports that the sender's record lets it acknowledge writes that its peer lacks.
func (h *Hello) mayServeAlone() bool {
	return h.State.Record.Primary == h.Node && (h.State.Record.Degraded || h.IsServing)
}

// conflictsWith reports that the sender has a promotion that the terms of the two records do not order.
func (h *Hello) conflictsWith(other *Hello) bool {
	own, rival := &h.State.Record, &other.State.Record
	if !h.State.isUnwrittenPromotionOf(h.Node) {
		return own.ForcedTerm != rival.ForcedTerm && h.History.hasPromotion() && other.History.hasPromotion()
	}
	// The peer may know of a later promotion of the sender, whose State is then a backup.
	isKnown := rival.ForcedTerm >= own.ForcedTerm && rival.ForcedTerm%2 == own.ForcedTerm%2
	hasYielded := !h.History.hasPromotion()
	return !isKnown && (other.mayServeAlone() || hasYielded && rival.Primary == other.Node)
}

// orderPromotions returns nil if the terms of the hellos decide between their records. Both nodes derive the same result.
func (m *Machine) orderPromotions(sent, peer *Hello) error {
	own, other := &sent.State.Record, &peer.State.Record
	hasConflict := (sent.conflictsWith(peer) || peer.conflictsWith(sent)) && !faultpoint.IsActive("order-promotions-by-term")
	ownHistory, peerHistory := sent.History, peer.History.convertClock(sent.History.SentAt)
	switch {
	case *own != m.state.Record && hasConflict:
		return ErrRetry
	case *own != m.state.Record:
		return nil
	case !hasConflict && peer.State.Defect == Diverged && peerHistory.hasServedThrough(ownHistory):
		m.stopContested() // The peer has adopted a promotion beside which it had served.
	case !hasConflict:
		if other.Term <= own.Term {
			m.resumePromotion()
		}
		return nil
	case !sent.State.IsContested && ownHistory.prevailsOver(peerHistory):
		if m.resumePromotion(); other.Term < own.Term {
			return nil
		}
		m.outrankTerm(peer.State.getHighestTerm())
	case !peer.State.IsContested && peerHistory.prevailsOver(ownHistory):
		if other.Term > own.Term {
			return nil
		}
		m.stopContested()
		m.forgetPromotion()
	default:
		m.stopContested()
	}
	return errContested
}

// mustKeepPromotion reports that record, which the witness shows, lists the peer alone, and that no History has decided against this node.
func (m *Machine) mustKeepPromotion(record *Record) bool {
	own := &m.state.Record
	isRival := record.Primary != m.config.Self && record.Degraded && record.PairID == own.PairID && record.ForcedTerm != own.ForcedTerm
	return isRival && m.state.isUnwrittenPromotionOf(m.config.Self) && m.history.hasPromotion() && !faultpoint.IsActive("order-promotions-by-term")
}

// stopContested stops this node until the operator chooses. It keeps its record until it learns of a higher one.
func (m *Machine) stopContested() {
	m.markDefect(Diverged)
	m.session, m.state.IsContested, m.state.History = nil, true, m.history
}

// outrankTerm puts this node's record above rivalTerm, so that the peer adopts it. A record that the witness holds needs a swap for that.
func (m *Machine) outrankTerm(rivalTerm uint64) {
	if !m.hasUnwrittenPromotion() {
		m.promotion.rivalTerm = max(m.promotion.rivalTerm, rivalTerm)
	} else if own := &m.state.Record; own.Term <= rivalTerm {
		own.Term = m.computeForcedTerm(rivalTerm)
		own.ForcedTerm = own.Term
	}
}

// mustOutrankPeer reports that the peer holds a promotion that has yielded, and is not below this node's record.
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

// watchPromotion decides whether an unwritten promotion is effective. A new process first looks for the peer, and asks the witness.
func (m *Machine) watchPromotion(now time.Duration) {
	promotion, view := &m.promotion, &m.witness
	if promotion.mayReplaceLease = false; !m.hasUnwrittenPromotion() || promotion.watchedSince == 0 {
		return
	}
	if view.Record == m.state.Record && m.volatile.HasHeldLease {
		m.resumePromotion() // The witness holds this promotion, whose record of format 1 has no incarnation.
	}
	m.checkRivalLease()
	switch isLeaseValid := m.mayOtherHoldConfirmedLease(); {
	case isLeaseValid && view.leaseWrite.writtenAfter > promotion.watchedSince:
		promotion.isEffective = false
		m.orderLeaseHolder()
	case promotion.hasLapsed || m.mayHaveMissedTakeover():
	case !isLeaseValid && now > promotion.watchedSince+startupTimeout && (view.hasAnswered || view.failureCount >= outageFailureCount):
		promotion.isEffective = true
	}
	if !m.mustDelayPromotion() && m.mustKeepPromotion(&view.Record) {
		m.outrankTerm(view.Record.Term)
	}
}

// orderLeaseHolder compares the History in a lease that another instance has renewed since watchedSince with this node's.
func (m *Machine) orderLeaseHolder() {
	view := &m.witness
	if view.leaseWrite.seenAt > view.leaseWrite.writtenAfter+WitnessLeaseDuration {
		return // The reads do not date the renewal.
	}
	own, holder := m.exportHistory(m.steppedAt), view.Lease.History.convertClock(m.getWallTime(view.leaseWrite.seenAt))
	isPeer := view.Record.Primary != m.config.Self && view.Lease.History.SentAt != 0
	switch {
	case isPeer && own.prevailsOver(holder):
		m.promotion.mayReplaceLease = true
		m.resumePromotion()
	case view.previousLeaseWrite.writtenAfter <= m.promotion.watchedSince: // One renewal may be the late swap of a dead process.
	case !isPeer || holder.prevailsOver(own):
		m.stopContested()
		m.forgetPromotion()
	default:
		m.stopContested() // The next hello stops the peer too.
	}
}

// observeReplacedLease starts the wait for the lease that this node's promotion has replaced. Any process that finds the mark waits in full.
func (m *Machine) observeReplacedLease(now time.Duration) {
	view := &m.witness
	if view.Lease.HasReplacedLease && view.Record == m.state.Record && view.Record.Degraded && m.IsPrimary() && m.promotion.replacedLeaseExpiry == 0 {
		m.promotion.replacedLeaseExpiry = now + WitnessLeaseDuration
	}
}

// mustAwaitReplacedLease reports that the lease which this node's promotion has replaced may still let its holder serve.
func (m *Machine) mustAwaitReplacedLease(now time.Duration) bool {
	return now < m.promotion.replacedLeaseExpiry && m.IsPrimary() && m.state.Record.Degraded && m.state.Defect == NoDefect
}

// mayOtherHoldConfirmedLease is mayOtherHoldLease for a lease that its holder can renew without a new record.
func (m *Machine) mayOtherHoldConfirmedLease() bool {
	return m.witness.isRecordConfirmed() && m.mayOtherHoldLease() && !faultpoint.IsActive("promotion-ignores-lease")
}

// mustDelayPromotion reports that this node may not write its unwritten promotion to the witness yet.
func (m *Machine) mustDelayPromotion() bool {
	mayWrite := m.promotion.mayReplaceLease || m.promotion.isEffective && !m.mayOtherHoldConfirmedLease()
	return m.state.isUnwrittenPromotionOf(m.config.Self) && (!mayWrite || m.state.IsContested)
}

// isServing reports whether the current state let this node serve at the latest call of Next.
func (m *Machine) isServing() bool { return m.derivePermission(&m.state, m.steppedAt).Serve }
