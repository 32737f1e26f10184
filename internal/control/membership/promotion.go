package membership

import (
	"errors"
	"fmt"
	"time"

	"twindisk/internal/base/faultpoint"
)

// This file holds the forced promotion, which is one swap at the witness:
//
//  1. After BeginPromotion, the node reads the witness until no other node can hold a lease.
//  2. It swaps in a record that lists it alone. Adopting that record marks its replica as Inconsistent.
//  3. The caller accepts the content of the volumes, and FinishPromotion removes the mark.
//
// Only the mark is stored. So a swap that takes effect late, or a crash before step 3, lets nobody serve.

const (
	// forcedTermStep puts a forced promotion above any term that the peer may have reached at a lost witness.
	forcedTermStep = 1 << 20
	// forcedCheckpointStep puts a forcibly promoted disk above any checkpoint that others remember of it.
	forcedCheckpointStep = 1 << 32
)

var (
	// ErrNoWitness refuses a forced promotion while the witness is unreachable.
	ErrNoWitness = errors.New("a forced promotion needs the witness: restore it or the network to it, " +
		"or start an empty witness if it is lost, and repeat the command")
	// ErrNoRecord refuses the forced promotion of a node that would start a second pair.
	ErrNoRecord = errors.New("this node has no record of the pair, and cannot be promoted without one: " +
		"start the witness or the peer, which supply it; " +
		"if the witness is empty and the peer's disk is lost, first start the peer on an empty disk")
	errPeerConnected = errors.New("the peer is connected, so it is not down: " +
		"use `twindisk switchover`, or wait for the resync")
	errRivalPromotions = errors.New("both nodes were promoted by force, and the witness must show which one prevails: " +
		"if neither serves, run `twindisk promote --force` on the node to keep")
)

// promotion is a running `promote --force`.
type promotion struct {
	startedAt time.Duration
	// term is that of the proposed record, or 0.
	term uint64
	// isSent means that a swap may have been sent.
	isSent bool
}

// BeginPromotion starts a forced promotion. It lasts until EndPromotion.
func (m *Machine) BeginPromotion(now time.Duration) error {
	if m.promotion != nil {
		return errors.New("another `twindisk promote --force` is running")
	}
	m.promotion = &promotion{startedAt: now}
	return nil
}

// EndPromotion follows a successful BeginPromotion, whatever its outcome.
func (m *Machine) EndPromotion() { m.promotion = nil }

// HasSentPromotion reports that the swap of the running promotion may take effect, or has done so.
func (m *Machine) HasSentPromotion() bool { return m.promotion != nil && m.promotion.isSent }

// HasWonPromotion reports that the node has adopted the record of the running promotion.
func (m *Machine) HasWonPromotion() bool {
	return m.HasSentPromotion() && m.IsPromoted() && m.state.Record.Term == m.promotion.term
}

// IsPromoted reports that this node was promoted by force, and that its peer has not finished its rejoin.
func (m *Machine) IsPromoted() bool { return m.state.Record.promotes(m.config.Self) }

// CheckPromotion returns why the running promotion is refused, or nil if it may go on.
func (m *Machine) CheckPromotion(now time.Duration) error {
	view, startedAt := &m.witness, m.promotion.startedAt
	switch evidence := m.describeRunningServer(startedAt); {
	case m.session != nil:
		return errPeerConnected
	case evidence != "" && !faultpoint.IsActive("promote-beside-lease-holder"):
		return fmt.Errorf("the other node is not down, so let the nodes connect, or stop it first: %s", evidence)
	case now < startedAt+RenewalTimeout: // The peer or the witness may be starting.
		return nil
	case m.state.Record.Term == 0:
		return ErrNoRecord
	case view.failureCount >= outageFailureCount && view.answeredAt > startedAt:
		return ErrNoWitness
	case m.isWitnessRecordForeign():
		return errors.New(m.describeWitness(now))
	}
	return nil
}

