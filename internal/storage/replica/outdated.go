package replica

import (
	"errors"
	"time"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
)

// This file lets a replica carry on without its image. It is then Outdated: it still logs each write, so its position
// exposes a restore of either node, and its dirty set names the blocks that the image has missed.

// ImageError is a failed write or sync of an image. Unlike a failure of the log, it concerns only that volume.
type ImageError struct {
	Cause error
	// Time is that of the replica's scheduler.
	Time time.Duration
}

func (e *ImageError) Error() string { return e.Cause.Error() }
func (e *ImageError) Unwrap() error { return e.Cause }

// IsImageError reports that err has an ImageError.
func IsImageError(err error) bool {
	_, isFound := errors.AsType[*ImageError](err)
	return isFound
}

// GetLatestError returns nil unless a write or a sync has failed. Any goroutine may call it.
func (i *Image) GetLatestError() *ImageError { return i.latestError.Load() }

// After maxFailureRunLength failures in a row, changes skip an outdated image for skipPeriod after each further one.
const maxFailureRunLength, skipPeriod = 8, 250 * time.Millisecond

// skipsImage reports that a change is to fail without an attempt, which may take far longer than one that succeeds.
func (r *Replica) skipsImage() bool {
	isFailing := r.Image.failureRunLength >= maxFailureRunLength && r.Now() < r.Image.GetLatestError().Time+skipPeriod
	return isFailing && r.state.Condition == volumestate.Outdated
}

// MarkOutdated durably makes the replica Outdated, and adds missed to its dirty set.
func (r *Replica) MarkOutdated(t *task.Task, missed *rangeset.Set) error {
	r.state.Dirty.AddSet(missed)
	if !faultpoint.IsActive("bitmap-omits-missed-record") {
		r.MarkChangedSet(missed) // It adopts none of the peer's open records.
	}
	return r.SetCondition(t, volumestate.Outdated)
}

// CloseMissed is CloseRecord for a write that the image of an Outdated replica has failed. The table keeps its checksums.
func (r *Replica) CloseMissed(position Position) {
	missed := r.findPending(position)
	missed.hasEnded = true
	r.state.Dirty.Add(missed.blocks)
	r.logEntry(&entry{kind: kindClose, flags: flagMissed, position: position, blocks: rangeset.Range{Count: 1}}, nil)
	r.dropEnded()
}

// IsPeerOutdated returns the latest argument of SetPeerOutdated, in any process. Any goroutine may call it.
func (r *Replica) IsPeerOutdated() bool { return r.isPeerOutdated.Load() }

// SetPeerOutdated durably records whether the peer's replica is Outdated. Only then may a listed peer lack dirty blocks.
func (r *Replica) SetPeerOutdated(t *task.Task, isOutdated bool) error {
	r.state.IsPeerOutdated = isOutdated
	r.isPeerOutdated.Store(isOutdated)
	_, err := r.Checkpoint(t)
	return err
}

// IsFinished reports that guests may have used the volume.
func (r *Replica) IsFinished() bool { return r.state.Stage == volumestate.Finished }
