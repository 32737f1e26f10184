package membership

import (
	"errors"
	"time"

	"twindisk/internal/base/faultpoint"
)

// This file ends a pending exclusion or handover that has had no effect, and can have none. It would keep
// the node from serving and from connecting to its peer until the witness accepts a write.

// refusalRetryDelay is the time in which the peer can connect before the next exclusion, after the witness has refused one.
const refusalRetryDelay = 2 * time.Second

// RefusalTimeout covers a refused swap and the read that follows it, with the slowest supported witness.
const RefusalTimeout = 2*RenewalTimeout + refusalRetryDelay

// mustDelayExclusion reports that the witness has refused the previous exclusion, and that the peer may yet connect.
// A peer with a swap of its own gets RefusalTimeout to withdraw that, or the nodes' retries could alternate without end.
func (m *Machine) mustDelayExclusion(now time.Duration) bool {
	retryAt := m.proposal.exclusionRetryAt
	isPeerSwapping := retryAt != 0 && m.peer.swapSeenAt != 0 && !faultpoint.IsActive("exclusion-ignores-peer-swap")
	return now < retryAt || isPeerSwapping && now < min(retryAt, m.peer.swapSeenAt)+RefusalTimeout
}

// SetWitnessRefusing reports whether the latest publication has failed although the witness answers reads.
func (m *Machine) SetWitnessRefusing(isRefusing bool) { m.witness.mayRefuseWrites = isRefusing }

// probeWitness returns a swap that changes nothing. It precedes an exclusion while the witness may be full,
// because a process that crashes before it has seen the refusal leaves the exclusion pending.
func (m *Machine) probeWitness(now time.Duration) Action {
	view := &m.witness
	if now < view.probeAt {
		return Action{}
	}
	view.isProbing, view.probeAt = true, now+refusalRetryDelay
	return Action{Kind: SwapRecord, Expected: view.Snapshot, Next: view.Record, Lease: view.Lease}
}

// MayWithdrawSentSwap reports that the next replies of the witness may withdraw the pending swap. A later process could not do that.
func (m *Machine) MayWithdrawSentSwap() bool {
	isWithdrawable := m.state.Pending == Exclusion || m.state.Pending == Handover
	return isWithdrawable && (m.proposal.isFirstAttempt || m.proposal.isRefused && m.witness.failureCount < outageFailureCount) &&
		!faultpoint.IsActive("stop-before-swap-result")
}

// WithdrawUnsentSwap ends a pending exclusion or handover, unless it may have been sent. It reports whether it did.
func (m *Machine) WithdrawUnsentSwap() bool {
	isUnsent := (m.state.Pending == Exclusion || m.state.Pending == Handover) && !m.proposal.isSent
	if isUnsent {
		m.state.Pending = NoSwap
	}
	return isUnsent
}

// observeSwapResult follows each call to the witness, whose result is err.
func (m *Machine) observeSwapResult(err error, now time.Duration) {
	proposal := &m.proposal
	isFirstAttempt := proposal.isFirstAttempt
	proposal.isFirstAttempt = false
	if view := &m.witness; view.isProbing || errors.Is(err, ErrSwapRefused) {
		view.isProbing, view.mayRefuseWrites = false, err != nil
	}
	switch {
	case faultpoint.IsActive("unsent-swap-stays-pending"):
		return
	case isFirstAttempt && errors.Is(err, ErrSwapNotSent):
		proposal.isSent = false
	case isFirstAttempt && errors.Is(err, ErrSwapRefused):
		proposal.isRefused = true
	case err == nil && proposal.isRefused && m.IsConfirmed():
		// The witness has lost nothing, and still holds the record that the swap expected.
		proposal.isSent, proposal.isRefused = false, false
		if m.WithdrawUnsentSwap() {
			m.proposal.exclusionRetryAt = now + refusalRetryDelay
		}
	}
	if m.witness.failureCount >= outageFailureCount {
		m.WithdrawUnsentSwap()
	}
}
