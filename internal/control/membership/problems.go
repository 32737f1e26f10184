package membership

import (
	"fmt"
	"time"
)

// PeerNotConnected is the problem that a known cause replaces.
const PeerNotConnected = "the peer is not connected: start it, or repair the link"

// ListProblems names what prevents a failover now, or this node from serving, and the way out.
func (m *Machine) ListProblems(now time.Duration) (problems []string) {
	for _, problem := range []string{
		m.describeOtherServer(now), m.describeDoubt(now), m.describeWitness(now), m.describeSession(), m.describeReplica(now),
	} {
		if problem != "" {
			problems = append(problems, problem)
		}
	}
	if m.state.Pending != NoSwap {
		problems = append(problems, fmt.Sprintf("the outcome of a swap (%s) is unknown until the witness holds a higher term", m.state.Pending))
	}
	if len(problems) == 0 && !m.IsInSync() {
		problems = append(problems, "the witness has not yet recorded both nodes as in sync")
	}
	return problems
}

func (m *Machine) describeWitness(now time.Duration) string {
	switch {
	case !m.witness.isReachable:
		return "the witness is unreachable: restore it or the network to it"
	case m.isWitnessRecordForeign():
		return "the witness's record belongs to another pair of this name: check the pair name, or empty this node's data directory if it is foreign"
	case m.IsConfirmed() || !m.witness.isCurrent || m.state.Record.Term == 0:
		return ""
	case m.session != nil || m.mayConfirmAlone(now):
		return "the witness has restarted or lost data, and the primary has yet to confirm the record"
	case m.mayOtherServe(now):
		return "the witness has restarted or lost data, and the record is confirmed once the nodes connect"
	}
	return "the witness has restarted or lost data, so its record may be old: connect the peer, which confirms it, " +
		"or run `twindisk fleet confirm-witness` if the witness has only restarted, or else `twindisk promote --force`"
}

func (m *Machine) describeSession() string {
	switch {
	case m.session == nil && m.peer.incompatibility != "":
		return "" // describeOtherServer names the cause.
	case m.session == nil:
		return PeerNotConnected
	case m.awaitsNewTerm():
		return "a node or the witness has restarted: replication waits until the primary has confirmed the record at the witness"
	case !m.session.isSynced:
		return "a resync is running: wait for it"
	}
	return ""
}

func (m *Machine) describeReplica(now time.Duration) string {
	advice := ": start the peer, or run `twindisk promote --force` to accept the loss"
	if m.mayOtherServe(now) {
		advice = ""
	}
	switch defect := m.state.Defect; {
	case defect == Diverged && m.IsPromoted():
		return "this node's forced promotion is unfinished or contested: run `twindisk promote --force` on the node to keep"
	case defect == Diverged:
		return "this node may hold writes that the primary lacks: `twindisk rejoin` lists them, " +
			"and `twindisk rejoin --discard-local-writes` discards them"
	case defect == Inconsistent && m.IsPromoted():
		return "this node's forced promotion is unfinished: repeat `twindisk promote --force`"
	case defect == NoDefect && m.IsPrimary() && m.witness.isReachable && m.mustAwaitLeaseExpiry(now):
		return fmt.Sprintf("this node or the witness has restarted, so this node waits until the witness lease has not been renewed for %v", WitnessLeaseDuration)
	case defect == NoDefect && m.IsPrimary() && !m.witness.isReachable && now >= m.getMirroringDeadline():
		return "the pair is degraded and this node has no witness lease, so it holds requests until it reaches the witness"
	case m.state.Record.Term == 0 && m.peer.blankHello == nil:
		return ErrNoRecord.Error()
	case m.session != nil || m.state.Record.Term == 0 || m.GetReplicaState() == UpToDate:
		return ""
	case defect == Outdated:
		return "this node's disk was rolled back or copied, and may lack writes that it once held" + advice
	case defect == Inconsistent:
		return "this node's disk is empty or partly resynced: start the peer"
	}
	return "this node may lack acknowledged writes" + advice
}
