package vhostuser

import (
	"errors"
	"fmt"
	"io"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/serve/vhostuser/virtqueue"
)

// queue moves the requests of one virtqueue to the block device, in ring order,
// and their results back. It belongs to the loop.
type queue struct {
	device *device
	index  int
	config virtqueue.Config

	ring        *virtqueue.Queue // Nil while the queue is stopped.
	isMapped    bool             // The ring lies in the current guest memory.
	isEnabled   bool
	isStopping  bool
	kickFD      int
	kickWatcher *eventloop.Watcher
	call        notifier

	current        *request // The request whose chunks are being submitted.
	nextChunk      *chunk   // The chunk of current that was passed to Admit, but not to Submit.
	isAdmitted     bool     // Whether nextChunk is admitted.
	pendingChunks  int
	hasCompletions bool

	processCallback func()
}

func newQueue(d *device, index int) *queue {
	q := &queue{device: d, index: index, kickFD: noFD, call: notifier{fd: noFD}}
	q.processCallback = q.process
	return q
}

// start begins to serve the ring. It does not wait for a kick, which an earlier
// daemon may have consumed.
func (q *queue) start() error {
	d := q.device
	if d.isAborted {
		return errors.New("the device has failed")
	}
	log, err := d.inflight.getLog(q.index, int(q.config.Size))
	if err != nil {
		return err
	}
	q.config.HasEventIndex = d.features&featureEventIndex != 0
	if err := catchFault(func() (err error) {
		q.ring, err = virtqueue.Start(&d.memory, q.config, log)
		return err
	}); err != nil {
		return err
	}
	q.isMapped = true
	q.isEnabled = q.isEnabled || d.features&featureProtocolFeatures == 0
	// An earlier daemon may have been killed between publishing and signaling.
	d.signaler.signal(q.call)
	q.process()
	return nil
}

// stop ends the service of an idle queue.
func (q *queue) stop() {
	if q.ring != nil {
		q.config.BaseIndex = q.ring.NextAvailable()
	}
	q.ring, q.isMapped, q.isStopping = nil, false, false
	q.closeKickWatcher()
}

func (q *queue) closeKickWatcher() {
	if q.kickWatcher != nil {
		q.kickWatcher.Close()
		q.kickWatcher = nil
	}
}

func (q *queue) isIdle() bool { return q.current == nil && q.pendingChunks == 0 && !q.hasCompletions }

func (q *queue) hasRecovered() bool { return q.ring != nil && q.ring.HasRecovered() }

// canFetch lets a stopping queue finish the requests that an earlier connection has consumed, even if it is disabled.
func (q *queue) canFetch() bool {
	isActive := q.isEnabled
	if q.isStopping {
		isActive = q.hasRecovered()
	}
	return isActive && !q.device.isPaused && !q.device.lacksDirtyLog && !q.device.server.isSuspended.Load()
}

// process submits requests until the ring is empty or a limit is reached. It also
// handles kicks: their watcher is edge-triggered, so the eventfd is never read.
func (q *queue) process() {
	d := q.device
	if !q.isMapped || d.isAborted {
		return
	}
	err := catchFault(q.submitRequests)
	if errors.Is(err, virtqueue.ErrUnmapped) && d.scheduleMemoryRetry() {
		return
	}
	q.abortOnError(err)
	d.scheduleTurnEnd()
}

func (q *queue) abortOnError(err error) {
	if err != nil {
		q.device.abort(fmt.Errorf("queue %d: %w", q.index, err))
	}
}

func (q *queue) submitRequests() error {
	d := q.device
	for !d.isAborted {
		switch {
		case q.nextChunk != nil:
			if !q.isAdmitted {
				return nil
			}
			if !d.backend.CanSubmit(&q.nextChunk.Request) {
				return io.EOF
			}
			q.submitChunk()
		case d.turnBudget <= 0 || d.pendingChunks >= maxPendingChunks:
			d.hasBacklog = true
			return nil
		case q.current != nil:
			q.admitChunk()
		case !q.canFetch() || d.pendingSegments >= maxPendingSegments:
			return nil
		default:
			if found, err := q.fetchRequest(); !found || err != nil {
				return err
			}
		}
	}
	return nil
}

