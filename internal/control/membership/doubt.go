package membership

import (
	"errors"
	"time"

	"twindisk/internal/base/faultpoint"
)

// This file holds the two cases in which connected nodes confirm their record only after an operator's command.

const (
	copiesDoubt = "both nodes have rebooted on other hardware or at other addresses, so they may be copies of a running pair: " +
		"stop them if they are, or else run `twindisk confirm-pair` on the primary"
	lostRecordDoubt = "the witness has lost the record of this degraded pair, and with it the evidence of a restore or a copy of the primary: " +
		"if the primary's disk holds the latest writes, run `twindisk confirm-pair` there"
)

// ErrNoDoubt refuses ConfirmPair.
var ErrNoDoubt = errors.New("this node is no primary that waits for a confirmation beside its peer: see `twindisk status` on both nodes")

// Host is what tells a node's server from one that runs a block-level copy of its disk.
type Host struct {
	// HardwareID is empty if the server provides none.
	HardwareID string `json:"hardware_id,omitzero"`
	// Address is where the peer dials the node.
	Address string `json:"address"`
}

// hasChangedFrom compares the values that both have.
func (h Host) hasChangedFrom(recorded Host) bool {
	differs := func(first, second string) bool { return first != "" && second != "" && first != second }
	return differs(h.HardwareID, recorded.HardwareID) || differs(h.Address, recorded.Address)
}

func (m *Machine) getHosts(peer *Hello) (hosts [2]Host) {
	hosts[m.config.Self] = Host{HardwareID: m.config.HardwareID, Address: peer.PeerAddress}
	hosts[peer.Node] = Host{HardwareID: peer.HardwareID, Address: m.config.PeerAddress}
	return hosts
}

// HasOutdatedHosts reports that the primary has yet to record where the nodes of an in-sync pair run.
func (m *Machine) HasOutdatedHosts() bool {
	return m.IsInSync() && m.state.Record.Hosts != m.getHosts(&m.session.peerHello)
}

// describeDoubt returns why this primary must not confirm its record beside its peer, or an empty string.
func (m *Machine) describeDoubt(now time.Duration) string {
	switch {
	case m.session == nil || !m.IsPrimary() || m.acceptedTerm == m.state.Record.Term:
		return ""
	case m.mayBothBeCopies() && !faultpoint.IsActive("moved-pair-connects"):
		return copiesDoubt
	case m.isDegradedRecordLost() && now >= m.witnessLeaseExpiry && !faultpoint.IsActive("peer-confirms-lost-record"):
		return lostRecordDoubt
	}
	return ""
}

// mayBothBeCopies applies to a pair in sync, which serves without the witness. A degraded one has the lease.
func (m *Machine) mayBothBeCopies() bool {
	record, peer := &m.state.Record, &m.session.peerHello
	hosts := m.getHosts(peer)
	haveRebooted := !m.isInstanceListed() && record.Instances[peer.Node] != peer.Instance
	return !record.Degraded && haveRebooted && hosts[0].hasChangedFrom(record.Hosts[0]) && hosts[1].hasChangedFrom(record.Hosts[1])
}

// isDegradedRecordLost also holds for a record that needsRecordRestored has written back. One of no incarnation never had a lease.
func (m *Machine) isDegradedRecordLost() bool {
	own, view := &m.state.Record, &m.witness
	return own.Degraded && own.Incarnation != "" && view.isCurrent && m.isUnconfirmed() && (view.Record != *own || view.Lease == Lease{})
}

// ConfirmPair ends the doubt about the current record for this process, on an operator's word.
func (m *Machine) ConfirmPair(now time.Duration) error {
	if m.describeDoubt(now) == "" {
		return ErrNoDoubt
	}
	m.acceptedTerm = m.state.Record.Term
	return nil
}
