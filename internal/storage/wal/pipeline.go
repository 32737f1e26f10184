package wal

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/fifo"
	"twindisk/internal/base/task"
)

const (
	// maxInFlightCount bounds the batches in flight. See journal/design/node-log.md.
	maxInFlightCount = 4
	// noOffset follows every batch.
	noOffset Offset = math.MaxUint64
)

// errFull ends the entries that still wait for a checkpoint at a Close or Reset.
var errFull = errors.New("the ring is full")

// pipeline writes the queue's batches, and completes them in order. Only the log's executor uses it.
type pipeline struct {
	executor        eventloop.Executor
	options         *Options
	ring            *ring
	queue           *queue
	volatile        volatilePosition
	onWake, onTimer func()

	secret, run, previousChecksum uint64
	// start is the first unretired batch, and submitted follows the latest batch that was submitted.
	start, submitted Offset
	// No batch may end after eraseStart, where zeros are being written.
	eraseStart Offset
	// mirrorStart is the offset from which the second file has or gets every batch, or noOffset.
	mirrorStart Offset
	// payloadEnd follows every batch with a payload.
	payloadEnd Offset

	inFlight fifo.Queue[*batch]
	// failed holds the batches that have ended since err. They return to the queue after the last of them.
	failed []*batch
	err    error
	// progress is notified when a batch ends, or err is set.
	progress            task.Condition
	hasReportedPressure bool
}

func (p *pipeline) initialize(l *Log) {
	p.executor, p.options, p.ring, p.queue = l.Executor, &l.options, &l.ring, &l.queue
	p.eraseStart, p.mirrorStart = noOffset, noOffset
	p.onWake = p.submitBatches
	p.onTimer = func() {
		p.queue.expireTimer()
		p.submitBatches()
	}
}

// beginRun makes the log writable, after all copies of h are durable.
func (p *pipeline) beginRun(h header) {
	p.secret, p.run, p.previousChecksum = h.secret, h.runs.getLastID(), 0
	p.start, p.submitted, p.mirrorStart, p.hasReportedPressure = h.start, h.durable, noOffset, false
	if h.isMirrored {
		p.mirrorStart = h.start
	}
	p.volatile.setRun(p.run)
	p.volatile.setOffset(h.durable)
	p.queue.setHistory(h, h.durable, nil)
}

// setStart frees the space before start.
func (p *pipeline) setStart(start Offset) {
	p.start, p.hasReportedPressure = start, false
	p.queue.setStart(start)
	p.submitBatches()
}

func (p *pipeline) isIdle() bool { return p.inFlight.Len() == 0 }

// submitBatches starts the batches that are due, as far as the ring has space.
func (p *pipeline) submitBatches() {
	for p.err == nil && p.inFlight.Len() < maxInFlightCount {
		limit := min(p.start+Offset(p.ring.size), p.eraseStart)
		if faultpoint.IsActive("log-overwrites-unretired-batch") {
			limit = p.eraseStart
		}
		b := p.queue.takeBatch(limit)
		if b == nil {
			return
		}
		p.submitBatch(b)
		if !p.hasReportedPressure && int64(p.submitted-p.start) > p.ring.size/2 {
			p.hasReportedPressure = true
			p.executor.Post(p.options.OnPressure)
		}
	}
}

func (p *pipeline) submitBatch(b *batch) {
	h := batchHeader{
		offset: b.offset, run: p.run, previousChecksum: p.previousChecksum, durable: p.queue.getDurable(),
		entriesEnd: len(b.content), payloadSize: b.payloadSize,
	}
	if faultpoint.IsActive("log-declares-pending-batch-durable") {
		h.durable = b.offset
	}
	h.encodeTo(b.content, p.secret)
	b.splitBuffers(p.ring.getContiguousSize(b.offset))
	p.previousChecksum, p.submitted = h.checksum, b.getEnd()
	if b.payloadSize > 0 {
		p.payloadEnd = p.submitted
	}
	b.err, b.stallToken = nil, p.options.Stall.Begin()
	p.inFlight.Push(b)
	p.executor.AnnounceWork(h.getSize())
	p.submitWrites(b, firstFile)
	if b.offset >= p.mirrorStart {
		p.submitWrites(b, secondFile)
	}
}

