package pair

import (
	"errors"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/lag"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/platform/transport"
)

var errMembershipChanged = errors.New("the membership has changed")

// session is one control connection with its plan. The volumes' link belongs to it, and the failure of either ends both.
type session struct {
	*peer.Connection
	// openedLinkCount counts the connections of the link that the primary has opened to this node.
	openedLinkCount int
	plan            membership.Plan
	// comparedState is the node's membership at the start of a connection that only serves the comparison for a rejoin.
	// It is nil in a session of the membership machine.
	comparedState *membership.State
	// listed says which nodes the record listed as in sync when they connected.
	listed [2]bool
	// wasUpToDate says which nodes could have excluded the other when they connected.
	wasUpToDate [2]bool
	// defersComparison means that the resync compares nothing, and that guests wait for its end.
	defersComparison bool
	// link is nil until the first use.
	link *replication.Link
	// sentHost and peerHost are nil until the first notification in that direction.
	sentHost, peerHost *admin.Host
	hostDueAt          time.Duration
	// switchoverCancellationCount counts the received cancelSwitchoverNotifications.
	switchoverCancellationCount int
}

func (p *Pair) newConnector() *peer.Connector {
	options := &p.options
	return peer.NewConnector(peer.Options{
		Self: options.Self, Owner: connectionOwner{p}, Registry: &p.registry, Scheduler: p.Scheduler,
		Network: options.Network, HoldSentinel: options.HoldSentinel, Random: options.Random, Logger: options.Logger, TickInterval: p.getTickInterval(),
		PeerTimeout: options.PeerTimeout, TakeoverTimeout: options.TakeoverTimeout, DiskTimeout: options.DiskTimeout,
	})
}

// mayContinue reports that the membership still permits the accepted session s.
func (p *Pair) mayContinue(s *session) bool {
	if s.comparedState == nil {
		return p.machine.HasSession()
	}
	state := p.machine.GetState()
	return state.Record == s.comparedState.Record && state.Defect == s.comparedState.Defect
}

// getConnection returns the open control connection, or nil.
func (p *Pair) getConnection() *peer.Connection { return p.connector.GetConnection() }

// GetPeerCertificateExpiry returns the connected peer's Health.CertificateExpiry, or 0.
func (p *Pair) GetPeerCertificateExpiry() int64 {
	if c := p.getConnection(); c != nil {
		return c.GetPeerHealth().CertificateExpiry
	}
	return 0
}

// connectionOwner passes the events of the control connection to the membership machine and the volumes.
type connectionOwner struct{ pair *Pair }

func (o connectionOwner) IsPrimary() bool     { return o.pair.machine.IsPrimary() }
func (o connectionOwner) HandleLinkActivity() { o.pair.machine.RecordContact(o.pair.Now()) }
func (o connectionOwner) HandleBatchEnd()     { o.pair.step() }

func (o connectionOwner) HandleDialResult(err error) {
	p := o.pair
	var incompatible *transport.IncompatibleError
	switch {
	case errors.As(err, &incompatible):
		p.machine.SetIncompatiblePeer(incompatible.Reason)
		return
	case errors.Is(err, transport.ErrRefused):
		p.faults.peerFault = ""
		p.machine.ReportPeerDown(p.Now())
	}
	p.machine.SetIncompatiblePeer("")
}

func (o connectionOwner) GetHealth() peer.Health {
	health := peer.Health{DiskStall: o.pair.getReportedStall(), IsDiskBusy: o.pair.faults.diskStall.IsBusy, LacksWitness: o.pair.witnessErr != nil}
	health.DiskFault, health.DeferredVolumeCount = o.pair.faults.getDiskFault(), o.pair.countDeferredVolumes()
	health.DiskDelay, health.RoleReturn = o.pair.faults.diskStall.OldestAge, o.pair.describeRoleReturn()
	health.RequestsHandicap = o.pair.slowCopy.needsHandicap(lag.Remote, o.pair.Now())
	health.IsHandicapped = o.pair.shared.IsHandicapped.Load()
	for _, v := range o.pair.volumes {
		health.DiskQueueLength += v.CountAppliedWrites()
	}
	health.UnlinkedImage = o.pair.findUnlinkedImage()
	if getExpiry := o.pair.options.GetCertificateExpiry; getExpiry != nil {
		health.CertificateExpiry = getExpiry()
	}
	return health
}