// mayProposePromotion reports that the latest read of the witness rules out that another node serves.
func (m *Machine) mayProposePromotion(now time.Duration) bool {
	return m.promotion != nil && !m.HasWonPromotion() &&
		m.CheckPromotion(now) == nil && m.hasRuledOutOtherServer(m.promotion.startedAt)
}

// proposePromotion returns the swap once its term is stored. It compares the lease too, so it fails after a renewal.
func (m *Machine) proposePromotion(now time.Duration) Action {
	self, state, view := m.config.Self, &m.state, &m.witness
	if m.promotion.term <= max(state.Record.Term, view.Record.Term) || m.promotion.term != state.ProposedTerm {
		m.promotion.term = max(state.getHighestTerm(), view.Record.Term) + forcedTermStep
		state.ProposedTerm, m.proposal.incarnation = m.promotion.term, ""
		m.recordProposer()
	}
	if m.stored.ProposedTerm != state.ProposedTerm || !m.HasPeerLeaseExpired(now) {
		return Action{}
	}
	next, term := state.Record, m.promotion.term
	next.Term, next.PromotionTerm, next.ForcedTerm, next.Incarnation = term, term, term, view.Incarnation
	next.Primary, next.Degraded, next.IsForced = self, true, true
	next.Disks[self], next.Instances[self] = state.Disk, m.volatile.Instance
	m.promotion.isSent = true
	return Action{Kind: SwapRecord, Expected: view.Snapshot, Next: next, Lease: m.newLease(term, now)}
}

// FinishPromotion reports that the catalog and the volumes are authorities as they are.
func (m *Machine) FinishPromotion() error {
	if !m.HasWonPromotion() {
		return errors.New("the record has changed since the witness stored the promotion")
	}
	state := &m.state
	state.Defect, state.IsRolledBack, state.PeerCheckpoint, state.ForgottenTerm = NoDefect, false, Checkpoint{}, 0
	if !faultpoint.IsActive("forced-disk-stays-outdated") {
		state.Checkpoint += forcedCheckpointStep
	}
	m.requiresResync, m.witness.isCurrent = false, false // The next read of the witness shows the lease.
	return nil
}

// isRivalPromotion reports that both this node's record and record are promotions, of different nodes.
// Their terms have no order if the witness has lost its state between them.
func (m *Machine) isRivalPromotion(record Record) bool {
	return m.IsPromoted() && record.promotes(m.config.Self.Peer()) && !faultpoint.IsActive("order-promotions-by-term")
}

// adoptConfirmedRival ends this node's promotion if the witness confirms the peer as the primary, in whatever term.
func (m *Machine) adoptConfirmedRival(now time.Duration) {
	view := &m.witness
	isRival := m.IsPromoted() && view.Record.Primary != m.config.Self && !m.isWitnessRecordForeign()
	if isRival && view.isRecordConfirmed() && view.termAtCall == m.state.Record.Term {
		m.state.ProposedTerm = m.state.getHighestTerm()
		m.replaceRecord(view.Record, now)
	}
}

// mayBeEarlierPromotion reports that the promotion in hello may precede the one from which this node's record descends,
// whatever their terms. Only the witness can tell, and the peer would serve if that had confirmed it.
func (m *Machine) mayBeEarlierPromotion(hello *Hello) bool {
	own, other := &m.state.Record, &hello.State.Record
	isLater := other.Term > own.Term && other.ForcedTerm != own.ForcedTerm
	return own.ForcedTerm != 0 && isLater && other.promotes(hello.Node) && !hello.IsServing &&
		!faultpoint.IsActive("adopt-earlier-promotion")
}

// checkRivalPromotion refuses the connection of two promoted nodes. If both serve, they use two witnesses, and stop.
func (m *Machine) checkRivalPromotion(sent, peer *Hello) error {
	if !m.isRivalPromotion(peer.State.Record) && !m.mayBeEarlierPromotion(peer) {
		return nil
	}
	if sent.IsServing && peer.IsServing {
		m.markDefect(Diverged)
	}
	return errRivalPromotions
}
