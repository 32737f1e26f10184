package pair

import (
	"errors"
	"fmt"
	"time"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/admin"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/peer"
	"twindisk/internal/mirror/scan"
)

const (
	// commandTimeout is how long a command waits for the pair to reach the state that it needs.
	commandTimeout = 10 * time.Second
	// confirmationTimeout is how long a switchover waits for the witness to show the current record.
	confirmationTimeout = time.Second
	// promotionWatchTimeout is how long a forced promotion waits for enough replies of the witness.
	promotionWatchTimeout = 45 * time.Second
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
	return p.awaitServingUnlessCancelled(t, admin.Operation{})
}

// Switchover exchanges the roles of an in-sync pair. No data moves.
func (p *Pair) Switchover(t *task.Task, operation admin.Operation) error {
	// The peer's heartbeat may bring a new record before the witness's reply does.
	if p.machine.IsInSync() && p.machine.IsWitnessReachable() && !p.machine.IsConfirmed() {
		p.waitFor(t, confirmationTimeout, p.machine.IsConfirmed)
	}
	s, before := p.session, p.machine.GetState().Record
	if !p.machine.IsInSync() || !p.canRecordHandover(s) || p.isSwitching {
		return errors.New("a switchover needs an in-sync pair, a witness that both nodes reach and no other switchover: see `twindisk status`")
	}
	var hasStoppedGuests bool
	err := operation.Err()
	if err == nil && p.machine.IsPrimary() {
		hasStoppedGuests, err = p.handOver(t, s, operation)
	} else if err == nil {
		err = p.forwardSwitchover(t, s, operation)
	}
	hasSwitched := func() bool { return p.machine.GetState().Record.Primary != before.Primary }
	isWithdrawn := func() bool {
		hasReconnected := p.session != s && p.machine.IsInSync() // A primary with a pending handover cannot.
		return !hasSwitched() && (hasReconnected || hasStoppedGuests && p.machine.GetState().Pending == membership.NoSwap)
	}
	if err == nil {
		p.waitFor(t, commandTimeout, func() bool { return isWithdrawn() || hasSwitched() && p.machine.IsInSync() && !p.exporter.IsApplying() })
	}
	switch {
	case err != nil || hasSwitched():
	case isWithdrawn() || hasStoppedGuests && p.machine.WithdrawUnsentSwap():
		err = errors.New("the witness did not record the switchover, so the roles stay: see `twindisk status`")
	default:
		err = errors.New("the witness did not record the switchover, which is past cancelling and may still take effect: see `twindisk status`")
	}
	if err != nil && hasStoppedGuests && p.machine.IsPrimary() && !hasSwitched() {
		_ = t.Offload(func() error { p.options.Frontend.StartGuests(); return nil })
	}
	return err
}

// canRecordHandover reports that both nodes of s reach a witness that holds the current record, and accepts writes.
func (p *Pair) canRecordHandover(s *session) bool {
	return p.machine.IsWitnessReachable() && p.machine.IsConfirmed() && !p.isWitnessReadOnly() && !s.GetPeerHealth().LacksWitness
}

func (p *Pair) handOver(t *task.Task, s *session, operation admin.Operation) (hasStoppedGuests bool, err error) {
	p.isSwitching = true
	defer func() {
		p.isSwitching, p.isPaused = false, p.stopping
		p.step()
	}()
	if _, err := checkImagesProcedure.Call(t, s.Connection, peer.Empty{}); err != nil {
		return false, err
	}
	// A slow disk does most of its work, or fails, while the VMs still run.
	if err := p.checkpoint(t, s, writtenVolumes); err != nil {
		return false, err
	}
	// The swap would otherwise wait for this after the connection has ended.
	p.waitFor(t, 2*membership.PeerLeaseDuration, func() bool { return p.machine.HasPeerLeaseExpired(p.Now()) })
	if err := operation.Err(); err != nil {
		return false, err
	}
	if err := t.Offload(p.options.Frontend.StopGuests); err != nil {
		return true, fmt.Errorf("stop the VMs: %w", err)
	}
	if _, err := checkImagesProcedure.Call(t, s.Connection, peer.Empty{}); err != nil { // The VMs may have taken long to stop.
		return true, err
	}
	// A refusal would now restart the VMs in vain, so the requests and the sync may each take as long as a working disk may.
	if err := p.quiesce(t, s, drainTimeout+2*p.options.DiskTimeout); err != nil {
		return true, err
	}
	if err := p.exchangeClientHistories(t, s, p.catalog.ListVolumeIDs()); err != nil { // The peer may restore a VM as soon as it serves.
		return true, err
	}
	if err := operation.Err(); err != nil {
		return true, fmt.Errorf("%w, so the roles stay, and the VMs start again", err)
	}
	if s.Err() != nil || !p.machine.IsInSync() || !p.canRecordHandover(s) {
		return true, errors.New("the pair left the in-sync state, or lost the witness, during the switchover")
	}
	p.machine.BeginHandover()
	return true, nil
}

