package replica

import (
	"errors"
	"fmt"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/payload"
	"twindisk/internal/storage/format4/writelog"
)

// This file connects package payload to the writes, the syncs and the log.

// maxPayloadSize is the largest write that takes one durable step.
const maxPayloadSize = 32 << 10

// acceptsPayload reports whether any data of a LogFirst write should be logged.
func (r *Replica) acceptsPayload(w *Write) bool {
	if !r.options.LogsPayloads && !faultpoint.IsActive("log-payloads") {
		return false
	}
	isGuestData := len(w.Entry.Sums) > 0 && w.Entry.Flags&(writelog.Repair|writelog.ChecksumsOnly) == 0
	return isGuestData && (r.image.AcceptsPayloads() || w.isLoggedEdgeOnFullDisk()) && w.isSmallOrOverlapsPayload() && !r.mayHaveStaleSums(w.Entry.Blocks)
}

func (w *Write) isSmallOrOverlapsPayload() bool {
	return len(w.Data) <= maxPayloadSize || w.replica.image.HasPayload(w.Entry.Blocks)
}

// mayHaveStaleSums reports that the table may not describe the image's content of blocks, which a replay would take for a conflict.
// An unconfirmed checksum does not count, since a payload stores it as Unknown.
func (r *Replica) mayHaveStaleSums(blocks rangeset.Range) bool {
	isUnresolved := r.state.Sets.Overlaps(blockset.Unresolved, blocks) && r.state.UnconfirmedSums.CountRange(blocks) < blocks.Count
	return isUnresolved || r.overlapsInterrupted(blocks)
}

// lacksValidSum is payload.Withholding.LacksValidSum.
func (r *Replica) lacksValidSum(blocks rangeset.Range) bool {
	return r.state.UnconfirmedSums.Overlaps(blocks) || r.state.Sets.Overlaps(blockset.Rejected, blocks)
}

// overlapsInterrupted reports that the image may hold a write to blocks only in part.
func (r *Replica) overlapsInterrupted(blocks rangeset.Range) bool {
	return r.state.OverlapsVersions(blocks) && r.state.CollectInterrupted(blocks).Overlaps(blocks)
}

// payloadCommit is the state of a Write whose payloads are on their way to the group log.
type payloadCommit struct {
	pendingCount int
	err          error
	onPartDone   func(error)
}

// commitPayloads logs all data of a small write. Of a large one it logs the blocks that have a payload, and then writes the
// image. Neither a write-back nor a replay can then leave an earlier payload in its blocks, so it need not wait for their release.
// While a replay has a conflict, it logs all data, since the write-back must first keep the content of the image.
func (w *Write) commitPayloads() {
	r, blocks := w.replica, w.Entry.Blocks
	if w.payloads.onPartDone == nil {
		w.payloads.onPartDone = w.handlePayloadCommitted
	}
	run := blocks
	if len(w.Data) > maxPayloadSize && r.log.HasSpareRoom() && !r.image.HasConflict() {
		run = r.image.FindPayloadRun(blocks)
	}
	if run != blocks {
		w.endDeferral() // Each payload commits that entry too.
	}
	w.payloads.pendingCount, w.payloads.err = 1, nil
	for ; run.Count > 0; run = r.image.FindPayloadRun(rangeset.Between(run.End(), blocks.End())) {
		w.payloads.pendingCount++
		data := w.Data[(run.First-blocks.First)*block.Size:][:run.Count*block.Size]
		r.image.CommitPayload(w.Entry.Position, run, data, r.state.Table, w.payloads.onPartDone)
	}
	w.handlePayloadCommitted(nil)
}

func (w *Write) handlePayloadCommitted(partErr error) {
	if partErr != nil && (w.payloads.err == nil || errors.Is(w.payloads.err, writelog.ErrNoPayloadRoom)) {
		w.payloads.err = partErr
	}
	w.payloads.pendingCount--
	switch err := w.payloads.err; {
	case w.payloads.pendingCount > 0:
	case errors.Is(err, writelog.ErrNoPayloadRoom):
		w.needsPayload = false
		w.submit()
	case err != nil:
		w.fail(w.replica.countDiskError(err))
	case w.isDeferred():
		w.replica.appendDurableEnd(w.Entry.Position)
		w.onDone(nil)
	case w.replica.image.IsWritingBack(w.Entry.Blocks):
		w.replica.startTask(func(t *task.Task) {
			w.replica.image.AwaitWritesToFile(t, w.Entry.Blocks)
			w.submitToImage()
		})
	default:
		w.submitToImage()
	}
}

// CompleteImage returns nil once the image durably holds every write that has ended, and no later start would replay it.
// After an error the group log keeps the payloads, reads still see them, and the replica tries again by itself.
func (r *Replica) CompleteImage(t *task.Task) error { return r.image.WriteBackAll(t) }

