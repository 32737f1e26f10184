package pair

import (
	"cmp"
	"errors"
	"fmt"
	"time"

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
)

var errStarting = admin.Errorf(admin.Unavailable, "this node is still starting: see `twindisk status`")

var errNotServing = admin.Errorf(admin.Unavailable, "this node is not serving: see `twindisk status`")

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

// addErrorCode gives the error of a command that was forwarded the code of the peer's handler, or that of a lost connection.
func addErrorCode(err error) error {
	if remote, isRemote := errors.AsType[*peer.RemoteError](err); isRemote {
		return admin.Errorf(cmp.Or(remote.Code, admin.Failed), "%w", err)
	} else if err != nil {
		return admin.Errorf(admin.Unavailable, "%w", err)
	}
	return nil
}

// BecomePrimary is ExchangeRoles unless this node serves. A primary that does not may have been replaced.
func (p *Pair) BecomePrimary(t *task.Task, mode admin.SwitchoverMode, operation admin.Operation) error {
	if p.machine.IsPrimary() {
		if err := p.awaitServingUnlessCancelled(t, operation); p.machine.IsPrimary() {
			return err
		}
	}
	return p.ExchangeRoles(t, mode, operation)
}

// ExchangeRoles needs an in-sync pair. No data moves.
func (p *Pair) ExchangeRoles(t *task.Task, mode admin.SwitchoverMode, operation admin.Operation) error {
	if mode != admin.KeepVMsIfPossible && mode != admin.RoleOnly && mode != admin.RestartVMs {
		return admin.Errorf(admin.InvalidRequest, "the mode is %.40q, expected %q, %q or none", mode, admin.RoleOnly, admin.RestartVMs)
	}
	if p.describeClients().FollowRole {
		if mode == admin.RoleOnly {
			return fmt.Errorf("the hooks of node %s move its VMs with the role, so --role-only is not possible: "+
				"on_check must print `features per-vm` on both nodes", p.options.Self)
		}
		mode = admin.RestartVMs
	}
	p.awaitWitness(t, operation)
	// The peer's heartbeat may bring a new record before the witness's reply does.
	if p.machine.IsInSync() && p.machine.IsWitnessReachable() && !p.machine.IsConfirmed() {
		p.waitFor(t, confirmationTimeout, p.machine.IsConfirmed)
	}
	s, before := p.session, p.machine.GetState().Record
	if !p.machine.IsInSync() || !p.canRecordHandover(s) || p.isSwitching {
		return admin.ErrSwitchoverUnavailable
	}
	var hasBegun bool
	err := operation.Err()
	if err == nil && p.machine.IsPrimary() {
		hasBegun, err = p.handOver(t, s, mode, operation)
	} else if err == nil {
		err = p.forwardSwitchover(t, s, mode, operation)
	}
	hasSwitched := func() bool { return p.machine.GetState().Record.Primary != before.Primary }
	isWithdrawn := func() bool {
		hasReconnected := p.session != s && p.machine.IsInSync() // A primary with a pending handover cannot.
		return !hasSwitched() && (hasReconnected || hasBegun && p.machine.GetState().Pending == membership.NoSwap)
	}
	if err == nil {
		p.waitFor(t, commandTimeout, func() bool { return isWithdrawn() || hasSwitched() && p.machine.IsInSync() && !p.exporter.IsApplying() })
	}
	switch {
	case err != nil || hasSwitched():
	case isWithdrawn() || hasBegun && p.machine.WithdrawUnsentSwap():
		err = errors.New("the witness did not record the switchover, so the roles stay: see `twindisk status`")
	default:
		err = errors.New("the witness did not record the switchover, which is past cancelling and may still take effect: see `twindisk status`")
	}
	if err != nil && hasBegun && mode == admin.RestartVMs && p.machine.IsPrimary() && !hasSwitched() {
		_ = t.Offload(func() error { p.options.Frontend.StartGuests(); return nil })
	}
	return err
}

// awaitWitness gives each node of an in-sync pair time to repeat a failed call, whose timeout is shorter than a slow witness may take.
func (p *Pair) awaitWitness(t *task.Task, operation admin.Operation) {
	p.waitFor(t, admin.SwitchoverWitnessTimeout, func() bool {
		return !p.machine.IsInSync() || operation.Err() != nil || p.machine.IsWitnessReachable() && !p.session.GetPeerHealth().LacksWitness
	})
}

// canRecordHandover reports that both nodes of s reach a witness that holds the current record, and accepts writes.
func (p *Pair) canRecordHandover(s *session) bool {
	return p.machine.IsWitnessReachable() && p.machine.IsConfirmed() && !p.isWitnessReadOnly() && !s.GetPeerHealth().LacksWitness
}

// handOver reports whether it has come as far as stopping the VMs, if mode asks for that.
func (p *Pair) handOver(
	t *task.Task, s *session, mode admin.SwitchoverMode, operation admin.Operation,
) (hasBegun bool, err error) {
	p.isSwitching = true
	defer func() {
		p.isSwitching, p.isPaused = false, p.stopping
		p.step()
	}()
	if _, err := checkImagesProcedure.Call(t, s.Connection, peer.Empty{}); err != nil {
		return false, err
	}
	// A slow disk does most of its work, or fails, while the VMs still run.
	if err := p.checkpoint(t, s, allVolumes); err != nil {
		return false, err
	}
	// The swap would otherwise wait for the lease after the connection has ended, or be voided by the one for the hosts.
	p.waitFor(t, 2*membership.PeerLeaseDuration, func() bool {
		return p.machine.HasPeerLeaseExpired(p.Now()) && !p.machine.HasOutdatedHosts()
	})
	if err := operation.Err(); err != nil {
		return false, err
	}
	if mode == admin.RestartVMs {
		if err := t.Offload(p.options.Frontend.StopGuests); err != nil {
			return true, fmt.Errorf("stop the VMs: %w", err)
		}
		// The VMs may have taken long to stop.
		if _, err := checkImagesProcedure.Call(t, s.Connection, peer.Empty{}); err != nil {
			return true, err
		}
	}
	p.awaitWitness(t, operation)
	// A refusal would now restart the VMs in vain, so the requests and the sync may each take as long as a working disk may.
	if err := p.quiesce(t, s, drainTimeout+2*p.options.DiskTimeout); err != nil {
		return true, err
	}
	if err := operation.Err(); err != nil {
		return true, fmt.Errorf("%w, so the roles stay, and any stopped VM starts again", err)
	}
	if s.Err() != nil || !p.machine.IsInSync() || !p.canRecordHandover(s) {
		return true, errors.New("the pair left the in-sync state, or lost the witness, during the switchover")
	}
	p.machine.BeginHandover()
	return true, nil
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
