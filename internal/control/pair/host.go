package pair

import (
	"reflect"
	"time"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/peer"
)

// This file connects the pair to its server's VMs and free space, and shares those with the peer.

// hostInterval is how often a changed admin.Host is sent.
const hostInterval = time.Second

var (
	hostNotification        = peer.Notification[admin.Host]{Name: "pair.host"}
	acknowledgeNotification = peer.Notification[peer.Empty]{Name: "pair.acknowledge"}
)

// Host is the node's server. Its methods do not block.
type Host interface {
	DescribeHost() admin.Host
	// SetQuorum is repeated at each tick at which this node serves, or has been a primary that cannot for PeerTimeout or since a disk error.
	SetQuorum(hasQuorum bool)
	// AreGuestsSuspended means that requests may be held without a timeout.
	AreGuestsSuspended() bool
}

type hostState struct {
	// quorumAt is the latest time at which this node was not a primary without quorum.
	quorumAt time.Duration
	lostData string
}

func (p *Pair) registerHostHandlers() {
	hostNotification.Handle(&p.registry, func(_ *peer.Connection, host admin.Host) { p.session.peerHost = &host })
	acknowledgeNotification.Handle(&p.registry, func(*peer.Connection, peer.Empty) { p.host.lostData = "" })
}

func (p *Pair) tickHost(now time.Duration) {
	if p.options.Host == nil || p.stopping {
		return
	}
	if p.machine.IsInSync() {
		p.regions.peerTimeout.store(uint64(p.options.PeerTimeout))
	}
	p.updateQuorum(now)
	if s := p.session; s != nil && s.IsAccepted() && now >= s.hostDueAt {
		s.hostDueAt = now + hostInterval
		if own := p.describeHost(); !reflect.DeepEqual(&own, s.sentHost) {
			s.sentHost = &own
			hostNotification.Send(s.Connection, own)
		}
	}
}

// updateQuorum gives an exclusion PeerTimeout to succeed. With the default timeouts, the VMs are then suspended well before a takeover.
// After a disk error there is no such delay, since the peer then takes over without waiting for TakeoverTimeout.
func (p *Pair) updateQuorum(now time.Duration) {
	host := p.options.Host
	if host == nil || p.stopping {
		return
	}
	switch {
	case p.policy.Serve || !p.machine.IsPrimary() || p.host.quorumAt == 0:
		if p.host.quorumAt = now; p.policy.Serve && p.machine.IsPrimary() && !p.exporter.IsApplying() {
			host.SetQuorum(true)
		}
	case (now >= p.host.quorumAt+p.getSuspensionDelay() || p.machine.HasDiskError()) && !faultpoint.IsActive("guests-run-without-quorum"):
		host.SetQuorum(false)
	}
}

// getSuspensionDelay returns PeerTimeout, or a shorter one of an earlier process on which the peer may base its takeover.
func (p *Pair) getSuspensionDelay() time.Duration {
	known := time.Duration(p.regions.peerTimeout.load())
	if known == 0 || faultpoint.IsActive("suspend-after-unannounced-timeout") {
		return p.options.PeerTimeout
	}
	return min(known, p.options.PeerTimeout)
}

func (p *Pair) areGuestsSuspended() bool {
	return p.options.Host != nil && p.options.Host.AreGuestsSuspended() && !faultpoint.IsActive("requests-of-suspended-guests-expire")
}

func (p *Pair) describeHost() (host admin.Host) {
	if p.options.Host != nil {
		host = p.options.Host.DescribeHost()
	}
	host.LostData = p.host.lostData
	return host
}

// GetPeerHost returns nil unless the peer is connected and has described its server.
func (p *Pair) GetPeerHost() *admin.Host {
	if p.session == nil {
		return nil
	}
	return p.session.peerHost
}

// AddHosts adds what this node knows about both servers to status.
func (p *Pair) AddHosts(status *admin.Status) {
	status.AddHosts(p.describeHost(), p.GetPeerHost(), p.ListStoppedVMs())
}

// reportLostData logs that this node lacks data that it had. finding follows the node's name. A status keeps the first.
func (p *Pair) reportLostData(finding string) {
	p.logger.Error("this node " + finding)
	if p.host.lostData == "" {
		p.host.lostData = finding
	}
}

// Acknowledge ends the warnings about past faults on both nodes: repaired divergences, and data that a node had lost.
func (p *Pair) Acknowledge(t *task.Task) error {
	p.host.lostData = ""
	if s := p.session; s != nil {
		s.hostDueAt = 0
		acknowledgeNotification.Send(s.Connection, peer.Empty{})
	}
	return p.reporter.AcknowledgeRepairs(t)
}
