package replica

import (
	"errors"
	"math"
	"sort"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/volumestate"
	"twindisk/internal/storage/wal"
)

// This file says how far a replica can be trusted.

// NeedsFullComparison reports that no dirty set describes how a replica in condition differs from its peer.
func NeedsFullComparison(condition volumestate.Condition) bool {
	return condition != volumestate.Current
}

// GetCondition returns how far the replica can be trusted. Any goroutine may call it.
func (r *Replica) GetCondition() volumestate.Condition {
	return volumestate.Condition(r.condition.Load())
}

// SetCondition durably changes the condition. After an error, the replica is current only if it was before.
// If condition needs a full comparison, the whole volume becomes dirty, and no write may be pending.
func (r *Replica) SetCondition(t *task.Task, condition volumestate.Condition) error {
	err := r.storeCondition(t, condition)
	if err != nil || !r.store.isStarted.Load() || condition == volumestate.Current && faultpoint.IsActive("stale-state-hides-readmission") {
		return err
	}
	// No replay restores a condition, so the log must expose any earlier state. An outdated one would make the peer a source.
	if err := r.MakeRoom(t); err != nil {
		return err
	}
	r.logGeneration()
	return r.syncLog(t)
}

func (r *Replica) logGeneration() {
	r.logEntry(&entry{kind: kindStored, position: Position(r.state.GetGeneration())}, nil)
}

// repeatGeneration is a part of Store.Start, since a crash may have interrupted SetCondition before its entry.
// If the log starts at the state's LogOffset, it already exposes each outdated state: see lockCheckpoint.
func (r *Replica) repeatGeneration(*task.Task) error {
	mayReplayEarlierState := r.store.log.GetStart() < wal.Offset(r.state.LogOffset)
	if r.state.Condition == volumestate.Current && mayReplayEarlierState && !faultpoint.IsActive("start-omits-generation") {
		r.logGeneration()
	}
	return nil
}

func (r *Replica) storeCondition(t *task.Task, condition volumestate.Condition) error {
	// A replay of earlier entries must not shrink the new dirty set. The sync may wait for a checkpoint, so it precedes the lock.
	if r.lastOffset != 0 {
		if err := r.syncLog(t); err != nil {
			return err
		}
	}
	if rejectsPayloads(condition) || rejectsPayloads(combineConditions(r.state.Condition, condition)) {
		r.writeBack.lock.Lock(t)
		defer r.writeBack.lock.Unlock()
	}
	if err := r.lockCheckpoint(t, condition); err != nil {
		return err
	}
	defer r.checkpointLock.Unlock()
	if condition == volumestate.Current {
		return r.storeCurrent(t)
	}
	r.applyCondition(condition)
	_, err := r.checkpointLocked(t, false)
	return err
}

// storeCurrent requires checkpointLock. GetCondition returns Current only once that is durable, since
// callers skip the store for a current replica. A worse condition instead takes effect before its store.
func (r *Replica) storeCurrent(t *task.Task) error {
	previous, hadForeignContent := r.state.Condition, r.state.HasForeignContent
	r.state.Condition, r.state.HasForeignContent = volumestate.Current, false
	r.expectRejectedPayloads()
	_, err := r.checkpointLocked(t, false)
	if err != nil && !faultpoint.IsActive("current-without-stored-state") {
		r.state.Condition, r.state.HasForeignContent = previous, hadForeignContent
	}
	r.condition.Store(uint32(r.state.Condition))
	return err
}

// lockCheckpoint takes checkpointLock, unless it fails. It gives a readmission a higher LogOffset than any outdated state has.
func (r *Replica) lockCheckpoint(t *task.Task, condition volumestate.Condition) error {
	for {
		r.checkpointLock.Lock(t)
		isReadmission := condition == volumestate.Current && r.state.Condition == volumestate.Outdated && r.store.isStarted.Load()
		hasAdvanced := r.store.log.GetDurable().Offset > wal.Offset(r.state.LogOffset)
		if !isReadmission || hasAdvanced || faultpoint.IsActive("readmission-keeps-log-offset") {
			return nil
		}
		r.checkpointLock.Unlock()
		if err := r.Advance(t, r.position); err != nil {
			return err
		}
	}
}

// rejectsPayloads reports that a replica in condition may have later writes than its log.
func rejectsPayloads(condition volumestate.Condition) bool {
	return (condition == volumestate.RolledBack || condition == volumestate.NeverCopied) && !faultpoint.IsActive("replay-rolled-back-log")
}

// combineConditions returns the condition that follows previous, so that a further defect does not hide a worse one.
func combineConditions(previous, added volumestate.Condition) volumestate.Condition {
	isEither := func(condition volumestate.Condition) bool { return previous == condition || added == condition }
	switch {
	case added == volumestate.Current:
		return added
	case isEither(volumestate.NeverCopied):
		return volumestate.NeverCopied
	case isEither(volumestate.RolledBack):
		return volumestate.RolledBack
	case isEither(volumestate.Outdated) && !faultpoint.IsActive("replaced-image-hides-outdated"):
		return volumestate.Outdated
	}
	return added
}

