package membership

import "twindisk/internal/base/faultpoint"

// LastPeer is what a node remembers of its sessions since it booted.
//
// An instance can confirm its record through a session and then serve alone, without this node learning of that.
// A pair that is in sync does not ask the witness, so another instance must not mirror under a record from before that session.
type LastPeer struct {
	// Instance is the peer in the latest session, or 0.
	Instance Instance `json:"instance"`
	// RequiredTerm is above every term that either node had seen or proposed when Instance replaced another one.
	RequiredTerm uint64 `json:"required_term"`
}

// deriveLastPeer returns the LastPeer of the sender of own, once it has a session with the sender of peer.
func deriveLastPeer(own, peer *Hello) LastPeer {
	last := own.LastPeer
	if last.Instance != 0 && last.Instance != peer.Instance && !faultpoint.IsActive("ignore-last-peer") {
		last.RequiredTerm = max(last.RequiredTerm, own.State.getHighestTerm()+1, peer.State.getHighestTerm()+1)
	}
	last.Instance = peer.Instance
	return last
}

// predatesSession reports a record that would let the connected nodes serve without the witness,
// but may have been proposed before the latest session of either with another instance.
func (m *Machine) predatesSession() bool {
	return m.session != nil && m.isListed() && m.isPeerListed() && m.state.Record.Term < m.session.requiredTerm
}