func (p *pipeline) submitWrites(b *batch, fileIndex int) {
	fileOffset := p.ring.getFileOffset(b.offset)
	for partIndex, buffers := range b.parts {
		if len(buffers) > 0 {
			write := &b.writes[fileIndex][partIndex]
			write.Offset, write.Data, write.Gathered = fileOffset, buffers[0], buffers[1:]
			b.pendingCount++
			p.ring.files[fileIndex].Submit(write)
		}
		fileOffset = ringFileOffset
	}
}

// handleWrite completes the batches in order, because a reader stops at the first one that is missing.
func (p *pipeline) handleWrite(written *batch, err error) {
	written.err = cmp.Or(written.err, err)
	written.pendingCount--
	if written.pendingCount > 0 {
		return
	}
	p.options.Stall.End(written.stallToken)
	if faultpoint.IsActive("log-completes-out-of-order") && written.getEnd() > p.queue.getDurable() {
		p.queue.markDurable(written)
		written.notifyWriters()
	}
	for p.inFlight.Len() > 0 && p.inFlight.Peek().pendingCount == 0 {
		p.completeBatch(p.inFlight.Peek())
		p.inFlight.Drop(1)
	}
	p.failEntriesIfIdle()
	p.progress.Notify()
	p.submitBatches()
}

func (p *pipeline) completeBatch(b *batch) {
	if b.err != nil {
		_ = p.fail(b.err) // The writers get the error from the queue.
	}
	if b.err != nil || p.err != nil && !faultpoint.IsActive("log-completes-after-error") {
		if len(p.failed) == 0 {
			p.previousChecksum = decodeBatchHeader(b.content).previousChecksum
		}
		p.failed = append(p.failed, b)
		return
	}
	p.volatile.setOffset(b.getEnd())
	p.queue.markDurable(b)
	b.notifyWriters()
	p.queue.releaseBatch(b)
}

// fail stops the log for cause, unless it is stopped. It returns the log's error.
func (p *pipeline) fail(cause error) error {
	if p.err == nil {
		err := fmt.Errorf("write the log %s: %w", p.options.Path, cause)
		p.stop(err)
		p.executor.Post(func() { p.options.OnError(err) })
	}
	return p.err
}

// stop makes err the result of all entries that are not durable, and of all later operations.
func (p *pipeline) stop(err error) {
	p.err = cmp.Or(p.err, err)
	p.failEntriesIfIdle()
	p.progress.Notify()
}

// failEntriesIfIdle waits for the batches in flight, because the disk may still read their payloads.
func (p *pipeline) failEntriesIfIdle() {
	if p.err != nil && (p.isIdle() || faultpoint.IsActive("log-releases-payload-in-flight")) {
		p.queue.setFailure(p.failed, p.err)
		p.failed = nil
	}
}

// resume submits the batches of a failed and idle pipeline again.
func (p *pipeline) resume() {
	p.err, p.submitted = nil, p.queue.getDurable()
	p.queue.clearFailure()
	p.submitBatches()
}

// waitForFittingBatches returns once the entries so far are durable, or the others wait for a checkpoint.
func (p *pipeline) waitForFittingBatches(t *task.Task) error {
	end := p.queue.sealOpenBatch()
	p.submitBatches()
	t.WaitUntil(&p.progress, func() bool {
		return p.queue.getDurable() >= end || p.isIdle() && p.eraseStart == noOffset
	})
	return p.err
}

// drain makes later appends fail with refusal, and waits until no batch is in flight. It fails if one is left.
func (p *pipeline) drain(t *task.Task, refusal error) error {
	p.queue.setRefusal(refusal)
	if err := p.waitForFittingBatches(t); err != nil {
		return err
	}
	if p.queue.getDurable() < p.queue.sealOpenBatch() {
		return errFull
	}
	return nil
}

func (p *pipeline) waitUntilDurable(t *task.Task, end Offset) error {
	t.WaitUntil(&p.progress, func() bool { return p.queue.getDurable() >= end || p.err != nil })
	if p.queue.getDurable() >= end {
		return nil
	}
	return p.err
}
