package pair

import (
	"slices"
	"time"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/control/metadata"
	"twindisk/internal/storage/wal"
)

// This file numbers the states of both nodes' stores. A disk that shows a lower number has been rolled back.

const (
	// checkpointInterval bounds the age up to which a backup of a busy node still has the current number.
	checkpointInterval = 500 * time.Millisecond
	// idleCheckpointInterval bounds the age of an idle pair's backup that still has the current number.
	idleCheckpointInterval = 5 * time.Second
	// publishInterval adds to the age up to which a restore of both nodes goes unnoticed. The secondary
	// publishes less often, only in case the primary cannot reach the witness.
	publishInterval, secondaryPublishInterval = time.Second, 5 * time.Second
	// readOnlyFailureCount publications outlast an election at the witness.
	readOnlyFailureCount = 3
)

// checkpointScope selects the volumes whose progress a checkpoint saves.
type checkpointScope uint8

const (
	// comparedVolumes selects those whose resync has advanced.
	comparedVolumes checkpointScope = iota
	allVolumes
)

type checkpointer struct {
	checkpointLock task.Mutex
	checkpointedAt time.Duration
	// checkpointedPosition is that of the log at the latest number.
	checkpointedPosition wal.Position
	// peerCheckpointFloor is the peer's number when it connected. Both continue above it.
	peerCheckpointFloor uint64
	// published is what the witness last accepted from this process.
	published [2]membership.Checkpoint
	// publishErr is the latest of publishFailureCount consecutive failures while the witness answered reads.
	publishErr          error
	publishFailureCount int
}

func (p *Pair) runCheckpoints(t *task.Task) {
	for p.sleep(t, checkpointInterval) {
		isDue := p.shared.Store.GetLogPosition() != p.checkpointedPosition || p.resync.isRunning ||
			p.Now() > p.checkpointedAt+idleCheckpointInterval && !faultpoint.IsActive("idle-pair-keeps-checkpoint")
		switch s := p.session; {
		case !isDue:
		case s != nil && s.IsReady() && p.policy.Serve:
			if err := p.checkpoint(t, s, comparedVolumes); err != nil {
				s.Close(err)
			}
		case s != nil && s.IsReady() && p.resync.isRunning && !faultpoint.IsActive("checkpoint-only-while-serving"):
			// The node may have yet to compare its number with the witness's, and must not overtake that.
			if err := p.saveProgress(t, s, comparedVolumes); err != nil {
				s.Close(err)
			}
		case p.policy.Serve:
			_, _ = p.advanceCheckpoint(t)
		}
	}
}

// checkpoint saves the progress of the volumes in scope, and has both nodes store a new number.
func (p *Pair) checkpoint(t *task.Task, s *session, scope checkpointScope) error {
	if err := s.Lock(t, &p.checkpointLock); err != nil {
		return err
	}
	defer p.checkpointLock.Unlock()
	if err := p.saveProgress(t, s, scope); err != nil {
		return err
	}
	number, err := p.advanceCheckpoint(t)
	if err == nil {
		_, err = storeCheckpointProcedure.Call(t, s.Connection, checkpointRequest{Number: number, Cursor: p.verifier.GetCursor()})
	}
	if err != nil {
		return err
	}
	return s.Run(t, func(t *task.Task) error {
		p.machine.LearnPeerCheckpoint(number)
		return p.awaitStored(t)
	})
}

// saveProgress runs Volume.SaveProgress for the linked volumes in scope.
func (p *Pair) saveProgress(t *task.Task, s *session, scope checkpointScope) error {
	volumes := slices.DeleteFunc(p.listVolumes(), func(v *volume) bool {
		return v.linkedIn != s || scope == comparedVolumes && !p.resync.isRunning && !v.hasProgress
	})
	return s.Run(t, func(t *task.Task) error {
		return task.ForEach(t, volumes, volumeParallelism, func(t *task.Task, v *volume) error {
			v.hasProgress = false
			return p.runOnVolume(t, v, func(t *task.Task) error {
				if scope == comparedVolumes && !v.HasProgress() {
					return nil
				}
				return v.SaveProgress(t)
			})
		})
	})
}

func (p *Pair) advanceCheckpoint(t *task.Task) (uint64, error) {
	number := max(p.machine.GetState().Checkpoint, p.peerCheckpointFloor) + 1
	p.machine.ReachCheckpoint(number)
	p.checkpointedAt, p.checkpointedPosition = p.Now(), p.shared.Store.GetLogPosition()
	return number, p.awaitStored(t)
}

// storeCheckpoint is the secondary's part of a checkpoint.
func (p *Pair) storeCheckpoint(t *task.Task, number uint64, cursor metadata.VerifyCursor) error {
	p.machine.ReachCheckpoint(number)
	p.machine.LearnPeerCheckpoint(number)
	p.verifier.SetCursor(cursor)
	return p.awaitStored(t)
}

// runCheckpointPublisher lets the witness expose an old disk even while the peer is away, or is old too.
func (p *Pair) runCheckpointPublisher(t *task.Task) {
	for p.sleep(t, publishInterval) {
		// A node that has not yet compared its number with the witness's must not lower that.
		if p.policy.Serve && p.stored.Membership.Defect == membership.NoDefect || p.machine.IsInSync() {
			p.publishCheckpoints(t)
		}
		if !p.machine.IsPrimary() && p.publishErr == nil {
			t.Sleep(secondaryPublishInterval - publishInterval)
		}
	}
}

// publishCheckpoints passes the checkpoints of both nodes to the witness, if they have changed.
func (p *Pair) publishCheckpoints(t *task.Task) {
	current := p.machine.GetCheckpoints()
	if current == p.published {
		return
	}
	p.publishErr = t.Offload(func() error { return p.options.Witness.PublishCheckpoints(current) })
	if p.publishErr == nil {
		p.published = current
	}
	if p.publishFailureCount++; p.publishErr == nil || p.witnessErr != nil {
		p.publishFailureCount = 0
	}
	p.machine.SetWitnessRefusing(p.publishFailureCount > 0)
}

// isWitnessReadOnly reports that a swap would fail although reads succeed. The number changes even on an idle pair, so publishing it tests that.
func (p *Pair) isWitnessReadOnly() bool {
	return p.publishFailureCount >= readOnlyFailureCount && p.witnessErr == nil
}
