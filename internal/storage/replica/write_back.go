package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
	"twindisk/internal/storage/wal"
)

// This file copies payloads from memory to the image, in passes that each end with one sync.

const (
	// writeBackDelay precedes each pass, so that its payloads share a sync.
	writeBackDelay = 50 * time.Millisecond
	// writeBackRetryDelay precedes it after an error.
	writeBackRetryDelay = 500 * time.Millisecond
	// A pass lets guests' requests run after each step of up to writeBackDepth writes, or of stepBlockCount blocks.
	writeBackDepth, stepBlockCount = 2, 8
	// Both limits are multiplied by backlogFactor once half of a share is used, since writes then wait for the pass.
	backlogFactor = 16
	// maxRunBlockCount bounds the adjacent payloads of one write.
	maxRunBlockCount = 16
)

// writeBack is the state of a replica's write-back.
type writeBack struct {
	// appended holds the offset of each payload entry whose callback has yet to run.
	appended fifo.Queue[wal.Offset]
	// queue retains the payloads for the next pass, and spareQueue is its memory from the previous one.
	queue, spareQueue []*payload
	// isSuspended lasts from Open until AcceptPayloads, and from Close on.
	isSuspended bool
	// isScheduled means that a timer will start a pass, and isRunning that one has started.
	isScheduled, isRunning bool
	// err is that of the latest attempt. While it is set, no write is logged.
	err  error
	gain payloadGain

	// lock is held during writes and their sync, so that no older payload of a block is in flight beside a newer one.
	lock task.Mutex
	// unsubmitted is the rest of the running writeRuns, whose step has the first opCount of ops.
	unsubmitted           []*payload
	ops                   [backlogFactor * writeBackDepth]store.Op
	opCount, pendingCount int
	onStepDone            func()
	scratch               []*payload
	// stepDuration is that of the latest step, and syncStart follows the last step.
	stepDuration, syncStart time.Duration
}

func (r *Replica) queueWriteBack(blocks rangeset.Range) {
	r.writeBack.queue = r.Image.payloads.retain(r.writeBack.queue, blocks)
	r.scheduleWriteBack()
}

func (r *Replica) scheduleWriteBack() {
	switch w := &r.writeBack; {
	case w.isRunning || len(w.queue) == 0:
	case w.err == nil && r.Image.payloads.usedCount > r.store.getVolumeShare()/2:
		r.startPass()
	case !w.isScheduled:
		delay := writeBackDelay
		if w.err != nil {
			delay = writeBackRetryDelay
		}
		w.isScheduled = true
		r.After(delay, func() {
			w.isScheduled = false
			r.startPass()
		})
	}
}

func (r *Replica) startPass() {
	w := &r.writeBack
	if w.isRunning || w.isSuspended || r.Image.offlineCause != nil {
		return
	}
	w.isRunning = true
	r.Go(func(t *task.Task) {
		w.lock.Lock(t)
		defer w.lock.Unlock()
		t.Yield() // The write that has started the pass is acknowledged first.
		list := w.queue
		w.queue, w.spareQueue = w.spareQueue[:0], nil
		if r.writePayloads(t, list) == nil {
			r.Image.payloads.dropReferences(list)
		} else {
			w.queue = append(w.queue, list...)
		}
		w.spareQueue = list
		w.isRunning = false
		r.scheduleWriteBack()
	})
}

// ErrPayloadsSuspended means that the image lacks payloads which await AcceptPayloads.
var ErrPayloadsSuspended = errors.New("neither the peer nor the witness has confirmed the log, so it is not replayed")

// WriteBack makes the image durably hold every payload that is not rejected, or fails. Later passes retry accepted ones.
func (r *Replica) WriteBack(t *task.Task) error {
	if r.writeBack.isSuspended {
		if r.findUnwrittenBlocks(t, &r.Image.payloads).IsEmpty() || faultpoint.IsActive("stop-ignores-suspended-payloads") {
			return nil
		}
		return ErrPayloadsSuspended
	}
	err := r.writeBackBlocks(t, allBlocks)
	if err != nil {
		r.scheduleWriteBack()
	}
	return err
}

// CompleteImage follows Open, accepts the payloads on an operator's word, and returns the number of their blocks.
// It refuses those of a log that is known to be rolled back.
func (r *Replica) CompleteImage(t *task.Task, isRolledBack bool) (blockCount int64, err error) {
	blockCount = r.Image.payloads.usedCount
	if r.rejected.usedCount > 0 || isRolledBack && blockCount > 0 || r.store.GetLogLoss() != nil {
		return 0, errors.New("its metadata is lost or old, so the log is not replayed: start the node, and see its status")
	}
	return blockCount, r.writeBackBlocks(t, allBlocks)
}

// writeBackBlocks makes the image durably hold the payloads of blocks.
func (r *Replica) writeBackBlocks(t *task.Task, blocks rangeset.Range) error {
	if !r.Image.payloads.overlaps(blocks) {
		return nil
	}
	w := &r.writeBack
	w.lock.Lock(t)
	defer w.lock.Unlock()
	list := r.Image.payloads.retain(nil, blocks)
	defer r.Image.payloads.dropReferences(list)
	return r.writePayloads(t, list)
}