// ForcePromote makes this node the sole primary, on the operator's word that the peer is down.
// A node that already serves alone stores a promotion too, since the peer may hold an earlier one.
func (p *Pair) ForcePromote(t *task.Task, operation admin.Operation) error {
	if p.isStarting() {
		return errStarting
	}
	if err := p.checkPeerIsDown(t, operation); err != nil {
		return err
	}
	if p.machine.GetState().Record.Term == 0 {
		return membership.ErrNoRecord
	}
	isServing := p.policy.Serve
	if isServing && (p.machine.HasSession() || faultpoint.IsActive("serving-node-stores-no-promotion")) {
		return nil // A connected peer holds this node's record.
	}
	if err := p.lockCatalog(t, operation); err != nil {
		return err
	}
	p.logger.Warn("forced promotion")
	if s := p.session; s != nil {
		s.Close(errMembershipChanged)
	}
	isIntact, err := p.acceptContent(t, isServing)
	p.catalogLock.Unlock()
	if err != nil {
		return err
	}
	if p.machine.HasSession() {
		return errors.New("the peer has just connected")
	}
	if isServing && !p.policy.Serve {
		return errNotServing // Nothing has ruled out another server.
	}
	p.machine.ForcePromotion(isIntact, p.Now())
	if err = p.awaitStored(t); err == nil {
		err = p.awaitServing(t)
	}
	if err != nil {
		return fmt.Errorf("the promotion is past cancelling, but: %w", err)
	}
	p.awaitExports(t)
	return nil
}

// acceptContent makes the catalog and the volumes authorities as they are. It reports whether they hold everything that they once did.
// Those of a node that isServing stay unchanged. The caller holds catalogLock.
func (p *Pair) acceptContent(t *task.Task, isServing bool) (isIntact bool, err error) {
	isIntact = p.catalog.IsTrusted()
	// A stale catalog may give such an image to an earlier volume of the same name.
	if err := p.completeUnlistedImages(t, p.catalog.ListVolumeIDs(), p.getPromotionResolver()); err != nil {
		p.logger.Error("cannot replay logged writes; the adoption of their image tries again", "error", err)
	}
	if err := p.catalog.ForceTrust(t); err != nil {
		return false, err
	}
	health, state := p.getHealth(t), p.machine.GetState()
	isRolledBack := state.MayBeRolledBack()
	isIntact = isIntact && !health.IsOutdated && !health.IsRestored
	if isServing {
		return isIntact, nil
	}
	wasListedAlone := p.machine.IsPrimary() && p.machine.GetState().Record.Degraded
	return isIntact, p.runOnVolumes(t, func(t *task.Task, v *volume) error {
		switch {
		case !v.Replica.IsIncomplete():
			return v.PrepareForcedPromotion(t, isRolledBack)
		case isRolledBack && state.Defect != membership.Inconsistent: // Otherwise the copy may stem from the resync.
			return v.Replica.MarkOutdated(t)
		case wasListedAlone:
			return nil // The copied blocks may hold acknowledged writes that are durable only here.
		}
		return v.MarkCopyProvisional(t)
	})
}

// checkPeerIsDown watches the peer's connection and the witness for signs of life, unless this node serves.
func (p *Pair) checkPeerIsDown(t *task.Task, operation admin.Operation) error {
	startedAt := p.Now()
	describeEvidence := func() string {
		if faultpoint.IsActive("promote-beside-lease-holder") {
			return ""
		}
		return p.machine.DescribeRunningServer(startedAt)
	}
	isDecided := func() bool {
		return p.policy.Serve || p.machine.HasSession() || describeEvidence() != "" || operation.Err() != nil
	}
	hasEnded := p.waitFor(t, promotionWatchTimeout, func() bool { return isDecided() || p.stopping || p.machine.HasRuledOutOtherServer(startedAt, p.Now()) })
	switch {
	case operation.Err() != nil:
		return admin.ErrCancelled
	case p.stopping:
		return errNotServing
	case p.policy.Serve && (p.machine.HasSession() || describeEvidence() == ""):
		return nil
	case p.machine.HasSession():
		return errors.New("the peer is connected, so it is not down: use `twindisk switchover`, or wait for the resync")
	case describeEvidence() != "":
		return fmt.Errorf("the other node is not down, so let the nodes connect, or stop it first: %s", describeEvidence())
	case !hasEnded:
		return fmt.Errorf("the witness's replies in %v do not show whether the other node is down: repeat the command", promotionWatchTimeout)
	}
	return nil
}

// DiscardLocalWrites lets this node rejoin after its peer's forced promotion.
func (p *Pair) DiscardLocalWrites(t *task.Task) error {
	if p.isStarting() {
		return errStarting
	}
	// A node that learns of the promotion only after the command would still need it.
	state := p.machine.GetState()
	hasLearned := state.Defect == membership.Diverged || p.machine.HasSession() || state.Record.IsForced && !p.machine.IsPrimary()
	if !hasLearned || state.IsContested && p.machine.IsPrimary() {
		return errors.New("this node has not learned that its peer is the primary: let the peer serve and reach this node, then repeat the command")
	}
	p.machine.DiscardLocalWrites()
	return p.awaitStored(t)
}

// ConfirmPair implements admin.Service.ConfirmPair.
func (p *Pair) ConfirmPair() error {
	if p.isStarting() {
		return errStarting
	}
	if err := p.machine.ConfirmPair(p.Now()); err != nil {
		return err
	}
	p.logger.Warn("an operator has confirmed the pair")
	return nil
}

// DisconnectPeer ends the control connection and its links because of reason. The nodes then connect again.
func (p *Pair) DisconnectPeer(reason error) {
	if s := p.session; s != nil {
		s.Close(reason)
		p.step()
	}
}
