package pair

import (
	"twindisk/internal/membership"
	"twindisk/internal/replica"
	"twindisk/internal/task"
)

// This file tells the replays what the node learns about a rollback. A volume that may serve confirms its log by itself.

// replayResolver decides the conflicts between the payloads and the image of r, on its loop.
type replayResolver func(t *task.Task, r *replica.Replica)

func preferImage(t *task.Task, r *replica.Replica)     { r.PreferImage(t) }
func confirmLog(_ *task.Task, r *replica.Replica)      { r.ConfirmLog() }
func writeUndisputed(t *task.Task, r *replica.Replica) { r.WriteUndisputed(t) }

// replayState is the control loop's part of the evidence.
type replayState struct {
	// storedCheckpoint is the number with which the process has started, and lastCheckpoint that of the previous step.
	storedCheckpoint, lastCheckpoint uint64
	// wasOutdated means that the process has started outdated, or has found a rollback.
	wasOutdated bool
	// The volumes have been told of a rollback, of a divergence, and of the witness's confirmation.
	hasSentRollback, hasSentDivergence, hasSentConfirmation bool
}

// initializeReplayEvidence follows the creation of the membership machine, and precedes its first step.
func (p *Pair) initializeReplayEvidence() {
	state, volatile, evidence := p.machine.GetState(), p.machine.GetVolatileState(), &p.shared.Replicas.LogEvidence
	checkpoint := p.stored.Membership.Checkpoint
	p.replay = replayState{storedCheckpoint: checkpoint, lastCheckpoint: checkpoint, wasOutdated: state.Defect == membership.Outdated}
	evidence.IsUnconfirmed = !volatile.HasHeldLease && !volatile.IsUpToDate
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
		p.shared.Replicas.LogEvidence.RestoredCheckpoint.Store(p.replay.storedCheckpoint)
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
		if state.hasSentDivergence, resolve = true, writeUndisputed; state.wasOutdated {
			resolve = preferImage
		}
	case evidence.SoleCheckpoint != 0 && !state.wasOutdated && !state.hasSentConfirmation && p.machine.IsConfirmed() && p.isListed():
		state.hasSentConfirmation, resolve = true, confirmLog // A volume that has lost its metadata may not serve.
	default:
		return
	}
	p.Go(func(t *task.Task) { _ = p.resolveReplays(t, resolve) })
}

// getPromotionResolver decides by the node's own evidence of a rollback, since the operator has vouched for the rest.
func (p *Pair) getPromotionResolver() replayResolver {
	if p.machine.GetState().Defect == membership.Outdated {
		return preferImage
	}
	return confirmLog
}

// askWitnessForRollback is for a process whose membership machine does not run. It changes no stored state.
func (p *Pair) askWitnessForRollback(t *task.Task) {
	evidence, state := &p.shared.Replicas.LogEvidence, p.machine.GetState()
	if p.options.Witness == nil || !evidence.IsUnconfirmed {
		return
	}
	var snapshot membership.Snapshot
	if err := t.Offload(func() (err error) { snapshot, err = p.options.Witness.Read(); return err }); err != nil {
		p.logger.Warn("cannot ask the witness whether the metadata was rolled back", "error", err)
		return
	}
	for _, known := range []membership.Checkpoint{snapshot.Checkpoints[p.options.Self], snapshot.Lease.Checkpoint} {
		if known.Disk == state.Disk && known.Number > state.Checkpoint {
			evidence.RestoredCheckpoint.Store(p.replay.storedCheckpoint)
			return
		}
	}
	// A witness that holds this node's record in the same incarnation has lost no checkpoint.
	evidence.IsUnconfirmed = snapshot.Record != state.Record || snapshot.Record.Incarnation != snapshot.Incarnation || state.Defect != membership.NoDefect
}

// getOfflineResolver follows askWitnessForRollback. Nothing can confirm the log of a diverged node any more.
func (p *Pair) getOfflineResolver() replayResolver {
	if p.shared.Replicas.LogEvidence.RestoredCheckpoint.Load() != 0 {
		return preferImage
	}
	if defect := p.machine.GetState().Defect; p.shared.Replicas.LogEvidence.IsUnconfirmed && defect != membership.Outdated && defect != membership.Diverged {
		return writeUndisputed
	}
	return p.getPromotionResolver()
}

func (p *Pair) resolveReplays(t *task.Task, resolve replayResolver) error {
	return p.runOnVolumes(t, func(t *task.Task, v *volume) error { resolve(t, v.Replica); return nil })
}