// writePayloads durably writes those of list that the image needs, and releases them. The caller holds the lock.
// It reorders list.
// After an error they stay in memory and in the checkpoints, so readers still see them.
func (r *Replica) writePayloads(t *task.Task, list []*payload) error {
	w, image := &r.writeBack, &r.Image
	list = selectPayloads(list, func(p *payload) bool { return p.stage == stageLogged })
	if len(list) == 0 {
		w.err = nil
		return nil
	}
	durable := r.store.log.GetDurable().Offset
	if slices.ContainsFunc(list, func(p *payload) bool { return p.offset >= durable }) { // The log has failed.
		if w.err = r.syncLog(t); w.err != nil {
			return w.err
		}
	}
	missing := selectPayloads(list, image.lacksPayload)
	sortPayloads(missing)
	if w.err = image.changeDurably(t, func() error { return r.writeRuns(t, missing) }); w.err == nil {
		w.gain.recordImageLatency(w.syncStart-w.stepDuration, r.Now())
	} else {
		w.err = fmt.Errorf("write %d logged blocks back: %w", len(list), w.err)
		if !faultpoint.IsActive("failed-write-back-drops-payloads") {
			return w.err
		}
	}
	for _, written := range list {
		image.payloads.markWritten(written)
	}
	if len(missing) < len(list) {
		sortPayloads(list)
	}
	r.releasePayloads(list, false)
	return nil
}

// selectPayloads moves the payloads that match to the start of list, and returns that part.
func selectPayloads(list []*payload, matches func(*payload) bool) []*payload {
	count := 0
	for index, found := range list {
		if matches(found) {
			list[index], list[count] = list[count], found
			count++
		}
	}
	return list[:count]
}

// getSyncEpoch returns a positive number that changes with each failed sync, which may have lost any unsynced write.
func (i *Image) getSyncEpoch() int { return i.syncFailureCount + 1 }

// lacksPayload reports that p needs a write before the next sync.
func (i *Image) lacksPayload(p *payload) bool {
	return p.syncEpoch != i.getSyncEpoch() && (p.syncEpoch == 0 || !faultpoint.IsActive("failed-sync-keeps-allocating-write"))
}

// writeRuns writes a sorted list to the image, without a sync.
func (r *Replica) writeRuns(t *task.Task, list []*payload) (err error) {
	w, submitStep := &r.writeBack, r.submitStep
	for w.unsubmitted = list; len(w.unsubmitted) > 0 && err == nil; t.Yield() {
		token, start := r.Image.Stall.Begin(), r.Now()
		t.Await(submitStep)
		w.stepDuration = r.Now() - start
		r.Image.Stall.End(token)
		for index := range w.opCount {
			err = cmp.Or(err, w.ops[index].Err)
		}
	}
	w.syncStart = r.Now()
	return err
}

// submitStep submits the next writes, each for adjacent payloads.
func (r *Replica) submitStep(done func()) {
	w, blockCount := &r.writeBack, 0
	w.onStepDone = done
	factor := 1
	if r.Image.payloads.usedCount > r.store.getVolumeShare()/2 || r.store.payloadCount.Load() > r.store.getNodeShare()/2 {
		factor = backlogFactor
	}
	for w.opCount = 0; w.opCount < factor*writeBackDepth && blockCount < factor*stepBlockCount && len(w.unsubmitted) > 0; w.opCount++ {
		op, list := &w.ops[w.opCount], w.unsubmitted
		if op.OnDone == nil {
			op.OnDone = w.handleWrite
		}
		count := 1
		for op.Gathered = op.Gathered[:0]; count < min(len(list), maxRunBlockCount); count++ {
			if list[count].index != list[0].index+int64(count) {
				break
			}
			op.Gathered = append(op.Gathered, list[count].content)
		}
		r.Image.prepareWrite(op, rangeset.Range{First: list[0].index, Count: int64(count)}, list[0].content)
		op.IsDurable, w.unsubmitted, blockCount = false, list[count:], blockCount+count
		w.pendingCount++
		r.Image.file.Submit(op)
	}
}

func (w *writeBack) handleWrite() {
	w.pendingCount--
	if w.pendingCount == 0 {
		w.onStepDone()
	}
}

// stopWriteBack completes the image if it can, and frees the payloads.
func (r *Replica) stopWriteBack(t *task.Task) {
	w := &r.writeBack
	if !w.isSuspended {
		_ = r.writeBackBlocks(t, allBlocks) // A caller that hands the image over has had this error from WriteBack.
	}
	w.isSuspended = true
	w.lock.Lock(t)
	defer w.lock.Unlock()
	r.Image.payloads.dropReferences(w.queue)
	w.queue = nil
	r.Image.payloads.clear()
}

// RunThroughPayloads is Run for an op that changes nothing. A Read sees the payloads.
func (i *Image) RunThroughPayloads(t *task.Task, op *store.Op) error {
	if op.Kind != store.Read {
		return i.Run(t, op)
	}
	return i.readThroughPayloads(op, func() error { return i.Run(t, op) })
}

// readThroughPayloads passes op to read, unless payloads cover it, and gives it their content.
func (i *Image) readThroughPayloads(op *store.Op, read func() error) error {
	blocks, process := getReadBlocks(op), op.Process
	list := i.payloads.retain(nil, blocks)
	defer i.payloads.dropReferences(list)
	if len(list) == 0 || faultpoint.IsActive("scan-ignores-payloads") {
		return read()
	}
	overlay := func() {
		overlayPayloads(list, blocks.First, op.Data)
		if process != nil {
			process()
		}
	}
	if len(list)*block.Size == len(op.Data) {
		overlay()
		return nil
	}
	op.Process = overlay
	return read()
}
