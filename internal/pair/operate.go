package pair

import (
	"errors"
	"fmt"
	"time"

	"twindisk/internal/admin"
	"twindisk/internal/faultpoint"
	"twindisk/internal/membership"
	"twindisk/internal/peer"
	"twindisk/internal/scan"
	"twindisk/internal/task"
)

const (
	// commandTimeout is how long a command waits for the pair to reach the state that it needs.
	commandTimeout = 10 * time.Second
	// confirmationTimeout is how long a switchover waits for the witness to show the current record.
	confirmationTimeout = time.Second
)

var errStarting = errors.New("this node is still starting: see `twindisk status`")

var errNotServing = errors.New("this node is not serving: see `twindisk status`")

// watchOperation reports the progress of statistics until stop. Any goroutine may call isCancelled.
func (p *Pair) watchOperation(operation admin.Operation, statistics *scan.Statistics, totalBytes int64) (isCancelled func() bool, stop func()) {
	isCallerGone := operation.IsCancelled
	operation.IsCancelled = func() bool { return p.stopping || isCallerGone != nil && isCallerGone() }
	return operation.Watch(p, func() admin.Progress { return admin.Progress{Done: statistics.CoveredBytes.Load(), Total: totalBytes} })
}

// awaitServing waits for the end of a reconnect or an exclusion.
func (p *Pair) awaitServing(t *task.Task) error {
	p.waitFor(t, commandTimeout, func() bool { return p.policy.Serve || p.policy.Refusing })
	switch {
	case p.policy.Serve && !p.stopping:
		return nil
	case p.machine.GetState().Record.Term > 0 && !p.machine.IsPrimary():
		return fmt.Errorf("node %s is the secondary: run this command on node %s", p.options.Self, p.options.Self.Peer())
	}
	return errNotServing
}

// Switchover exchanges the roles of an in-sync pair. No data moves.
func (p *Pair) Switchover(t *task.Task) error {
	// The peer's heartbeat may bring a new record before the witness's reply does.
	if p.machine.IsInSync() && p.machine.IsWitnessReachable() && !p.machine.IsConfirmed() {
		p.waitFor(t, confirmationTimeout, p.machine.IsConfirmed)
	}
	s, before := p.session, p.machine.GetState().Record
	if !p.machine.IsInSync() || !p.machine.IsWitnessReachable() || !p.machine.IsConfirmed() || s.GetPeerHealth().LacksWitness || p.isSwitching {
		return errors.New("a switchover needs an in-sync pair, a witness that both nodes reach and no other switchover: see `twindisk status`")
	}
	var err error
	if p.machine.IsPrimary() {
		err = p.handOver(t, s)
	} else if _, err = switchoverProcedure.Call(t, s.Connection, peer.Empty{}); s.Err() != nil {
		err = nil // The handover ends the session before the reply.
	}
	hasSwitched := func() bool { return p.machine.GetState().Record.Primary != before.Primary }
	if err == nil && !p.waitFor(t, commandTimeout, func() bool { return hasSwitched() && p.machine.IsInSync() && !p.exporter.IsApplying() }) && !hasSwitched() {
		err = errors.New("the witness did not record the switchover: see `twindisk status`")
	}
	if err != nil && p.machine.IsPrimary() && !hasSwitched() {
		_ = t.Offload(func() error { p.options.Frontend.StartGuests(); return nil })
	}
	return err
}

func (p *Pair) handOver(t *task.Task, s *session) error {
	p.isSwitching = true
	defer func() {
		p.isSwitching, p.isPaused = false, p.stopping
		p.step()
	}()
	// A slow disk does most of its work, or fails, while the VMs still run.
	if err := p.checkpoint(t, s, writtenVolumes); err != nil {
		return err
	}
	// The swap would otherwise wait for this after the connection has ended.
	p.waitFor(t, 2*membership.PeerLeaseDuration, func() bool { return p.machine.HasPeerLeaseExpired(p.Now()) })
	if err := t.Offload(p.options.Frontend.StopGuests); err != nil {
		return fmt.Errorf("stop the VMs: %w", err)
	}
	// A refusal would now restart the VMs in vain, so the requests and the sync may each take as long as a working disk may.
	if err := p.quiesce(t, s, drainTimeout+2*p.options.DiskTimeout); err != nil {
		return err
	}
	if s.Err() != nil || !p.machine.IsInSync() || !p.machine.IsConfirmed() {
		return errors.New("the pair left the in-sync state during the switchover")
	}
	p.machine.BeginHandover()
	return nil
}

// ForcePromote makes this node the sole primary, on the operator's word that the peer is down.
func (p *Pair) ForcePromote(t *task.Task) error {
	if p.isStarting() {
		return errStarting
	}
	if err := p.checkPeerIsDown(t); err != nil || p.policy.Serve {
		return err
	}
	p.logger.Warn("forced promotion")
	if s := p.session; s != nil {
		s.Close(errMembershipChanged)
	}
	isIntact, err := p.acceptContent(t)
	if err != nil {
		return err
	}
	if p.machine.HasSession() {
		return errors.New("the peer has just connected")
	}
	p.machine.ForcePromotion(p.drawUUID(), isIntact, p.Now())
	if err := p.awaitStored(t); err != nil {
		return err
	}
	if err := p.awaitServing(t); err != nil {
		return err
	}
	p.awaitExports(t)
	return nil
}

// acceptContent makes the catalog and the volumes authorities as they are. It reports whether they hold everything that they once did.
func (p *Pair) acceptContent(t *task.Task) (isIntact bool, err error) {
	p.catalogLock.Lock(t)
	defer p.catalogLock.Unlock()
	isIntact = p.catalog.IsTrusted()
	if err := p.catalog.ForceTrust(t); err != nil {
		return false, err
	}
	health, isRolledBack := p.getHealth(t), p.machine.GetState().Defect == membership.Outdated
	return isIntact && !health.IsOutdated && !health.IsRestored, p.runOnVolumes(t, func(t *task.Task, v *volume) error {
		return v.PrepareForcedPromotion(t, isRolledBack)
	})
}

// checkPeerIsDown watches the peer's connection and the witness for signs of life, unless this node serves.
func (p *Pair) checkPeerIsDown(t *task.Task) error {
	startedAt := p.Now()
	describeEvidence := func() string {
		if faultpoint.IsActive("promote-beside-lease-holder") {
			return ""
		}
		return p.machine.DescribeRunningServer(startedAt)
	}
	isDecided := func() bool { return p.policy.Serve || p.machine.HasSession() || describeEvidence() != "" }
	p.waitFor(t, membership.RenewalTimeout, isDecided)
	p.waitFor(t, max(0, p.machine.GetReportDeadline()-p.Now()), isDecided)
	switch {
	case p.stopping:
		return errNotServing
	case p.policy.Serve:
		return nil
	case p.machine.HasSession():
		return errors.New("the peer is connected, so it is not down: use `twindisk switchover`, or wait for the resync")
	case describeEvidence() != "":
		return fmt.Errorf("the other node is not down, so let the nodes connect, or stop it first: %s", describeEvidence())
	}
	return nil
}

// DiscardLocalWrites lets this node rejoin after its peer's forced promotion.
func (p *Pair) DiscardLocalWrites(t *task.Task) error {
	if p.isStarting() {
		return errStarting
	}
	p.machine.DiscardLocalWrites()
	return p.awaitStored(t)
}

// DisconnectPeer ends the control connection and its links because of reason. The nodes then connect again.
func (p *Pair) DisconnectPeer(reason error) {
	if s := p.session; s != nil {
		s.Close(reason)
		p.step()
	}
}