// HasPayload reports that only the group log may hold the content of one of blocks.
func (r *Replica) HasPayload(blocks rangeset.Range) bool { return r.image.HasPayload(blocks) }

// FlushPayloads is CompleteImage for the writes that have ended by now.
func (r *Replica) FlushPayloads(t *task.Task) error { return r.image.WriteBackCommitted(t) }

// EndPayloadRetention lets CompleteImage release the payloads that were retained for an image that may return.
func (r *Replica) EndPayloadRetention() { r.image.EndRetention() }

// RequireQuarantine is payload.Image.RequireQuarantine.
func (r *Replica) RequireQuarantine() { r.image.RequireQuarantine() }

// GetWriteBackError returns why the image still lacks logged writes after the latest attempt, or nil.
func (r *Replica) GetWriteBackError() error { return r.image.GetWriteBackError() }

// GetWithheldError is payload.Image.GetWithheldError.
func (r *Replica) GetWithheldError() error { return r.image.GetWithheldError() }

// CountReplayConflicts follows Load, and is payload.Image.CountConflicts.
func (r *Replica) CountReplayConflicts(t *task.Task) (conflictCount, blockCount int) {
	return r.image.CountConflicts(t)
}

// ConfirmLog lets the replay overwrite content that no record explains. It follows the node's comparison of its progress with the witness's.
func (r *Replica) ConfirmLog() { r.image.ConfirmLog() }

// ConfirmResumedLog is ConfirmLog for a node that is outdated. It applies only if an earlier process has left this replay waiting, after the loss of the state files.
func (r *Replica) ConfirmResumedLog() {
	if r.image.GetLostStateCheckpoint() != 0 {
		r.ConfirmLog()
	}
}

// PreferImage leaves such content in the image instead, because the node's metadata may be older.
func (r *Replica) PreferImage(t *task.Task) { r.image.PreferFile(t, divergence.ChecksumMismatch) }

// PreferImageAtRejoin is PreferImage for a node that discards its writes. That is no evidence of a rollback or of damage.
func (r *Replica) PreferImageAtRejoin(t *task.Task) {
	r.image.PreferFile(t, divergence.ForcedPromotion)
}

// replayPayloads ends the opening of the replica. isLogStale means that the volume's own metadata cannot vouch for the payloads.
func (r *Replica) replayPayloads(t *task.Task, isLogStale bool) {
	r.image.Replay(t, r.log, r.KeepReplayConflicts, payload.Withholding{
		RebootPosition: r.state.RebootPosition, StaleTablePosition: r.state.StaleTablePosition,
		LacksValidSum: r.lacksValidSum,
		RejectBlocks:  r.state.RejectBlocks,
	})
	hasGap := r.loaded.loss != nil && !r.loaded.hasUnusableState
	if isLogStale && !hasGap {
		r.image.NoteLostTable()
	}
	switch {
	case !isLogStale:
	case hasGap || !r.image.IsAsNewAsSuperblock():
		r.PreferImage(t)
		_ = r.image.WriteBackAll(t)
	case !r.options.LogEvidence.IsUnconfirmed:
		r.ConfirmLog()
		_ = r.image.WriteBackAll(t)
	}
}

// WriteUndisputed replays the payloads of an unconfirmed log, except where the image holds content that no record explains.
func (r *Replica) WriteUndisputed(t *task.Task) { r.image.WriteUndisputed(t) }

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

// lookUpRequiredSums is a payload.SumLookup. The table has no checksums of a write whose end the log lacks, although
// it may have been acknowledged. A large one remains in that state through further restarts, until its blocks are decided.
func (r *Replica) lookUpRequiredSums(t *task.Task, p *writelog.Payload, sums []checksum.Sum) {
	if r.state.FindInFlight(p.Position).Intersect(p.Blocks) == p.Blocks || p.Blocks.End() > r.state.Bounds.End() {
		return
	}
	r.lookUpSums(t, &checksum.Lookup{}, p.Blocks.First, sums)
	uncertain := r.state.CollectUncertainBlocks(p.Position, p.Blocks)
	for offset := range sums {
		index, content := p.Blocks.First+int64(offset), p.Data[offset*block.Size:][:block.Size]
		if uncertain.Contains(index) && !faultpoint.IsActive("skip-uncertain-payload") || r.state.UnconfirmedSums.Contains(index) {
			sums[offset] = checksum.Unknown
		} else if r.state.MatchesLegacySum(index, sums[offset], content) {
			sums[offset] = checksum.Compute(content)
		}
	}
}

// endLoggedWrites precedes the entry of a restart. A write whose whole payload is durable may have been acknowledged.
func (r *Replica) endLoggedWrites(t *task.Task) error {
	for _, p := range r.image.ListPayloads() {
		if r.state.FindInFlight(p.Position) != p.Blocks {
			continue
		}
		if err := r.requireSpareRoom(t); err != nil {
			return err
		}
		r.appendDurableEnd(p.Position)
	}
	return nil
}
