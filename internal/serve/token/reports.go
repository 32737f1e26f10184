package token

import (
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
)

// nodeReport is the latest Report of a node during this promotion.
type nodeReport struct {
	Report
	// grantsByVolume is nil until the node's first report.
	grantsByVolume map[uint64][]ReportedGrant
	heartbeatCount int
}

func (n *nodeReport) record(call Call) {
	if n.grantsByVolume == nil || !slices.Equal(n.Grants, call.Report.Grants) { // Most heartbeats change nothing.
		n.grantsByVolume = make(map[uint64][]ReportedGrant, len(call.Report.Grants))
		for _, grant := range call.Report.Grants {
			n.grantsByVolume[grant.VolumeID] = append(n.grantsByVolume[grant.VolumeID], grant)
		}
	}
	n.Report = call.Report
	if call.Op == Heartbeat {
		n.heartbeatCount++
	}
}

// getAttachment returns the attachment of v for a call with op, without a holder that its node has reported gone.
func (a *Arbiter) getAttachment(v *volume, op Op, caller block.NodeID) Attachment {
	if v.attachment.Node != a.options.Self && a.doClientsFollowRole() {
		return v.attachment.applyReport(nil, op, caller)
	}
	reported := a.reports[v.attachment.Node].grantsByVolume
	if reported == nil {
		return v.attachment
	}
	return v.attachment.applyReport(reported[v.ID], op, caller)
}

// answerHeartbeat gives no verdict on a grant whose volume is not exported.
func (a *Arbiter) answerHeartbeat(node block.NodeID) (reply Reply) {
	own, other := a.reports[node], a.reports[node.Peer()]
	for _, grant := range own.Grants {
		v := a.volumes[grant.VolumeID]
		if v == nil {
			continue
		}
		switch current := a.getAttachment(v, Heartbeat, node); {
		case grant.Usage == Candidate && a.reports[current.Node].grantsByVolume == nil && current.Holder == RunningVM:
			// That VM may have exited.
		case current.hasLost(node, grant):
			reply.Lost = append(reply.Lost, grant.Token)
		case grant.Usage == Candidate && !current.isHeldByVM():
			reply.Unopposed = append(reply.Unopposed, grant.Token)
		}
	}
	for _, grant := range other.Grants {
		v := a.volumes[grant.VolumeID]
		if v != nil && grant.VMName != "" && grant.Usage == Active && v.attachment.Token == grant.Token {
			reply.PeerVMs = append(reply.PeerVMs, grant.VMName)
		}
	}
	reply.PeerVMs = slices.Compact(reply.PeerVMs)
	isSkipped := faultpoint.IsActive("restart-only-at-takeover") && a.peerSilence < a.options.TakeoverTimeout
	if node == a.options.Self && !isSkipped {
		reply.RestartVMs = listRestarts(own.Report, other.Report)
	}
	return reply
}