// applyCondition changes only the memory.
func (r *Replica) applyCondition(condition volumestate.Condition) {
	condition = combineConditions(r.state.Condition, condition)
	r.state.Condition, r.state.HasForeignContent = condition, r.state.HasForeignContent && condition == volumestate.NeverCopied
	r.condition.Store(uint32(condition))
	if NeedsFullComparison(condition) {
		r.state.Dirty.Add(rangeset.Range{Count: r.state.GetBlockCount()})
		r.clearBitmaps()
	}
	if NeedsFullComparison(condition) && condition != volumestate.ImageReplaced {
		r.closeOpenRecords()
	}
	if rejectsPayloads(condition) {
		r.RejectPayloads()
	}
	if condition == volumestate.RolledBack && !faultpoint.IsActive("rollback-keeps-unknown-sums") {
		r.rejectUnknownSums()
	}
}

// closeOpenRecords is for an image that need not be the one that those writes were changing, so no content may pass as torn.
func (r *Replica) closeOpenRecords() { r.open.removeBetween(1, math.MaxUint64, r.storeSums) }

// CloseUnprovenRecords durably ends the open records of a replaced image, where no current peer decides them.
func (r *Replica) CloseUnprovenRecords(t *task.Task) error {
	if r.state.Condition != volumestate.ImageReplaced || r.open.blocks.IsEmpty() || faultpoint.IsActive("replaced-image-may-be-torn") {
		return nil
	}
	r.closeOpenRecords()
	_, err := r.Checkpoint(t)
	return err
}

// rejectUnknownSums makes the segments bad in which a block has no checksum, since the lost entries may have had one.
// That changes nothing for a block that matches its checksum.
func (r *Replica) rejectUnknownSums() {
	blocks := rangeset.Range{Count: r.state.GetBlockCount()}
	for first := int64(0); first < blocks.Count; first += checksum.SegmentBlockCount {
		segment := blocks.Intersect(rangeset.Range{First: first, Count: checksum.SegmentBlockCount})
		if r.state.Table.HasUnknown(segment.First, segment.Count) {
			r.state.Bad.Add(segment)
		}
	}
}

// Evidence is what a replica tells about a restore of its node's other metadata.
type Evidence struct {
	Condition volumestate.Condition
	// Position is Summary.SharedPosition.
	Position Position
	// HasServedAlone means that the replica has closed a guest's write without its peer since the last resync.
	HasServedAlone bool
}

// GetEvidence follows Open.
func (r *Replica) GetEvidence() Evidence {
	isInUse := r.state.Condition == volumestate.Current && r.state.Stage == volumestate.Finished
	// A converted replica may be dirty although it has not served alone.
	hasServedAlone := isInUse && !r.state.Dirty.IsEmpty() && r.position >= seriesGap
	return Evidence{Condition: r.state.Condition, Position: r.getSharedPosition(), HasServedAlone: hasServedAlone}
}

// ReadEvidence is GetEvidence for a closed replica, on the loop of scheduler. It needs no image.
func (s *Store) ReadEvidence(t *task.Task, scheduler *task.Scheduler, volumeID uint64, metadataPrefix string) (_ Evidence, err error) {
	r := New(s, scheduler, volumeID, Paths{MetadataPrefix: metadataPrefix})
	if r.state, err = volumestate.Open(t, s.GetStateOptions(scheduler, volumeID, metadataPrefix)); err != nil {
		return Evidence{}, err
	}
	loss, err := r.replayState(t)
	r.Image.payloads.clear()
	return r.GetEvidence(), errors.Join(loss, err, r.state.Close(t))
}

// MarkFinished precedes the first request of a guest, so it is durable with the record of any write.
func (r *Replica) MarkFinished() {
	if r.state.Stage != volumestate.Finished {
		r.commitIfRoom(entry{kind: kindFinish})
	}
}

// History is what a replica's metadata tells about the use of its volume, which a stale catalog may have forgotten.
type History struct {
	Stage volumestate.Stage
	// IsUnused means that the metadata is lost, or that it is the result of Create and of nothing later.
	IsUnused bool
	// InitializedSize is the largest size that the volume has had, up to the first block that has never had a checksum.
	InitializedSize int64
}

// GetHistory follows Open.
func (r *Replica) GetHistory() History {
	if r.hasLostState {
		return History{IsUnused: true}
	}
	history := History{Stage: r.state.Stage, IsUnused: r.position == 0 && r.state.Condition != volumestate.RolledBack}
	if r.state.Condition == volumestate.RolledBack && history.Stage == volumestate.Unfinished {
		history.Stage = volumestate.UnknownStage // The lost entries may have changed it.
	}
	// A growth makes the added checksums unknown, and zeroes the blocks in ascending order. A bad block may lack its checksum too.
	table, count := r.state.Table, r.state.GetBlockCount()
	if count > 0 && table.HasUnknown(count-1, 1) {
		count = int64(sort.Search(int(count), func(index int) bool { return table.HasUnknown(0, int64(index)+1) }))
	}
	history.InitializedSize = count * block.Size
	return history
}
