package pair

import (
	"slices"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/peer"
)

// This file tracks whether an image may hold acknowledged writes that neither the metadata nor the witness remembers, because
// both were restored to before its node served alone. No content tells such writes from the old blocks of a restored image.
//
// A node has a known history once the pair has found both images good. It keeps that status in its run directory, unless it
// serves alone and then loses metadata. Its peer keeps it as long as it is connected or serves alone, which excludes a takeover.

// The values of writeHistory.region[0]. They are stored.
const (
	historyUnknown byte = iota
	// historyMirrored means that the peer has had each write that this node has acknowledged.
	historyMirrored
	// historyUnmirrored means that the node has served alone since, so only its metadata lists some writes.
	historyUnmirrored
)

type writeHistory struct {
	// region holds this node's status in the run directory.
	region []byte
	// peerExpiry is the time until which the peer has a known history.
	peerExpiry time.Duration
}

// checkWriteHistory follows inspectLogs, and precedes the first connection.
func (p *Pair) checkWriteHistory(t *task.Task) {
	hasLostMetadata := p.machine.GetState().Defect != membership.NoDefect || len(p.volumes) == 0 || p.getHealth(t).IsOutdated
	if p.history.region[0] == historyUnmirrored && hasLostMetadata {
		p.history.region[0] = historyUnknown
	}
}

func (p *Pair) describeWriteHistory() (history peer.WriteHistory) {
	status := p.history.region[0]
	history.IsKnown[p.options.Self] = status == historyMirrored || status == historyUnmirrored
	history.IsKnown[p.options.Self.Peer()] = p.Now() < p.history.peerExpiry
	isComplete := history.IsKnown == [2]bool{true, true}
	history.IsVerified = !isComplete && p.areImagesVerified()
	return history
}

// updateWriteHistory precedes each change of the policy, so no write of a sole node precedes historyUnmirrored.
func (p *Pair) updateWriteHistory(now time.Duration) {
	h, self, s := &p.history, p.options.Self, p.session
	own, isConnected := p.describeWriteHistory(), s != nil && s.IsAccepted()
	// Only a changed claim counts, because the last message may precede a pause of this process.
	if isConnected && s.GetPeerHealth().WriteHistory != s.peerHistory {
		s.peerHistory = s.GetPeerHealth().WriteHistory
		own.IsKnown[self] = own.IsKnown[self] || s.peerHistory.IsKnown[self]
		own.IsKnown[self.Peer()] = own.IsKnown[self.Peer()] || s.peerHistory.IsKnown[self.Peer()]
	}
	if own.IsVerified || isConnected && s.peerHistory.IsVerified {
		own.IsKnown = [2]bool{true, true}
	}
	permission := p.machine.GetPermission(now)
	if own.IsKnown[self.Peer()] && (isConnected || permission.IsStandalone) {
		h.peerExpiry = now + p.options.PeerTimeout + 2*p.machine.GetTakeoverTimeout() // This outlasts a takeover by this node.
	}
	switch {
	case !own.IsKnown[self]:
	case p.machine.IsInSync():
		h.region[0] = historyMirrored
	case h.region[0] != historyMirrored || permission.Serve && p.machine.GetState().Record.Degraded:
		h.region[0] = historyUnmirrored
	}
	for node, isKnown := range own.IsKnown {
		p.shared.HasKnownHistory[node].Store(isKnown)
	}
}

// areImagesVerified reports that the primary has found every block of both images good, or has repaired it.
func (p *Pair) areImagesVerified() bool {
	isUnverified := func(v *volume) bool { return v.hasDeferred || v.IsOffline() || p.imageChecker.IsPending(v.entry.ID) }
	return p.machine.IsPrimary() && p.machine.IsInSync() && p.reporter.AreAllRepaired() && !slices.ContainsFunc(p.volumes, isUnverified)
}