func (o connectionOwner) HandleOpen(c *peer.Connection) peer.Hello {
	p := o.pair
	p.session = &session{Connection: c}
	return peer.Hello{
		Membership: p.machine.GetHello(), IsServing: p.policy.Serve, SyncedPositions: p.collectPeerPositions(),
		NeedsComparison: p.needsComparison(), Settings: p.listSharedSettings(), MinTakeoverTimeout: p.getMinTakeoverTimeout(),
	}
}

func (o connectionOwner) HandleHello(_ *peer.Connection, sent, received peer.Hello) (err error) {
	p, s := o.pair, o.pair.session
	p.machine.SetIncompatiblePeer("")
	if received.IsServing {
		p.machine.ReportServingPeer(p.Now())
	}
	p.detectLogRollback(received.SyncedPositions)
	p.storePeerTakeoverTimeout(received.MinTakeoverTimeout)
	s.plan, err = p.machine.Connect(sent.Membership, received.Membership, p.Now())
	var diverged *membership.DivergedError
	if errors.As(err, &diverged) && diverged.IsComparable && (sent.NeedsComparison || received.NeedsComparison) {
		s.comparedState = new(p.machine.GetState())
		return nil
	}
	if err != nil {
		return err
	}
	for _, hello := range []membership.Hello{sent.Membership, received.Membership} {
		s.listed[hello.Node], s.wasUpToDate[hello.Node] = hello.IsListed(), hello.Replica == membership.UpToDate
	}
	p.peerCheckpointFloor = received.Membership.State.Checkpoint
	p.logger.Info("connected to the peer", "authorities", s.plan.IsAuthority)
	p.compareSettings(received.Settings)
	return nil
}

func (o connectionOwner) HandleAccept(*peer.Connection) {
	switch p, s := o.pair, o.pair.session; {
	case s.comparedState != nil && !p.machine.IsPrimary():
		p.Go(func(t *task.Task) { p.runComparison(t, s) })
	case s.comparedState == nil && p.machine.IsPrimary() && !s.plan.AwaitsNewTerm:
		p.Go(func(t *task.Task) { p.runPrimarySession(t, s) })
	}
}

func (o connectionOwner) HandleHeartbeat(_ *peer.Connection, heartbeat peer.Heartbeat) error {
	p := o.pair
	p.notePeerContact()
	if heartbeat.Record != nil {
		p.machine.Adopt(*heartbeat.Record, p.Now())
	}
	if !p.mayContinue(p.session) {
		return errMembershipChanged
	}
	if p.session.comparedState != nil {
		return nil
	}
	p.machine.RecordContact(p.Now())
	if p.machine.IsPrimary() && heartbeat.Echo > 0 {
		p.machine.RenewPeerLease(heartbeat.Echo)
	}
	return nil
}

func (o connectionOwner) HandleLink(_ *peer.Connection, linkID uint64, connection transport.Connection) {
	if p := o.pair; p.machine.IsPrimary() || linkID > uint64(len(p.linkExecutors)) {
		connection.Close()
	} else {
		p.getLink(p.session).Open(int(linkID-1), connection)
		if p.session.openedLinkCount++; p.session.openedLinkCount == len(p.linkExecutors) {
			p.machine.RecordLinkOpen(p.Now())
		}
	}
}

func (o connectionOwner) HandleClose(c *peer.Connection) {
	p, err := o.pair, c.Err()
	if link := p.session.link; link != nil {
		link.Close()
	}
	p.session = nil
	if errors.Is(err, peer.ErrStopping) {
		p.machine.ConfirmMirroring()
	}
	switch {
	case errors.Is(err, peer.ErrStopping), errors.Is(err, peer.ErrCrashed):
		p.machine.ReportPeerDown(p.Now())
	case errors.Is(err, peer.ErrDiskFailed), errors.Is(err, peer.ErrDiskFull), errors.Is(err, peer.ErrDiskStalled), errors.Is(err, replication.ErrPeerFailure):
		p.machine.ReportPeerFailure(p.Now())
		p.connector.DelayReconnect()
	case errors.Is(err, peer.ErrDiskSlow), errors.Is(err, peer.ErrLinkSlow):
		p.machine.ReportPeerFailure(p.Now())
		p.connector.DelayReconnect()
		p.delaySlowPeer()
	case errors.Is(err, peer.ErrLinkStalled):
		p.connector.DelayReconnect()
	}
	if c.HasPeerResigned() && !p.machine.IsPrimary() {
		p.machine.ReleasePeerLease(p.Now())
	}
	p.recordPeerFault(err, c.GetPeerHealth().DiskFault)
	if c.IsAccepted() {
		p.machine.Disconnect()
	}
}
