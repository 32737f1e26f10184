package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/checksum"
)

const (
	// MaxWriteBlockCount bounds the blocks of a Write with data.
	MaxWriteBlockCount = block.MaxChunkSize / block.Size
	// pollInterval separates the checks of a rare wait that no callback ends.
	pollInterval = time.Millisecond
	// maxRoomPollInterval keeps the checks of 1,000 waiting volumes from delaying the checkpoint that they wait for.
	maxRoomPollInterval = 16 * time.Millisecond
	// writeBackErrorDelay exceeds the table's retry delay, so that MakeRoom does not fail for an error from before its call.
	writeBackErrorDelay = 500 * time.Millisecond
)

// ErrCancelled is the result of a Write after Cancel.
var ErrCancelled = errors.New("the write was cancelled before it changed the image")

// Write is one write or zeroing of a guest. Append starts it, Apply or Cancel continues it, and it is reusable after OnDone.
// Its record stays pending until CloseRecord, CloseThrough or Abandon.
type Write struct {
	Record
	// Data is the content, unless Sums is empty. It is needed from Apply on.
	Data []byte
	// KeepAllocated forbids a zeroing to deallocate.
	KeepAllocated bool
	// MayLog permits the payload path. It is needed from Apply on.
	MayLog bool
	// Slack is the time for which a busy node may postpone the record. It is needed for Append.
	Slack time.Duration
	// OnDone receives nil once the write is durable. It may run inside Cancel.
	OnDone func(error)

	replica *Replica
	// awaitedCount counts what must precede the image write: the record and Apply. A logged write awaits its payload.
	awaitedCount int
	// overlapsPayload means that an earlier payload of the blocks was unreleased when the record was appended.
	overlapsPayload           bool
	path                      writePath
	err                       error
	stallToken                uint32
	submittedAt               time.Duration
	disk                      store.Op
	onLogged, onPayloadLogged func(error)
	// syncEpoch is that of the image when pathAllocating submitted the write, or 0.
	syncEpoch int
}

// writePath is how a write becomes durable.
type writePath uint8

const (
	pathImage writePath = iota
	// pathAllocating lasts for a write to the image that is not durable. One of the other paths follows.
	pathAllocating
	pathLogged
)

// pendingRecord is the record of a Write.
type pendingRecord struct {
	position Position
	blocks   rangeset.Range
	hasEnded bool
	sumCount uint8
	sums     [MaxWriteBlockCount]checksum.Sum
}

// getRecord returns a record whose sums are valid until the next Append.
func (p *pendingRecord) getRecord() Record {
	return Record{Position: p.position, Blocks: p.blocks, Sums: p.sums[:p.sumCount]}
}

// HasRoom reports whether the replica can take an Append now. Otherwise MakeRoom must precede it.
func (r *Replica) HasRoom() bool {
	return r.writer.HasRoom() && !r.state.Table.IsCongested() && r.store.GetFailure() == nil
}

// MakeRoom returns nil once HasRoom is true. It fails while the log or the table cannot be written.
func (r *Replica) MakeRoom(t *task.Task) error {
	if r.HasRoom() {
		return nil
	}
	token, table := r.Image.Stall.Begin(), r.state.Table
	defer func() { r.Image.Stall.End(token) }()
	table.StartWriteBack()
	hasProgress, deadline := table.ObserveProgress(), r.Now()+writeBackErrorDelay
	hasCheckpointProgress := r.store.observeCheckpointProgress()
	for delay := pollInterval; !r.HasRoom(); delay = min(2*delay, maxRoomPollInterval) {
		switch {
		case r.store.GetFailure() != nil:
			return r.store.GetFailure()
		case r.Now() < deadline:
		case table.IsCongested() && table.GetWriteBackError() != nil:
			return r.store.countDiskError(r.metadataPrefix, table.GetWriteBackError())
		case !r.writer.HasRoom() && r.store.GetCheckpointError() != nil:
			return r.store.GetCheckpointError()
		}
		t.Sleep(delay)
		if hasProgress() || hasCheckpointProgress() && !r.writer.HasRoom() {
			r.Image.Stall.RecordProgress(token)
		}
	}
	return nil
}

