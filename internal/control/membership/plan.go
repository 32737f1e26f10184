package membership

import (
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
)

// Hello is what a node tells its peer on connecting. Both derive the same Plan from the two.
type Hello struct {
	Node     block.NodeID `json:"node"`
	State    State        `json:"state"`
	Instance Instance     `json:"instance"`
	Replica  ReplicaState `json:"replica"`
	LastPeer LastPeer     `json:"last_peer"`
	// IsServing means that the membership let the node serve.
	IsServing bool `json:"is_serving"`
	// PeerAddress and HardwareID are those of the Config.
	PeerAddress string `json:"peer_address"`
	HardwareID  string `json:"hardware_id"`
	// IsExcluding means that the node is about to send an exclusion.
	IsExcluding bool `json:"is_excluding"`
	// IsSwapExpired means that the pending swap can no longer take effect, although it may have done so:
	// the witness has left the incarnation or the record that the swap is conditional on.
	IsSwapExpired bool `json:"is_swap_expired"`
	// MustReadWitness means that the node has lost state, and has not seen a confirmed record since.
	// It may have excluded its peer, and its image may hold the writes that it then acknowledged alone.
	MustReadWitness bool `json:"must_read_witness"`
}

// IsListed reports whether the sender's record has its disk in sync.
func (h *Hello) IsListed() bool { return h.State.Record.lists(h.Node, h.State.Disk) }

// isAuthority reports that the sender is listed, and knows of no write that its disk lacks.
func (h *Hello) isAuthority() bool { return h.IsListed() && h.State.Defect == NoDefect }

// DivergedError refuses a session because Node is Diverged.
type DivergedError struct {
	Node block.NodeID
	// IsComparable means that the other node is listed alone, so a rejoin would copy its volumes.
	IsComparable bool
}

func (e *DivergedError) Error() string {
	return fmt.Sprintf("node %s may hold writes that the primary lacks: run `twindisk rejoin` there to list them, "+
		"and `twindisk rejoin --discard-local-writes` to discard them", e.Node)
}

// Plan is how two connected nodes resume mirroring.
type Plan struct {
	// AwaitsNewTerm means that neither disk may change. The session only lets
	// the primary confirm the record at the witness, which ends it.
	AwaitsNewTerm bool
	// IsAuthority marks the nodes whose checksums and logs say what each block must contain:
	// those that the record lists, unless their disk is known to lack writes.
	IsAuthority [2]bool
}

// GetHello returns this node's hello.
func (m *Machine) GetHello() Hello {
	return Hello{
		Node: m.config.Self, State: m.state, Instance: m.volatile.Instance, Replica: m.GetReplicaState(), LastPeer: m.volatile.LastPeer,
		IsExcluding: m.exclusion != notExcluding, IsSwapExpired: m.state.Pending != NoSwap && m.isUnconfirmed(),
		MustReadWitness: m.mayHaveForgottenSwap(), IsServing: m.derivePermission(&m.state, m.steppedAt).Serve,
		PeerAddress: m.config.PeerAddress, HardwareID: m.config.HardwareID,
	}
}

// checkHellos returns why the nodes, which have the same term, may not connect, or else whether they await a new term.
func checkHellos(hellos [2]Hello) (awaitsNewTerm bool, err error) {
	record := hellos[block.NodeA].State.Record
	if record != hellos[block.NodeB].State.Record {
		return false, fmt.Errorf("the nodes hold different records for term %d: run `twindisk promote --force` on the one to keep", record.Term)
	}
	for _, hello := range hellos {
		state, peer := hello.State, hellos[hello.Node.Peer()]
		// Of the pending swaps, only the rejoin of the connected instance allows mirroring with either outcome.
		hasConflictingSwap := state.Pending != NoSwap && (state.Pending != Rejoin || state.ProposedPeer != peer.Instance)
		switch {
		case state.Defect == Diverged && !faultpoint.IsActive("discard-diverged-writes"):
			return false, &DivergedError{Node: hello.Node, IsComparable: record.Degraded && peer.isAuthority()}
		case hello.IsExcluding || hasConflictingSwap && !hello.IsSwapExpired:
			return false, fmt.Errorf("node %s must learn the outcome of a swap from the witness", hello.Node)
		case hello.MustReadWitness && !peer.State.provesPeerExcluded():
			return false, fmt.Errorf("node %s has new or restored metadata, and must learn from the witness whether it has served alone: "+
				"run `twindisk fleet confirm-witness` if the witness has only restarted, "+
				"or else restore that metadata, or run `twindisk promote --force` on the node to keep", hello.Node)
		case hasConflictingSwap:
			awaitsNewTerm = true // A restored witness could still show the swap's record.
		case hello.IsListed() && hello.Instance != record.Instances[hello.Node]:
			awaitsNewTerm = true // The node has rebooted, or is a copy of the listed instance.
		}
	}
	return awaitsNewTerm, nil
}

// findAuthorities returns Plan.IsAuthority, or an error if no node qualifies.
func findAuthorities(hellos [2]Hello) (isAuthority [2]bool, err error) {
	for node, hello := range hellos {
		isAuthority[node] = hello.isAuthority()
	}
	if isAuthority == [2]bool{} {
		err = fmt.Errorf("node %s should hold the latest writes, but its disk is old, empty or partly resynced: restore it, or run `twindisk promote --force` on the node to keep",
			hellos[block.NodeA].State.Record.Primary)
	}
	return isAuthority, err
}
