package replica

import (
	"errors"
	"fmt"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/format4/writelog"
)

// writeBackErrorDelay exceeds the table's retry delay, so a write does not fail for an error from before it started.
const writeBackErrorDelay = 500 * time.Millisecond

var errSyncFailedMeanwhile = errors.New("a sync failed while the write was in flight")

// Write is one write or zeroing. Record starts it, and Apply or Abandon ends it. It is then reusable.
// With the flag LogFirst it is durable when Apply ends.
type Write struct {
	// Entry has the write's position, blocks, checksums and flags.
	Entry writelog.Entry
	// Data is the content, unless Entry has no checksums or is ChecksumsOnly.
	Data []byte
	// KeepAllocated forbids a zeroing to deallocate.
	KeepAllocated bool
	// IsDiscardEdge means that the write is to one block, of which a guest has discarded a part.
	IsDiscardEdge bool

	replica *Replica
	onDone  func(error)
	// commitOffset must be committed with redundancy before the data is written.
	commitOffset writelog.Offset
	redundancy   writelog.Redundancy
	// needsPayload means that all or some of the data should go to the group log.
	needsPayload     bool
	disk             store.Op
	stallToken       uint32
	syncFailureCount int
	payloads         payloadCommit
	onCommitted      func(error)
	onEndCommitted   func(error)
}

// Bind prepares w for r. onDone receives the result of each Apply, possibly before Apply returns.
func (w *Write) Bind(r *Replica, onDone func(error)) {
	if w.replica == nil {
		w.onCommitted, w.onEndCommitted, w.disk.OnDone = w.handleCommitted, w.handleEndCommitted, w.handleDiskDone
		w.disk.OnProgress = func() { w.replica.Stall.RecordProgress(w.stallToken) }
	}
	w.replica, w.onDone, w.disk.KeepAllocated = r, onDone, r.IsThick
}

// HasRoom reports whether the log can take a Record or a BeginCheckpoint now. Otherwise MakeRoom must precede them.
func (r *Replica) HasRoom() bool { return r.log.HasRoom() }

// CountSyncFailures returns the number of this process's failed syncs of the image, each of which may have undone completed writes.
func (r *Replica) CountSyncFailures() int { return r.syncer.failureCount }

// MakeRoom returns nil once HasRoom is true.
func (r *Replica) MakeRoom(t *task.Task) error {
	for !r.log.HasRoom() {
		err := r.commit(t)
		if err == nil && r.log.IsFull() {
			err = r.storeSnapshotIf(t, r.log.IsFull)
		}
		if err != nil {
			return err
		}
		if !r.log.HasRoom() {
			t.Sleep(pollInterval) // The writes in flight have reserved the room.
		}
	}
	return nil
}

// Record adds w to the log. From then on a crash of the process cannot hide that its blocks may have changed.
// The record is durable before Apply changes the image, so a power loss cannot hide that either.
func (r *Replica) Record(w *Write) {
	w.Entry.Kind, w.commitOffset = writelog.Write, 0
	if w.Entry.Flags&(writelog.LogFirst|writelog.ChecksumsOnly) == 0 {
		w.commitOffset = r.markIntent(w.Entry.Blocks)
	}
	if w.Entry.Flags&writelog.ChecksumsOnly == 0 {
		r.slowReads.forgetFailures(w.Entry.Blocks)
	}
	r.isSole = w.isLogFirst()
	if w.Entry.Flags&writelog.Unmirrored != 0 {
		r.image.ResumePayloads()
	}
	w.needsPayload = r.isSole && r.acceptsPayload(w)
	if w.needsPayload || r.image.HasPayload(w.Entry.Blocks) {
		w.Entry.Flags |= writelog.Deferred
	}
	r.append(&w.Entry)
	switch {
	case r.isSole:
		w.redundancy = writelog.Grouped // No peer has the record.
	case w.commitOffset != 0:
		w.redundancy = intentRedundancy
	default:
		w.redundancy = writelog.FirstFile
	}
	if w.needsDurableRecord() {
		w.commitOffset = r.log.GetEnd()
	}
	r.log.Commit(w.commitOffset, w.redundancy, nil) // It runs while the write travels to the peer.
	r.startSnapshotIfDue()
}

// needsDurableRecord is false for a deferred write, which commits a later entry, and for a pair's repair that changes only checksums.
// Any other repair needs it, since the target may be promoted without the source.
func (w *Write) needsDurableRecord() bool {
	const sumRepairFlags = writelog.Repair | writelog.ChecksumsOnly
	changesData := w.Entry.Flags&sumRepairFlags != sumRepairFlags && !faultpoint.IsActive("write-before-record-commit")
	return !w.isDeferred() && (w.isLogFirst() || changesData)
}

func (w *Write) isLogFirst() bool { return w.Entry.Flags&writelog.LogFirst != 0 }

func (w *Write) isDeferred() bool { return w.Entry.Flags&writelog.Deferred != 0 }

// Apply writes w to the image.
func (r *Replica) Apply(w *Write) {
	if r.failure != nil {
		w.fail(r.failure)
		return
	}
	r.log.Commit(w.commitOffset, w.redundancy, w.onCommitted)
}

// Abandon ends a recorded write that will not be applied.
func (r *Replica) Abandon(w *Write) {
	r.appendMark(writelog.Failed, w.Entry.Position)
	if w.isLogFirst() {
		r.resultOffset = r.log.GetEnd() // Without that entry, a checkpoint in the peer's log would prove w applied.
	}
}

func (w *Write) handleCommitted(err error) {
	switch r := w.replica; {
	case err != nil:
		w.fail(r.countDiskError(err))
	case r.state.Table.IsCongested():
		w.awaitTable()
	default:
		w.submit()
	}
}