// fetchRequest makes the ring's next request the current one.
func (q *queue) fetchRequest() (found bool, err error) {
	d := q.device
	r := d.freeRequests.Get()
	if found, err = q.ring.Peek(&r.chain); found && err == nil {
		err = r.parse(d.backend.Size(), &d.server.serial)
	}
	if !found || err != nil {
		r.chain.Release()
		d.freeRequests.Put(r)
		return false, err
	}
	d.pendingSegments += r.chain.SegmentCount()
	d.turnBudget -= requestCost + int64(max(r.chain.SegmentCount(), r.chain.DescriptorCount))*segmentCost
	q.current = r
	return true, nil
}

func (q *queue) admitChunk() {
	d := q.device
	c := d.freeChunks.Get()
	if c.OnDone == nil {
		c.OnAdmit, c.OnDone = c.handleAdmit, c.handleDone
	}
	c.queue = q
	c.prepare(q.current, d.features&featureFlush == 0)
	q.nextChunk, q.isAdmitted = c, false
	if d.backend.Admit(&c.Request) {
		q.isAdmitted = true
	}
}

// handleAdmit defers its work, because it runs inside another request's Release.
func (c *chunk) handleAdmit() {
	c.queue.isAdmitted = true
	c.queue.device.loop.Defer(c.queue.processCallback)
}

func (q *queue) submitChunk() {
	d, r, c := q.device, q.current, q.nextChunk
	if !r.isConsumed {
		q.ring.Consume(&r.chain)
		r.isConsumed = true
	}
	if c.IsAnswered {
		q.current, q.nextChunk = nil, nil
		d.releaseChunk(c)
		q.finishRequest(r)
		return
	}
	if c.Op == block.OpWrite {
		c.freezePayload()
	}
	// No memory fault can occur from here on, so the counts stay exact.
	d.turnBudget -= min(c.Length, block.MaxChunkSize)
	r.submittedLength += c.Length
	if r.submittedLength == r.length || r.status != statusOK {
		q.current = nil
	}
	q.nextChunk = nil
	r.pendingChunks++
	q.pendingChunks++
	d.pendingChunks++
	d.backend.Submit(&c.Request)
}

func (c *chunk) handleDone() {
	q, d := c.queue, c.queue.device
	c.parent.pendingChunks--
	q.pendingChunks--
	d.pendingChunks--
	d.backend.RecordCompletion(&c.Request)
	if !d.isAborted {
		q.abortOnError(catchFault(c.deliverResult))
	}
	d.releaseChunk(c)
	d.scheduleTurnEnd()
}

func (c *chunk) deliverResult() error {
	r := c.parent
	if c.Err != nil {
		r.status = statusIOError
		// The primary may refuse a stale token before this node has fenced the guest, which must get no answer.
		r.isAbandoned = r.isAbandoned || errors.Is(c.Err, block.ErrFenced)
	} else if c.Op == block.OpRead {
		c.storeReadData()
	}
	if r.pendingChunks == 0 && c.queue.current != r {
		if r.status != statusOK && c.queue.device.server.isSuspended.Load() {
			r.isAbandoned = true
		}
		c.queue.finishRequest(r)
	}
	return nil
}

// finishRequest completes a request that has no chunks left, unless it is abandoned.
func (q *queue) finishRequest(r *request) {
	d := q.device
	if !r.isAbandoned {
		usedLength := r.storeStatus()
		if d.memory.DirtyLog != nil {
			d.memory.LogWrites(&r.chain.Writable, r.getStoredLength())
		}
		q.ring.Complete(&r.chain, usedLength)
		if !q.hasCompletions {
			q.hasCompletions = true
			d.completedQueues = append(d.completedQueues, q)
		}
	}
	d.releaseRequest(r)
}

func (q *queue) publishCompletions() error {
	needsInterrupt, err := q.ring.Publish()
	if needsInterrupt {
		q.device.signaler.signal(q.call)
	}
	return err
}

// abandonCurrent submits no more chunks of the current request.
func (q *queue) abandonCurrent() {
	r, c := q.current, q.nextChunk
	q.current, q.nextChunk = nil, nil
	if c != nil {
		q.device.releaseChunk(c)
	}
	if r != nil {
		r.isAbandoned = true
		if r.pendingChunks == 0 {
			q.finishRequest(r)
		}
	}
}

// cancelUnconsumed forgets a request that is still in the ring and waits for admission.
func (q *queue) cancelUnconsumed() {
	if q.current != nil && !q.current.isConsumed {
		q.abandonCurrent()
	}
}
