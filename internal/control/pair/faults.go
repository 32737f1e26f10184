package pair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/replication"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/replica"
)

// This file remembers the faults of disks and links, so that a status names them before their effects.

// fullDiskPeriod is how long after its last ENOSPC a node that is in use reports a full disk.
const fullDiskPeriod = time.Minute

// The faults that end a connection, each as a format for the peer's name.
const (
	peerDiskFull    = "node %s's disk is full: free space there or grow it, and the node rejoins by itself"
	peerDiskStalled = "node %s's disk has stopped responding: check that disk, and the node rejoins by itself once it responds"
	peerDiskFailed  = "node %s's disk has failed: see that node's log, and check the disk"
	peerDiskSlow    = "node %s's disk was much slower than this node's: check that disk, and the node tries to rejoin after 1 to 16 minutes, or when it restarts"
	peerLinkSlow    = "the link to node %s was much slower than the disks: check it, and the node tries to rejoin after 1 to 16 minutes, or when it restarts"
	peerLinkStalled = "heartbeats reach node %s but data does not: check the MTU and the switch ports of the replication link"
)

type faults struct {
	diskMonitor, linkMonitor store.StallMonitor
	diskMeters, linkMeters   []*store.StallMeter
	diskStall                store.Stall
	slowDisk, slowPeer       slowMeter

	// The rest describes the time since the latest resync.
	diskErr error
	wasSlow bool
	// fullAt is the time of the latest ENOSPC, or 0.
	fullAt    time.Duration
	peerFault string
	// clearedAt starts that time.
	clearedAt time.Duration
}

// measureFaults runs at each tick, and returns how long the links have made no progress.
func (p *Pair) measureFaults(runningTime time.Duration) (linkStall store.Stall) {
	f := &p.faults
	f.diskMeters, f.linkMeters = append(f.diskMeters[:0], &p.metaStall, &p.shared.Store.Stall), f.linkMeters[:0]
	for _, v := range p.volumes {
		f.diskMeters, f.linkMeters = append(f.diskMeters, &v.Replica.Image.Stall, &v.Replica.Image.ReadStall), append(f.linkMeters, &v.PeerStall)
	}
	previous := f.diskStall.Duration
	if f.diskStall = f.diskMonitor.Measure(runningTime, f.diskMeters); previous <= p.options.DiskTimeout && p.isDiskStalled() {
		p.logger.Error("the disk makes no progress", "disk_timeout", p.options.DiskTimeout)
	}
	p.machine.SetDiskHung(p.isDiskHung())
	if (p.policy.Serve || p.machine.IsInSync()) && !p.wasRecentlyFull() { // Otherwise nothing tries the disk again.
		f.fullAt = 0
	}
	if p.shared.Store.HasRunOutOfSpace.Swap(false) {
		if !p.wasRecentlyFull() {
			p.logger.Error("no space left on the disk")
		}
		f.fullAt = p.Now()
	}
	peerStall := f.linkMonitor.Measure(runningTime, f.linkMeters)
	f.slowDisk.measure(runningTime, f.diskStall.OldestAge)
	f.slowPeer.measure(runningTime, peerStall.OldestAge)
	return peerStall
}

func (p *Pair) isDiskStalled() bool { return p.faults.diskStall.Duration > p.options.DiskTimeout }

// isDiskHung is isDiskStalled, but gives the disk more time if only reads wait. It may be recovering a sector.
func (p *Pair) isDiskHung() bool {
	stall, timeout := p.faults.diskStall, p.options.DiskTimeout
	return p.isDiskStalled() && (stall.OldestChangeAge > timeout/lagLimitDivisor || stall.Duration > replica.SlowReadTimeoutFactor*timeout)
}

// getReportedStall returns peer.Health.DiskStall. Above the timeout it makes a secondary take over, so a primary first resigns.
func (p *Pair) getReportedStall() time.Duration {
	if p.machine.IsPrimary() && !p.isDiskHung() && !faultpoint.IsActive("stalled-read-ends-connection") {
		return min(p.faults.diskStall.Duration, p.options.DiskTimeout)
	}
	return p.faults.diskStall.Duration
}

func (p *Pair) wasRecentlyFull() bool {
	return p.faults.fullAt != 0 && p.Now() < p.faults.fullAt+fullDiskPeriod
}

// recordPeerFault keeps the cause of a connection's end, unless that says nothing about the peer.
func (p *Pair) recordPeerFault(err error, reported peer.DisconnectReason) {
	switch f := &p.faults; {
	case faultpoint.IsActive("status-omits-peer-fault"):
	case errors.Is(err, peer.ErrDiskFull), errors.Is(err, replication.ErrPeerFailure) && errors.Is(err, block.ErrNoSpace):
		f.peerFault = peerDiskFull
	case errors.Is(err, peer.ErrDiskStalled):
		f.peerFault = peerDiskStalled
	case errors.Is(err, peer.ErrDiskFailed), errors.Is(err, replication.ErrPeerFailure):
		f.peerFault = peerDiskFailed
	case errors.Is(err, peer.ErrDiskSlow):
		f.peerFault = peerDiskSlow
	case errors.Is(err, peer.ErrLinkSlow):
		f.peerFault = peerLinkSlow
	case errors.Is(err, peer.ErrLinkStalled):
		f.peerFault = peerLinkStalled
	case errors.Is(err, peer.ErrStopping):
		f.peerFault = ""
	case reported == peer.DiskFull:
		f.peerFault = peerDiskFull
	case reported == peer.DiskFailed:
		f.peerFault = peerDiskFailed
	}
}