func (w *Write) awaitTable() {
	r := w.replica
	r.Go(func(t *task.Task) {
		token, table := r.Stall.Begin(), r.state.Table
		// The call starts a write-back, which nothing else does for a table that was opened congested.
		table.OnCongestionCleared(func() {})
		hasProgress := table.ObserveProgress()
		// Polling sees a write-back that fails, which clears no congestion.
		for deadline := r.Now() + writeBackErrorDelay; table.IsCongested() && (table.GetWriteBackError() == nil || r.Now() < deadline); {
			t.Sleep(pollInterval)
			if hasProgress() {
				r.Stall.RecordProgress(token)
			}
		}
		r.Stall.End(token)
		if table.IsCongested() {
			w.fail(r.countDiskError(table.GetWriteBackError()))
		} else {
			w.submit()
		}
	})
}

// submit starts the last step of w, once no earlier write to its blocks could overtake it.
func (w *Write) submit() {
	r, blocks := w.replica, w.Entry.Blocks
	switch {
	case w.isLogFirst() && r.state.OverlapsUnsynced(blocks):
		w.submitAfter(func(t *task.Task) error { return t.AwaitError(r.SyncImage) })
	case w.needsPayload && !r.image.HasStoppedPayloads() && w.isSmallOrOverlapsPayload():
		w.commitPayloads()
	case r.image.HasPayload(blocks):
		r.startTask(w.submitAfterWriteBack)
	case w.isDeferred():
		w.applyInPlace()
	case w.Entry.Flags&writelog.ChecksumsOnly != 0:
		w.finishInPlace()
	default:
		w.submitToImage()
	}
}

func (w *Write) submitAfter(wait func(t *task.Task) error) {
	w.replica.startTask(func(t *task.Task) {
		if err := wait(t); err != nil {
			w.fail(err)
		} else {
			w.submit()
		}
	})
}

// endDeferral appends the entry that must be durable before w can tear a block.
func (w *Write) endDeferral() {
	w.replica.appendMark(writelog.InPlace, w.Entry.Position)
	w.Entry.Flags &^= writelog.Deferred
}

// applyInPlace continues a deferred write that has no payload.
func (w *Write) applyInPlace() {
	r := w.replica
	r.startTask(func(t *task.Task) {
		if err := r.requireSpareRoom(t); err != nil {
			w.fail(err)
			return
		}
		w.endDeferral()
		w.commitOffset, w.needsPayload = r.log.GetEnd(), false
		r.Apply(w)
	})
}

func (w *Write) submitToImage() {
	r, blocks := w.replica, w.Entry.Blocks
	w.disk.Kind, w.disk.Data, w.disk.Offset, w.disk.Length = store.Write, w.Data, blocks.First*block.Size, blocks.Count*block.Size
	w.disk.IsDurable = w.isLogFirst() && !faultpoint.IsActive("no-degraded-sync")
	if len(w.Entry.Sums) == 0 {
		w.disk.Kind, w.disk.Data, w.disk.IsDurable = store.Discard, nil, false
		if w.KeepAllocated {
			w.disk.Kind = store.WriteZeros
		}
	}
	w.syncFailureCount, w.stallToken = r.syncer.failureCount, r.Stall.Begin()
	r.image.Submit(&w.disk)
}

func (w *Write) handleDiskDone() {
	r := w.replica
	r.Stall.End(w.stallToken)
	switch {
	case w.disk.Err != nil && !faultpoint.IsActive("ignored-write-error"):
		r.syncer.hasUnsynced = true
		w.fail(r.countDiskError(w.disk.Err))
	case w.syncFailureCount != r.syncer.failureCount:
		r.syncer.hasUnsynced = true
		w.fail(errSyncFailedMeanwhile)
	case w.isLogFirst() && w.disk.Kind != store.Write:
		r.syncer.hasUnsynced = true
		r.SyncImage(w.handleZeroingSynced)
	default:
		w.finishInPlace()
	}
}

func (w *Write) handleZeroingSynced(err error) {
	if err != nil {
		w.fail(err)
	} else {
		w.finishInPlace()
	}
}

// finishInPlace ends a write that has reached the image. A LogFirst write ends only once its Done entry is durable:
// after a power loss, any content of its blocks would otherwise pass as a torn write.
func (w *Write) finishInPlace() {
	r := w.replica
	if w.isLogFirst() {
		r.appendDurableEnd(w.Entry.Position)
		r.resultOffset = r.log.GetEnd()
		if r.options.LogsPayloads || faultpoint.IsActive("acknowledge-before-end-commit") {
			r.log.Commit(r.resultOffset, writelog.Grouped, nil)
			w.onDone(nil)
			return
		}
		r.log.Commit(r.resultOffset, writelog.Grouped, w.onEndCommitted)
		return
	}
	r.syncer.hasUnsynced = true
	r.syncer.recordStart() // A running sync may drop this write, and the process may then die before it sees the error.
	r.appendMark(writelog.Done, w.Entry.Position)
	w.onDone(nil)
}

func (w *Write) handleEndCommitted(err error) {
	if err != nil {
		err = w.describeError(w.replica.countDiskError(err))
	}
	w.onDone(err)
}

func (r *Replica) appendDurableEnd(position writelog.Position) {
	r.append(&writelog.Entry{Kind: writelog.Done, Flags: writelog.Durable, Position: position})
}

func (w *Write) fail(err error) {
	w.replica.syncer.hasFailedWrite = true
	w.replica.Abandon(w)
	w.onDone(w.describeError(err))
}

func (w *Write) describeError(err error) error {
	return fmt.Errorf("write %d blocks at block %d: %w", w.Entry.Blocks.Count, w.Entry.Blocks.First, err)
}
