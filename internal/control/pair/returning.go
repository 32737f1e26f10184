package pair

import (
	"fmt"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/catalog"
	"twindisk/internal/storage/format4/replica"
)

// This file covers the volumes that a forcibly promoted node copies from its rejoining peer. Until the resync
// ends, such a volume is served only beside the peer. The other volumes do not depend on it.

// isPromoted reports that this node was forcibly promoted, and that its peer has not finished its rejoin.
func (p *Pair) isPromoted() bool {
	return p.machine.IsPrimary() && p.machine.GetState().Record.IsForced
}

// isAwaitingPeer reports that the node serves alone, and that only its peer has the whole content of the volume.
func (v *volume) isAwaitingPeer() bool {
	return v.entry.ReadySize > 0 && v.pair.standaloneSince != 0 && v.IsIncomplete()
}

// discardSupersededCopy runs on the volume's loop of a promoted node. Its peer may have been promoted too, and have changed the rest of an unfinished copy.
func (p *Pair) discardSupersededCopy(t *task.Task, v *volume, entry catalog.Entry, peer *replica.Summary) error {
	isDiscarded, err := v.Replica.DiscardSupersededCopy(t, peer)
	if isDiscarded {
		p.logger.Error("the peer has written to the volume alone since this node copied a part of it, so its version replaces that part", "volume", entry.Name)
		p.Post(func() { p.reportOutdatedVolume(entry) })
	}
	return err
}

// recordRollback runs on the loop of a returning volume, before its merge, if the rejoining node was rolled back. As at
// a promotion, the checksums then no longer prove the peer's bytes. A replica that is outdated is left to offerOutdatedCopy.
func (p *Pair) recordRollback(t *task.Task, v *volume, entry catalog.Entry, peer *replica.Summary) error {
	if v.Replica.GetHealth().IsOutdated {
		return nil
	}
	// Below peer.PeerSync, JoinPeer makes the replica outdated.
	if v.Replica.GetPosition() >= peer.PeerSync && entry.ReadySize > 0 {
		p.logger.Error("the promoted node lacks the volume, and this node was rolled back, so its copy may lack acknowledged writes", "volume", entry.Name)
		p.Post(func() { p.reportOutdatedVolume(entry) })
	}
	return v.Replica.AcceptContent(t, true)
}

// offerOutdatedCopy runs on the volume's loop of a rejoining node whose copy is outdated, like that of its promoted peer. It returns the new summary.
func (p *Pair) offerOutdatedCopy(t *task.Task, v *volume, entry catalog.Entry, peer *replica.Summary) (replica.Summary, error) {
	isQualified, err := v.Replica.QualifyAsSource(t, peer, func() bool { return catalog.IsImageBlank(t, v.Replica.RunOnImage, entry.Size) })
	if !isQualified {
		p.logger.Error("this node's image is blank, replaced, or older than the promoted node's unfinished copy, so the blocks that the promoted node lacks have no good copy", "volume", entry.Name)
		return v.Replica.GetSummary(), err
	}
	// The operator has accepted the loss of all its writes.
	p.logger.Error("the promoted node has never had the volume, and this node's copy may lack acknowledged writes", "volume", entry.Name)
	p.Post(func() { p.reportOutdatedVolume(entry) })
	return v.AcceptOutdatedContent(t)
}

// isSourceLost reports, for the summaries after joinPeer, that no node supplies the blocks which the primary has never held.
func isSourceLost(primary, secondary replica.Summary) bool {
	return primary.IsIncomplete() && secondary.IsOutdated
}

func (p *Pair) addReturningVolumes(status *admin.Status) {
	for _, v := range p.volumes {
		if v.isAwaitingPeer() {
			status.AddVMProblem(fmt.Sprintf("volume %s is not served, because its copy from node %s is unfinished: start that node, or replace its disk if that is lost",
				v.entry.Name, p.options.Self.Peer()))
		}
	}
}

// resolveHiddenReports follows a resync. A forced promotion may have discarded the growth or the creation that a report concerns.
func (p *Pair) resolveHiddenReports(t *task.Task) {
	p.reporter.AwaitStored(t)
	for _, v := range p.volumes {
		p.reporter.ResolveHiddenRange(v.entry.Name, v.entry.ReadySize)
	}
}