func (f *faults) wasPeerSlow() bool {
	return slices.Contains([]string{peerDiskStalled, peerDiskSlow, peerLinkStalled, peerLinkSlow}, f.peerFault)
}

func (f *faults) getDiskFault() peer.DisconnectReason {
	switch {
	case f.diskErr == nil && f.fullAt != 0:
		return peer.DiskFull
	case f.diskErr == nil:
		return ""
	case errors.Is(f.diskErr, replication.ErrDiskFull):
		return peer.DiskFull
	}
	return peer.DiskFailed
}

// clearFaults follows a resync.
func (p *Pair) clearFaults() {
	p.faults.diskErr, p.faults.peerFault = nil, ""
	p.faults.wasSlow, p.slowCopy.rejoinDelay = false, 0
	p.faults.fullAt, p.faults.clearedAt = 0, p.Now()
	p.connector.ResetFailureDelay()
}

// listProblems returns what prevents a failover, causes first.
func (p *Pair) listProblems() []string {
	var causes []string
	switch f, isInSync := &p.faults, p.machine.IsInSync(); {
	case p.isDiskStalled():
		causes = append(causes, fmt.Sprintf("this node's disk has made no progress for %v: check the disk, and that its file system is not frozen", f.diskStall.Duration.Round(time.Second)))
	case isInSync:
	case errors.Is(f.diskErr, replication.ErrDiskFull) || f.fullAt != 0:
		causes = append(causes, "this node's disk is full: free space or grow it, and the pair recovers by itself")
	case f.diskErr != nil:
		causes = append(causes, fmt.Sprintf("this node's disk has failed (%v): see the log, and check the disk", f.diskErr))
	case f.wasSlow:
		causes = append(causes, "this node's disk was much slower than its peer's: check the disk and its load")
	}
	if p.faults.peerFault != "" && !p.machine.IsInSync() {
		causes = append(causes, fmt.Sprintf(p.faults.peerFault, p.options.Self.Peer()))
	}
	effects := p.machine.ListProblems(p.Now())
	switch isConnected, reason := p.machine.HasSession(), p.connector.GetProblem(); {
	case isConnected && !p.isDiskStalled(): // The fault may be over, since the node is rejoining.
		return slices.Concat(p.catalog.ListProblems(), effects, markAsEarlier(causes))
	case len(causes) > 0:
		effects = slices.DeleteFunc(effects, func(problem string) bool { return problem == membership.PeerNotConnected })
	case reason != "":
		effects = append(effects, "the latest attempt to connect ended with: "+reason)
	}
	return slices.Concat(causes, p.catalog.ListProblems(), effects)
}

func markAsEarlier(problems []string) (marked []string) {
	for _, problem := range problems {
		marked = append(marked, "before this attempt to rejoin: "+problem)
	}
	return marked
}

// listImageFailures names the images that have failed since the latest resync. On a node that is in use, that expires.
func (p *Pair) listImageFailures() (problems []string) {
	since := p.faults.clearedAt
	if p.machine.IsInSync() || p.policy.Serve {
		since = max(since, p.Now()-fullDiskPeriod)
	}
	for _, v := range p.volumes {
		switch failure := v.Replica.Image.GetLatestError(); {
		case failure == nil || failure.Time <= since || v.IsOffline():
		case replication.IsNoSpace(failure):
			problems = append(problems, fmt.Sprintf("this node's disk is full, and its image of volume %s has failed a write (%s): free space or grow it",
				v.entry.Name, v.imagePath))
		default:
			problems = append(problems, fmt.Sprintf("this node's image of volume %s has failed a write (%s: %v): check the disk, or replace the image",
				v.entry.Name, v.imagePath, failure))
		}
	}
	return problems
}

// addFaults adds the faults that do not prevent a failover.
func (p *Pair) addFaults(status *admin.Status) {
	p.addSlowCopy(status)
	p.addRoleReturn(status)
	if failures := p.listImageFailures(); p.faults.diskErr == nil {
		status.Problems = slices.Concat(failures, status.Problems)
	} else { // listProblems has named the cause.
		status.Problems = append(status.Problems, failures...)
	}
	if p.wasRecentlyFull() && p.machine.IsInSync() {
		status.Problems = slices.Insert(status.Problems, 0, "this node's disk is full, and guests' writes have failed within the last minute: free space on both nodes")
	}
	if age := p.faults.diskStall.OldestAge; age > p.options.DiskTimeout && !p.isDiskStalled() {
		status.Warnings = append(status.Warnings, fmt.Sprintf("this node's disk is overloaded, and an operation has waited for %v: see `twindisk top` on the primary", age.Round(time.Second)))
	} else {
		status.Warnings = append(status.Warnings, p.listSlowDiskWarnings()...)
	}
}