// Append logs the record of w, whose position must exceed GetPosition.
func (r *Replica) Append(w *Write) {
	if w.replica == nil {
		w.onLogged, w.onPayloadLogged, w.disk.OnDone = w.finishStep, w.handlePayloadLogged, w.handleDiskDone
	}
	w.replica, w.awaitedCount, w.err, r.position = r, 2, nil, w.Position
	w.overlapsPayload, w.path, w.syncEpoch = r.Image.payloads.overlaps(w.Blocks), pathImage, 0
	done := w.onLogged
	if faultpoint.IsActive("write-before-record-commit") {
		w.awaitedCount, done = 1, nil
	}
	r.writer.Slack = w.Slack
	r.logEntry(&entry{kind: kindRecord, position: w.Position, blocks: w.Blocks, sums: w.Sums}, done)
	r.writer.Slack = 0
	added := pendingRecord{position: w.Position, blocks: w.Blocks, sumCount: uint8(len(w.Sums))}
	copy(added.sums[:], w.Sums)
	r.pending.Push(added)
}

// Apply logs the data of w, or writes it to the image as soon as its record is durable.
func (w *Write) Apply() {
	w.replica.store.writeGap.recordWrite(w.replica.Now())
	w.choosePath()
}

// choosePath logs no write to a hole, whose write-back could lack space. Such a write may first go to the image without
// a sync, and then be logged. The file system then commits its journal once for each write-back, and not for each write.
func (w *Write) choosePath() {
	r := w.replica
	isUseful := r.takesPayloadPath(w)
	switch {
	case isUseful && (r.Image.isKnownAllocated(w.Blocks) || faultpoint.IsActive("payload-for-hole")):
		w.path = pathLogged
		r.logPayload(w)
		return
	case isUseful && w.path == pathImage && r.writeBack.gain.coversHoles(r.store.writeGap.getMean()):
		w.path = pathAllocating
	default:
		w.path, r.writeBack.gain.isFlushDue = pathImage, true
	}
	w.finishStep(nil)
}

// IsLogged reports that the write has taken the payload path, so a flush need not wait for the close entry.
func (w *Write) IsLogged() bool { return w.path == pathLogged }

// Cancel replaces Apply for a write whose data has not arrived.
func (w *Write) Cancel() { w.finishStep(ErrCancelled) }

func (w *Write) finishStep(err error) {
	w.err = cmp.Or(w.err, err)
	w.awaitedCount--
	switch image := &w.replica.Image; {
	case w.awaitedCount > 0:
	case w.err != nil || w.IsLogged():
		w.finish(w.err)
	case w.overlapsPayload && !faultpoint.IsActive("image-write-over-payload"):
		w.overlapsPayload, w.awaitedCount = false, 1
		w.replica.Go(func(t *task.Task) { w.finishStep(w.replica.evictPayloads(t, w.Blocks)) })
	case len(w.Sums) == 0:
		w.replica.Go(func(t *task.Task) { w.finish(image.zeroDurably(t, w.Blocks, w.KeepAllocated)) })
	default:
		image.prepareWrite(&w.disk, w.Blocks, w.Data)
		w.disk.Allocation = store.AllocationUnlikely
		if w.path == pathAllocating {
			w.disk.IsDurable, w.disk.Allocation = false, image.allocation.chooseAllocation(w.Blocks)
			w.syncEpoch = image.getSyncEpoch()
		}
		w.stallToken, w.submittedAt = image.Stall.Begin(), w.replica.Now()
		image.file.Submit(&w.disk)
	}
}

func (w *Write) handleDiskDone() {
	image := &w.replica.Image
	image.Stall.End(w.stallToken)
	if w.disk.Err != nil && !faultpoint.IsActive("ignored-write-error") {
		w.finish(image.noteFailure(w.disk.Err))
		return
	}
	image.noteAllocated(w.Blocks)
	if w.path == pathAllocating && !faultpoint.IsActive("allocating-write-ends-early") {
		w.awaitedCount, w.replica.writeBack.stepDuration = 1, w.replica.Now()-w.submittedAt
		w.choosePath()
		return
	}
	w.replica.writeBack.gain.recordImageLatency(w.submittedAt, w.replica.Now())
	w.finish(nil)
}

