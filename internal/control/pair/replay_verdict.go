package pair

import (
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/storage/format4/replica"
)

// This file tells the replays what the node learns about a rollback. A volume that may serve confirms its log by itself.

// replayResolver decides the conflicts between the payloads and the image of r, on its loop.
type replayResolver func(t *task.Task, r *replica.Replica)

func preferImage(t *task.Task, r *replica.Replica)       { r.PreferImage(t) }
func confirmLog(_ *task.Task, r *replica.Replica)        { r.ConfirmLog() }
func confirmResumedLog(_ *task.Task, r *replica.Replica) { r.ConfirmResumedLog() }
func keepWaiting(*task.Task, *replica.Replica)           {}
func writeUndisputed(t *task.Task, r *replica.Replica)   { r.WriteUndisputed(t) }

// replayState is the control loop's part of the evidence.
type replayState struct {
	// lastCheckpoint is the number of the previous step.
	lastCheckpoint uint64
	// wasOutdated means that the process has started outdated, or has found a rollback.
	wasOutdated bool
	// The volumes have been told of a rollback, of a divergence, and of the witness's confirmation.
	hasSentRollback, hasSentDivergence, hasSentConfirmation bool
}

// initializeReplayEvidence follows the creation of the membership machine, and precedes its first step.
func (p *Pair) initializeReplayEvidence() {
	state, volatile, evidence := p.machine.GetState(), p.machine.GetVolatileState(), &p.shared.Replicas.LogEvidence
	checkpoint := p.stored.Membership.Checkpoint
	p.replay = replayState{lastCheckpoint: checkpoint, wasOutdated: state.Defect == membership.Outdated}
	evidence.StoredCheckpoint, evidence.IsUnconfirmed = checkpoint, !volatile.HasHeldLease && !volatile.IsUpToDate
	if state.Defect == membership.NoDefect && state.Record.Degraded && p.isListed() {
		evidence.SoleCheckpoint = checkpoint
	}
	p.detectRestoredCheckpoint()
}

func (p *Pair) isListed() bool { return new(p.machine.GetHello()).IsListed() }

// detectRestoredCheckpoint relies on an outdated or diverged node raising its checkpoint number only to one that it has lost.
func (p *Pair) detectRestoredCheckpoint() {
	state := p.machine.GetState()
	if state.Checkpoint > p.replay.lastCheckpoint && (state.Defect == membership.Outdated || state.Defect == membership.Diverged) {
		p.replay.wasOutdated = true
		evidence := &p.shared.Replicas.LogEvidence
		evidence.RestoredCheckpoint.Store(evidence.StoredCheckpoint)
	}
	p.replay.lastCheckpoint = state.Checkpoint
}

// updateReplays is a part of each step. It acts on evidence at once, since the next process could not find it again.
func (p *Pair) updateReplays() {
	p.shared.Replicas.GroupLog.SetCheckpoint(p.stored.Membership.Checkpoint)
	if p.detectRestoredCheckpoint(); p.isStarting() || p.stopping {
		return
	}
	state, evidence := &p.replay, &p.shared.Replicas.LogEvidence
	var resolve replayResolver
	switch {
	case evidence.RestoredCheckpoint.Load() != 0 && !state.hasSentRollback:
		state.hasSentRollback, resolve = true, preferImage
	case p.machine.GetState().Defect == membership.Diverged && !state.hasSentDivergence:
		if state.hasSentDivergence, resolve = true, writeUndisputed; state.wasOutdated || p.machine.GetState().IsRolledBack {
			resolve = preferImage
		}
	case state.hasSentConfirmation || !p.machine.IsConfirmed() || p.machine.HasSentPromotion():
		return // The record of a promotion is confirmed even at an empty witness, which knows of no rollback.
	case state.wasOutdated && evidence.RestoredCheckpoint.Load() == 0 && p.isListed():
		state.hasSentConfirmation, resolve = true, confirmResumedLog
	case evidence.SoleCheckpoint != 0 && !state.wasOutdated && p.isListed():
		state.hasSentConfirmation, resolve = true, confirmLog // A volume that has lost its metadata may not serve.
	default:
		return
	}
	p.Go(func(t *task.Task) { _ = p.resolveReplays(t, resolve) })
}

// getPromotionResolver decides by the node's own evidence of a rollback, since the operator has vouched for the rest.
func (p *Pair) getPromotionResolver() replayResolver {
	if new(p.machine.GetState()).MayBeRolledBack() {
		return preferImage
	}
	return confirmLog
}

// askWitnessForRollback is for a process whose membership machine does not run. It changes no stored state.
// It returns false if the log is unconfirmed and the witness cannot be read.
func (p *Pair) askWitnessForRollback(t *task.Task) (hasAnswer bool) {
	evidence, state := &p.shared.Replicas.LogEvidence, p.machine.GetState()
	if p.options.Witness == nil || !evidence.IsUnconfirmed {
		return !evidence.IsUnconfirmed
	}
	var snapshot membership.Snapshot
	if err := t.Offload(func() (err error) { snapshot, err = p.options.Witness.Read(); return err }); err != nil {
		p.logger.Warn("cannot ask the witness whether the metadata was rolled back", "error", err)
		return false
	}
	for _, known := range []membership.Checkpoint{snapshot.Checkpoints[p.options.Self], snapshot.Lease.Checkpoint} {
		if known.Disk == state.Disk && known.Number > state.Checkpoint {
			evidence.RestoredCheckpoint.Store(evidence.StoredCheckpoint)
			return true
		}
	}
	// A witness that holds this node's record in the same incarnation has lost no checkpoint.
	evidence.IsUnconfirmed = snapshot.Record != state.Record || snapshot.Record.Incarnation != snapshot.Incarnation || state.Defect != membership.NoDefect
	return true
}

// getOfflineResolver takes the result of askWitnessForRollback. Nothing can confirm the log of a diverged node any more.
func (p *Pair) getOfflineResolver(hasAnswer bool) replayResolver {
	if p.shared.Replicas.LogEvidence.RestoredCheckpoint.Load() != 0 {
		return preferImage
	}
	defect := p.machine.GetState().Defect
	if !hasAnswer && defect != membership.Diverged {
		return keepWaiting // Any block may hold a later write that equals the version before its payload, as after a discard.
	}
	if p.shared.Replicas.LogEvidence.IsUnconfirmed && defect != membership.Outdated && defect != membership.Diverged {
		return writeUndisputed
	}
	return p.getPromotionResolver()
}

func (p *Pair) resolveReplays(t *task.Task, resolve replayResolver) error {
	return p.runOnVolumes(t, func(t *task.Task, v *volume) error { resolve(t, v.Replica); return nil })
}
