package replica

import (
	"errors"
	"fmt"

	"twindisk/internal/checksum"
	"twindisk/internal/faultpoint"
	"twindisk/internal/rangeset"
	"twindisk/internal/task"
	"twindisk/internal/writelog"
)

// This file connects package payload to the writes, the syncs and the log.

// maxPayloadSize is the largest write whose data is logged, unless it overlaps another that is.
const maxPayloadSize = 32 << 10

// acceptsPayload reports whether the data of a LogFirst write should be logged. A large write that overlaps a payload is, so that it need not wait for a write-back.
func (r *Replica) acceptsPayload(w *Write) bool {
	isGuestData := len(w.Entry.Sums) > 0 && w.Entry.Flags&(writelog.Repair|writelog.ChecksumsOnly) == 0
	return isGuestData && r.image.AcceptsPayloads() && (len(w.Data) <= maxPayloadSize || r.image.HasPayload(w.Entry.Blocks)) &&
		!r.overlapsInterrupted(w.Entry.Blocks)
}

// overlapsInterrupted reports that the table may not describe the image's content of blocks, which a replay would take for a conflict.
func (r *Replica) overlapsInterrupted(blocks rangeset.Range) bool {
	return r.state.OverlapsVersions(blocks) && r.state.CollectInterrupted(blocks).Overlaps(blocks)
}

// commitPayload ends w once the group log holds its data.
func (w *Write) commitPayload() {
	if w.onPayloadCommitted == nil {
		w.onPayloadCommitted = w.handlePayloadCommitted
	}
	r := w.replica
	r.image.CommitPayload(&w.Entry, w.Data, r.state.Table, w.onPayloadCommitted)
}

func (w *Write) handlePayloadCommitted(err error) {
	switch {
	case err == nil:
		w.replica.appendDurableEnd(w.Entry.Position)
		w.onDone(nil)
	case errors.Is(err, writelog.ErrNoPayloadRoom):
		w.needsPayload = false
		w.submit()
	default:
		w.fail(w.replica.countDiskError(err))
	}
}

// CompleteImage returns nil once the image durably holds every write that has ended, and no later start would replay it.
// After an error the group log keeps the payloads, reads still see them, and the replica tries again by itself.
func (r *Replica) CompleteImage(t *task.Task) error { return r.image.WriteBackAll(t) }

// GetWriteBackError returns why the image still lacks logged writes after the latest attempt, or nil.
func (r *Replica) GetWriteBackError() error { return r.image.GetWriteBackError() }

// ConfirmLog lets the replay overwrite content that no record explains. It follows the node's comparison of its progress with the witness's.
func (r *Replica) ConfirmLog() { r.image.ConfirmLog() }

// PreferImage leaves such content in the image instead, because the node's metadata may be older.
func (r *Replica) PreferImage(t *task.Task) { r.image.PreferFile(t) }

// replayPayloads ends the opening of the replica.
func (r *Replica) replayPayloads(t *task.Task) {
	r.image.Replay(t, r.log, r.KeepReplayConflicts)
	if r.GetHealth().IsOutdated {
		r.image.PreferFile(t)
		_ = r.image.WriteBackAll(t)
	}
}

// StopPayloads precedes the readmission of the peer. It completes the image, and no write has a payload until the link ends.
func (r *Replica) StopPayloads(t *task.Task) error { return r.image.StopPayloads(t) }

// writeAndSync is payload.Options.WriteAndSync.
func (r *Replica) writeAndSync(t *task.Task, write func() error) error {
	if r.failure != nil {
		return r.failure
	}
	failureCount := r.syncer.failureCount
	err := write()
	if err != nil {
		return r.countDiskError(fmt.Errorf("write the logged payloads to the image: %w", err))
	}
	if !faultpoint.IsActive("release-payload-before-sync") {
		err = r.syncUnrecorded(t)
	}
	if err == nil && failureCount != r.syncer.failureCount && !faultpoint.IsActive("release-payload-after-failed-sync") {
		return errSyncFailedMeanwhile
	}
	return err
}

// lookUpRequiredSums is a payload.SumLookup. The table has no checksums of a write whose end the log lacks.
func (r *Replica) lookUpRequiredSums(t *task.Task, p *writelog.Payload, sums []checksum.Sum) {
	if !r.state.IsInFlight(p.Position, p.Blocks) && p.Blocks.End() <= r.state.Bounds.End() {
		r.lookUpSums(t, &checksum.Lookup{}, p.Blocks.First, sums)
	}
}

// endLoggedWrites precedes the entry of a restart. A write whose payload is durable may have been acknowledged.
func (r *Replica) endLoggedWrites(t *task.Task) error {
	for _, p := range r.image.ListPayloads() {
		if !r.state.IsInFlight(p.Position, p.Blocks) {
			continue
		}
		if err := r.requireSpareRoom(t); err != nil {
			return err
		}
		r.appendDurableEnd(p.Position)
	}
	return nil
}
