package pair

import (
	"fmt"
	"time"

	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/lag"
)

// This file lets the primary continue without a copy that hangs, or is much slower than the other one.

const (
	// lagLimitDivisor derives lag.Detector.Limit from DiskTimeout.
	lagLimitDivisor = 5
	// Each attempt of a slow node to rejoin delays the guests for seconds, so the time between two doubles within these bounds.
	minSlowRejoinDelay, maxSlowRejoinDelay = time.Minute, 16 * time.Minute
	// slowReportPeriod is how long a status names a copy that was behind.
	slowReportPeriod = 5 * time.Second
)

type slowCopy struct {
	detector    lag.Detector
	isMeasuring bool
	// handicapDeadlines ends the time for which each copy needs a lag.Handicap.
	handicapDeadlines [2]time.Duration
	// behind has been so at behindAt, by delay. isLink means that its disk was not.
	behind          admin.SlowCopy
	behindAt, delay time.Duration
	// rejoinAt ends the time in which a sole node refuses its peer. rejoinDelay is 0 once they are in sync.
	rejoinAt, rejoinDelay time.Duration
}

func (c *slowCopy) needsHandicap(target lag.Copy, now time.Duration) bool {
	return now < c.handicapDeadlines[target]
}

// watchCopies runs at each tick. It costs the volumes nothing unless an operation is old.
func (p *Pair) watchCopies(now, peerDelay time.Duration) {
	c, s := &p.slowCopy, p.session
	isExcluded := !p.machine.IsPrimary() && p.machine.GetState().Record.Degraded
	p.connector.IsPaused = p.policy.Serve && now < c.rejoinAt || isExcluded && p.faults.diskStall.Duration > c.detector.Limit
	p.shared.IsHandicapped.Store(s != nil && (c.needsHandicap(lag.Local, now) || s.GetPeerHealth().RequestsHandicap))
	if !p.machine.IsPrimary() || s == nil || !s.IsReady() {
		c.detector = lag.Detector{Limit: p.options.DiskTimeout / lagLimitDivisor}
		return
	}
	isStalled := peer.IsOnlyStalledDisk(p.faults.diskStall.Duration, s.GetPeerHealth().DiskStall, p.options.DiskTimeout)
	if isStalled && p.isDiskHung() && p.mayResign(s) {
		p.resign(peer.DiskStalled)
		return
	}
	if !c.isMeasuring && (c.detector.IsActive() || max(p.faults.diskStall.OldestAge, peerDelay) > 0) {
		c.isMeasuring = true
		p.Go(func(t *task.Task) {
			sample := p.measureBacklogs(t)
			if c.isMeasuring = false; p.session == s && !p.stopping {
				p.applySample(s, sample, now)
			}
		})
	}
}

func (p *Pair) measureBacklogs(t *task.Task) (total lag.Sample) {
	_ = task.ForEach(t, p.listVolumes(), volumeParallelism, func(t *task.Task, v *volume) error {
		var sample lag.Sample
		_ = p.runOnVolume(t, v, func(*task.Task) error { sample = v.MeasureBacklog(); return nil })
		total.Add(sample)
		return nil
	})
	return total
}

