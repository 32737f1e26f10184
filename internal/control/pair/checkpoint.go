package pair

import (
	"slices"
	"time"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/control/membership"
	"twindisk/internal/storage/metadata"
)

const (
	// A sync can stall the whole disk, so checkpoints are spaced such that their syncs take
	// one part in syncSpacing of the time, and stay out of the 99th percentile. The maximum
	// bounds the records that a crash leaves to compare, and the age up to which a restored backup goes unnoticed.
	checkpointInterval, maxCheckpointInterval = 500 * time.Millisecond, 2 * time.Second
	syncSpacing                               = 300
	// syncStagger lets guest writes reach the disk between the syncs of a periodic checkpoint.
	syncStagger, maxStaggerDuration = 2 * time.Millisecond, 100 * time.Millisecond
	// idleCheckpointInterval bounds the age of an idle pair's backup that still has the current number.
	idleCheckpointInterval = 5 * time.Second
	// publishInterval adds to the age up to which a restore of both nodes goes unnoticed. The secondary
	// publishes less often, only in case the primary cannot reach the witness.
	publishInterval, secondaryPublishInterval = time.Second, 5 * time.Second
	// readOnlyFailureCount publications outlast an election at the witness.
	readOnlyFailureCount = 3
)

// checkpointScope selects the volumes of a checkpoint, and its pace.
type checkpointScope uint8

const (
	// periodic selects the volumes whose guests have not flushed for a while, and staggers their syncs.
	periodic checkpointScope = iota
	writtenVolumes
	allVolumes
)

type checkpointer struct {
	// pollLock keeps an earlier pollVolumes from replacing the results of a later one.
	pollLock       task.Mutex
	checkpointLock task.Mutex
	checkpointedAt time.Duration
	// syncDuration is the total duration of the syncs of the latest checkpoint.
	syncDuration time.Duration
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
		p.pollVolumes(t)
		isSpaced := p.Now() >= p.checkpointedAt+min(syncSpacing*p.syncDuration, maxCheckpointInterval)
		hasWritten := func(v *volume) bool { return v.polled.isCheckpointDue || v.polled.logOffset > v.getStoredLogOffset() }
		isDue := isSpaced && slices.ContainsFunc(p.volumes, hasWritten) ||
			p.Now() > p.checkpointedAt+idleCheckpointInterval && !faultpoint.IsActive("idle-pair-keeps-checkpoint")
		switch s := p.session; {
		case !isDue:
		case s != nil && s.IsReady() && (p.policy.Serve || p.resync.isRunning && !faultpoint.IsActive("checkpoint-only-while-serving")):
			if err := p.checkpoint(t, s, periodic); err != nil {
				s.Close(err)
			}
		case p.policy.Serve:
			// Alone, every write is synced already. The superblock still takes the logs' offsets.
			_, _ = p.advanceCheckpoint(t)
		}
	}
}

// checkpoint syncs the volumes in scope on both nodes, and has both store a new number with
// the offsets of their logs. A disk that shows a lower number has therefore been rolled back.
func (p *Pair) checkpoint(t *task.Task, s *session, scope checkpointScope) error {
	if err := s.Lock(t, &p.checkpointLock); err != nil {
		return err
	}
	defer p.checkpointLock.Unlock()
	volumes := slices.DeleteFunc(p.listVolumes(), func(v *volume) bool { return v.linkedIn != s || scope == periodic && !v.polled.isCheckpointDue })
	if err := s.Run(t, func(t *task.Task) error { return p.syncVolumes(t, s, volumes, scope) }); err != nil {
		return err
	}
	if scope == periodic && !p.policy.Serve {
		// The node may have yet to compare its number with the witness's, and must not overtake that.
		p.checkpointedAt = p.Now()
		return nil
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

// syncVolumes runs the syncs of a checkpoint. Slow ones overlap even if staggered, and so share the disk's cache flushes.
func (p *Pair) syncVolumes(t *task.Task, s *session, volumes []*volume, scope checkpointScope) error {
	var group task.Group
	p.syncDuration = 0
	for index, v := range volumes {
		if scope == periodic && index > 0 {
			t.Sleep(min(syncStagger, maxStaggerDuration/time.Duration(len(volumes))))
		}
		group.Go(t, volumeParallelism, func(t *task.Task) error {
			startedAt := p.Now()
			err := s.Run(t, func(t *task.Task) error {
				return p.runOnVolume(t, v, func(t *task.Task) error {
					if scope != allVolumes && !v.NeedsCheckpoint() {
						return nil
					}
					return v.Checkpoint(t)
				})
			})
			p.syncDuration += p.Now() - startedAt
			return err
		})
	}
	return group.Wait(t)
}

func (p *Pair) advanceCheckpoint(t *task.Task) (uint64, error) {
	number := max(p.machine.GetState().Checkpoint, p.peerCheckpointFloor) + 1
	p.machine.ReachCheckpoint(number)
	p.checkpointedAt = p.Now()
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