func (w *Write) finish(err error) {
	if err != nil {
		err = fmt.Errorf("write %d blocks at block %d: %w", w.Blocks.Count, w.Blocks.First, err)
	}
	w.OnDone(err)
}

// findPending returns nil unless the record at position is pending.
func (r *Replica) findPending(position Position) *pendingRecord {
	records := r.pending.Items()
	index := sort.Search(len(records), func(index int) bool { return records[index].position >= position })
	if index == len(records) || records[index].position != position || records[index].hasEnded {
		return nil
	}
	return &records[index]
}

func (r *Replica) dropEnded() {
	for r.pending.Len() > 0 && r.pending.Items()[0].hasEnded {
		r.pending.Drop(1)
	}
}

// CloseRecord ends the pending record at position, whose write has succeeded on every replicating node.
// With isAlone that is only this one, so the blocks become dirty. The close entry is durable after Sync, or within 10 ms.
func (r *Replica) CloseRecord(position Position, isAlone bool) {
	flags := flagDirty
	if !isAlone {
		flags = 0
		r.NotePeerPosition(position)
	}
	closed := r.findPending(position)
	closed.hasEnded = true
	r.closeBlocks(closed.getRecord(), flags)
	r.logEntry(&entry{kind: kindClose, flags: flags, position: position, blocks: rangeset.Range{Count: 1}}, nil)
	r.releaseBlocks(closed.blocks, false)
	r.dropEnded()
}

// GetClosedPosition returns the position up to which no record is pending.
func (r *Replica) GetClosedPosition() Position {
	if r.pending.Len() == 0 {
		return r.position
	}
	return r.pending.Items()[0].position - 1
}

// CloseThrough is CloseRecord for each pending record up to position, a result of the peer's GetClosedPosition.
func (r *Replica) CloseThrough(position Position) {
	for r.pending.Len() > 0 && r.pending.Items()[0].position <= position {
		r.CloseRecord(r.pending.Items()[0].position, false)
	}
}

// CloseOverlapping is CloseRecord for each pending record of blocks. The peer has locked them, so those writes have ended on both nodes.
// So have the earlier writes that overlap one of those. They are closed first, or their checksums would replace later ones.
func (r *Replica) CloseOverlapping(blocks rangeset.Range) {
	var positions []Position
	ended, records := []rangeset.Range{blocks}, r.pending.Items()
	for index := len(records) - 1; index >= 0; index-- {
		if found := &records[index]; !found.hasEnded && slices.ContainsFunc(ended, found.blocks.Overlaps) {
			positions, ended = append(positions, found.position), append(ended, found.blocks)
		}
	}
	for _, position := range slices.Backward(positions) {
		r.CloseRecord(position, false)
	}
}

// Abandon leaves the record at position open if it is pending, after OnDone. Its blocks then need a later write, or Settle.
func (r *Replica) Abandon(position Position) {
	abandoned := r.findPending(position)
	if abandoned == nil {
		return
	}
	abandoned.hasEnded = true
	record := abandoned.getRecord()
	record.Sums = slices.Clone(record.Sums)
	r.open.insert(openRecord{Record: record}, r.supersedeRecord)
	r.dropEnded()
}

// AbandonAll is Abandon for each pending record. No Write may be in flight.
func (r *Replica) AbandonAll() {
	for r.pending.Len() > 0 {
		r.Abandon(r.pending.Items()[0].position)
	}
}

// Sync calls done once the replica's entries so far are durable, never inside the call.
func (r *Replica) Sync(done func(error)) {
	r.writeBack.gain.isFlushDue = false
	r.writer.Flush(done)
}

// syncLog is Sync for a task.
func (r *Replica) syncLog(t *task.Task) error { return t.AwaitError(r.writer.Flush) }