func (p *Pair) applySample(s *session, sample lag.Sample, requestedAt time.Duration) {
	c, now := &p.slowCopy, p.Now()
	// The completions of a process that was paused or starved may be waiting unread.
	if now-requestedAt > c.detector.Limit/2 || now < p.resumedAt+c.detector.Limit {
		c.detector = lag.Detector{Limit: c.detector.Limit}
		return
	}
	own, reported, minStall := p.faults.diskStall, s.GetPeerHealth(), c.detector.Limit/2
	sample.Disks = [2]lag.Disk{
		{Delay: own.OldestAge, IsProgressing: own.Duration < minStall, IsHandicapped: p.shared.IsHandicapped.Load()},
		{Delay: reported.DiskDelay, IsProgressing: reported.DiskStall < minStall, IsHandicapped: reported.IsHandicapped},
	}
	sample.RemoteQueueLength = reported.DiskQueueLength
	finding, behind := c.detector.Observe(now, sample)
	if c.handicapDeadlines = [2]time.Duration{}; finding == lag.Even {
		return
	}
	c.behind, c.behindAt, c.delay = admin.SlowCopy{Node: p.options.Self}, now, sample.Backlogs[behind].Age
	if behind == lag.Remote {
		c.behind = admin.SlowCopy{Node: p.options.Self.Peer(), IsLink: !c.detector.IsDiskDelayed(now)}
	}
	if finding == lag.Hung && !p.machine.IsInSync() { // It has answered for long enough to connect.
		finding = lag.Slow
	}
	switch {
	case finding == lag.Behind || !p.mayDropCopy(s, behind, finding):
	case finding == lag.NeedsTrial:
		c.handicapDeadlines[behind.GetOther()] = now + c.detector.Limit/2
	case behind == lag.Local && finding == lag.Hung:
		p.resign(peer.DiskStalled)
	case behind == lag.Local:
		p.resign(peer.DiskSlow)
	default:
		s.Close(describeSlowPeer(finding, c.behind.IsLink))
	}
	p.step()
}

func describeSlowPeer(finding lag.Finding, isLink bool) error {
	switch {
	case finding == lag.Hung && isLink:
		return peer.ErrLinkStalled
	case finding == lag.Hung:
		return peer.ErrDiskStalled
	case isLink:
		return peer.ErrLinkSlow
	}
	return peer.ErrDiskSlow
}

// mayDropCopy reports that the guests would be served without that copy, and that no back-off forbids it.
func (p *Pair) mayDropCopy(s *session, behind lag.Copy, finding lag.Finding) bool {
	switch {
	case p.options.RequiresPeer || p.isSwitching:
		return false
	case !p.machine.IsInSync(): // A resync loads its target, so only one that was slow before is judged.
		return behind == lag.Remote && p.machine.GetState().Record.Degraded && p.faults.wasPeerSlow()
	case !p.mayResign(s) || s.GetPeerHealth().RoleReturn.IsAwaited:
		return false
	}
	clients := p.describeClients()
	return behind == lag.Remote || !clients.FollowRole && (finding == lag.Hung || !clients.HasSnapshot)
}

// mayResign reports that either node could serve all volumes alone.
func (p *Pair) mayResign(s *session) bool {
	return p.machine.IsInSync() && p.canRecordHandover(s)
}

// resign ends the session because of this node's disk. The peer of a primary then takes over without a timeout.
func (p *Pair) resign(reason peer.DisconnectReason) {
	if p.machine.IsPrimary() && !p.machine.GetState().Record.Degraded {
		p.logger.Warn("leaving the role to the peer", "reason", reason)
		p.machine.Resign(p.Now())
		p.shared.LeaseExpiry.Store(0) // The peer does not wait for its expiry.
		p.awaitRoleReturn()
	}
	if s := p.session; s != nil {
		s.Disconnect(reason)
	}
	if reason == peer.DiskSlow {
		p.faults.wasSlow = true
	}
	p.connector.DelayReconnect()
}

// delaySlowPeer follows the end of a session because of the peer's slowness.
func (p *Pair) delaySlowPeer() {
	c := &p.slowCopy
	c.rejoinDelay = min(max(2*c.rejoinDelay, minSlowRejoinDelay), maxSlowRejoinDelay)
	c.rejoinAt = p.Now() + c.rejoinDelay
}

func (p *Pair) addSlowCopy(status *admin.Status) {
	c := &p.slowCopy
	if c.behindAt == 0 || p.Now() > c.behindAt+slowReportPeriod {
		return
	}
	part := fmt.Sprintf("node %s's disk", c.behind.Node)
	if c.behind.IsLink {
		part = "the link"
	}
	status.SlowCopy = new(c.behind)
	status.Warnings = append(status.Warnings, fmt.Sprintf(
		"writes wait %v for %s, which is over five times as long as for the other copy: check it and its load", c.delay.Round(10*time.Millisecond), part))
}
