package wal

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	syscpu "golang.org/x/sys/cpu"

	"twindisk/internal/base/cpu"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
)

const (
	// lazyDelay bounds the time for which a batch of lazy entries stays open. With its write, that is under 10 ms.
	lazyDelay = 8 * time.Millisecond
	// batchDelay lets a busy node add further requests to a batch. It exceeds that of the link, whose path is longer.
	batchDelay = 40 * time.Microsecond
	// maxFreeBatchCount bounds the memory that stays allocated after a burst.
	maxFreeBatchCount = 4 * maxInFlightCount
)

// queue collects the entries of all writers in batches, until the pipeline takes those. A writer copies its entry
// into the open batch itself, so an append costs one lock, and the log's executor runs once for each batch.
type queue struct {
	pipeline *pipeline

	// These change under the mutex, and may be read without it. Each write reads them, so they share no cache line with it.
	size        atomic.Int64
	isCongested atomic.Bool
	// failure is the result of all entries that are not durable. While it is set, no batch is in flight,
	// and no batch refers to a writer's payload.
	failure atomic.Pointer[error]
	_       syscpu.CacheLinePad
	durable atomic.Uint64
	_       syscpu.CacheLinePad

	mutex cpu.SpinMutex
	// refusal is nil while the log accepts entries.
	refusal error
	runs    runList
	// start is the first unretired batch, and end follows the sealed ones. The open batch begins at end.
	start, end Offset
	sealed     fifo.Queue[*batch]
	// open is nil or has an entry.
	open *batch
	free []*batch
	// isPipelineAsleep means that the pipeline takes no further batch unless it is woken.
	isPipelineAsleep, isTimerPending bool
}

func (q *queue) getDurable() Offset { return Offset(q.durable.Load()) }

func (q *queue) getFreeBytes() int64 { return q.size.Load() - int64(q.end-q.start) }

func (q *queue) getRefusal() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.refusal
}

// addEntry returns the offset of the entry's batch. With isAwaited, that batch's completion notifies w.
func (q *queue) addEntry(w *Writer, data, payload []byte, payloadChecksum uint64, isAwaited bool) (Offset, error) {
	size := len(data) + len(payload)
	q.mutex.Lock()
	defer q.wakePipelineAndUnlock(w.Slack)
	if q.refusal != nil {
		return q.end, q.refusal
	}
	maxSize := getMaxEntrySize(q.size.Load())
	if size > maxSize {
		panic(fmt.Sprintf("wal: an entry has %d bytes, more than the limit of %d", size, maxSize))
	}
	if q.open != nil && len(q.open.content)+q.open.payloadSize+size > maxSize {
		q.sealLocked()
	}
	if q.open == nil {
		q.open = q.takeFreeBatchLocked()
	}
	q.open.addEntry(data, payload, payloadChecksum)
	w.lastBatch, w.lastOffset = q.open, q.end
	if failure := q.failure.Load(); failure != nil {
		q.open.copyPayloads()
		return q.end, *failure
	}
	if isAwaited {
		q.open.addWriter(w)
	}
	return q.end, nil
}

// awaitLastBatch makes the batch with the latest entry of w notify w. It returns false if nothing is to be awaited.
func (q *queue) awaitLastBatch(w *Writer) (isPending bool, err error) {
	q.mutex.Lock()
	defer q.wakePipelineAndUnlock(w.Slack)
	if failure := q.failure.Load(); failure != nil {
		return false, *failure
	}
	if q.refusal != nil || w.lastOffset < q.getDurable() {
		return false, q.refusal
	}
	w.lastBatch.addWriter(w)
	return true, nil
}

// wakePipelineAndUnlock schedules the pipeline for a batch that is due, or the timer for one that is not.
func (q *queue) wakePipelineAndUnlock(slack time.Duration) {
	isOpenDue := q.open != nil && q.open.isDue
	mustWake := q.isPipelineAsleep && (isOpenDue || q.sealed.Len() > 0)
	mustStartTimer := q.open != nil && !isOpenDue && !q.isTimerPending
	q.isPipelineAsleep, q.isTimerPending = q.isPipelineAsleep && !mustWake, q.isTimerPending || mustStartTimer
	q.mutex.Unlock()
	if mustWake {
		q.pipeline.executor.PostDeferrable(batchDelay+slack, q.pipeline.onWake)
	}
	if mustStartTimer && !faultpoint.IsActive("log-lazy-entry-waits") {
		q.pipeline.executor.After(lazyDelay, q.pipeline.onTimer)
	}
}

func (q *queue) expireTimer() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isTimerPending = false
	if q.open != nil {
		q.open.isDue = true
	}
}

func (q *queue) takeFreeBatchLocked() *batch {
	var b *batch
	if last := len(q.free) - 1; last >= 0 {
		b, q.free = q.free[last], q.free[:last]
	} else {
		b = newBatch(q.pipeline.handleWrite)
	}
	b.reset(q.end)
	return b
}

func (q *queue) sealLocked() {
	if q.open != nil {
		q.end = q.open.getEnd()
		q.sealed.Push(q.open)
		q.open = nil
		q.updateCongestionLocked()
	}
}

// sealOpenBatch returns the offset that follows all entries so far.
func (q *queue) sealOpenBatch() Offset {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sealLocked()
	return q.end
}

// takeBatch returns the next batch that is due, unless it ends after limit.
func (q *queue) takeBatch(limit Offset) *batch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sealed.Len() == 0 && q.open != nil && q.open.isDue {
		q.sealLocked()
	}
	q.isPipelineAsleep = q.sealed.Len() == 0
	if q.isPipelineAsleep || q.sealed.Peek().getEnd() > limit {
		return nil
	}
	return q.sealed.Pop()
}

// markDurable advances the durable offset past b. No writer is added to b afterwards.
func (q *queue) markDurable(b *batch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.durable.Store(uint64(b.getEnd()))
}

func (q *queue) releaseBatch(b *batch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.free) < maxFreeBatchCount {
		q.free = append(q.free, b)
	}
}

// setRefusal makes later appends fail with err, and drops their entries.
func (q *queue) setRefusal(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.refusal = err
	q.updateCongestionLocked()
}

// setFailure takes back the unwritten batches, which precede all others, and reports err to the writers.
func (q *queue) setFailure(unwritten []*batch, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sealLocked()
	batches := slices.Concat(unwritten, q.sealed.Items())
	q.sealed = fifo.Queue[*batch]{}
	q.sealed.PushAll(batches)
	for _, b := range batches {
		b.copyPayloads()
	}
	q.failure.Store(&err)
	for _, b := range batches {
		b.notifyWriters()
	}
	q.updateCongestionLocked()
}

func (q *queue) clearFailure() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.failure.Store(nil)
	q.updateCongestionLocked()
}

// setHistory describes an idle log with h, which ends at end. refusal is nil if that log is writable.
func (q *queue) setHistory(h header, end Offset, refusal error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.refusal, q.runs, q.start, q.end, q.isPipelineAsleep = refusal, h.runs, h.start, end, true
	q.size.Store(h.size)
	q.durable.Store(uint64(end))
	q.updateCongestionLocked()
}

func (q *queue) setStart(start Offset) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.start = start
	q.updateCongestionLocked()
}

func (q *queue) updateCongestionLocked() {
	isCongested := q.refusal == nil && q.failure.Load() == nil && q.getFreeBytes() < q.size.Load()/4
	if isCongested != q.isCongested.Load() {
		q.isCongested.Store(isCongested)
	}
}
