package replica

import (
	"errors"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/metadata"
)

// This file lets a sole node's discard pass the payloads of its blocks while a full disk prevents their write-back.

var zeroPayload [maxPayloadSize]byte

// submitAfterWriteBack continues a write that overlaps payloads, and has none itself.
func (w *Write) submitAfterWriteBack(t *task.Task) {
	r := w.replica
	err := r.image.WriteBackBlocks(t, w.Entry.Blocks)
	if errors.Is(err, unix.ENOSPC) && w.isSoleDiscard() {
		if w.isDeferred() && r.log.HasSpareRoom() && !r.image.HasConflict() && !r.image.HasStoppedPayloads() {
			w.commitZeroPayloads()
			return
		}
		if err = w.discardAroundPayloads(t); err == nil {
			err = r.image.WriteBackBlocks(t, w.Entry.Blocks)
		}
	}
	if err != nil {
		w.fail(err)
	} else {
		w.submit()
	}
}

func (w *Write) isSoleDiscard() bool {
	return w.isLogFirst() && len(w.Entry.Sums) == 0 && !w.KeepAllocated && w.Entry.Flags&(writelog.Repair|writelog.ChecksumsOnly) == 0
}

// isLoggedEdgeOnFullDisk reports that a payload of w would need no more space in the image than the one that it supersedes.
func (w *Write) isLoggedEdgeOnFullDisk() bool {
	image := &w.replica.image
	return w.IsDiscardEdge && errors.Is(image.GetWriteBackError(), unix.ENOSPC) && !image.HasStoppedPayloads() && image.HasPayload(w.Entry.Blocks)
}

// commitZeroPayloads is commitPayloads for a discard. It supersedes each payload in its blocks with one of zeros, unless it is that already.
func (w *Write) commitZeroPayloads() {
	r := w.replica
	w.endDeferral()
	w.payloads = payloadCommit{pendingCount: 1, onPartDone: w.handlePayloadCommitted}
	for logged := range r.image.CollectPayloads(w.Entry.Blocks).Runs(w.Entry.Blocks) {
		for run := r.image.FindPayloadRun(logged); run.Count > 0; run = r.image.FindPayloadRun(rangeset.Between(run.End(), logged.End())) {
			run.Count = min(run.Count, maxPayloadSize/block.Size)
			if !r.image.HasNonzeroPayload(run) {
				continue
			}
			w.payloads.pendingCount++
			r.image.CommitPayload(w.Entry.Position, run, zeroPayload[:run.Count*block.Size], r.state.Table, w.payloads.onPartDone)
		}
	}
	r.log.Commit(r.log.GetEnd(), w.redundancy, w.payloads.onPartDone)
}

// discardAroundPayloads durably discards the blocks of w that have no payload, which may free the space for a write-back.
func (w *Write) discardAroundPayloads(t *task.Task) error {
	r := w.replica
	if w.isDeferred() {
		if err := r.requireSpareRoom(t); err != nil {
			return err
		}
		w.endDeferral()
	}
	if err := t.AwaitError(func(done func(error)) { r.log.Commit(r.log.GetEnd(), w.redundancy, done) }); err != nil {
		return r.countDiskError(err)
	}
	var gaps rangeset.Set
	gaps.Add(w.Entry.Blocks)
	for logged := range r.image.CollectPayloads(w.Entry.Blocks).Runs(w.Entry.Blocks) {
		gaps.Remove(logged)
	}
	for gap := range gaps.Runs(w.Entry.Blocks) {
		token := r.Stall.Begin()
		op := store.Op{Kind: store.Discard, Offset: gap.First * block.Size, Length: gap.Count * block.Size, KeepAllocated: r.IsThick}
		op.OnProgress = func() { r.Stall.RecordProgress(token) }
		err := metadata.RunOp(t, &r.image, &op)
		if r.Stall.End(token); err != nil {
			r.syncer.hasUnsynced = true
			return r.countDiskError(err)
		}
	}
	return r.syncUnrecorded(t)
}
