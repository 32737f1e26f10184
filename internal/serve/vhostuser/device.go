package vhostuser

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/serve/drain"
	"twindisk/internal/serve/vhostuser/virtqueue"
)

const (
	// maxPendingChunks bounds the objects that one guest can make the daemon allocate.
	maxPendingChunks = 1024
	// maxPendingSegments bounds the copies of their descriptor chains. In pages of 4 KiB, that is 64 MiB of data.
	maxPendingSegments = 16 << 10

	// maxTurnCost bounds the work of one turn of the loop, in bytes copied or their equivalent.
	maxTurnCost = 512 << 10
	requestCost = 4 << 10
	segmentCost = 128

	// QEMU changes a region by removing it and adding its successors, while the guest
	// runs. For this long after a removal, an unmapped address is therefore retried.
	memoryChangeTimeout = 2 * time.Second
	memoryRetryInterval = 5 * time.Millisecond
)

// device is the state of one connection that belongs to the loop.
type device struct {
	server   *Server
	loop     *eventloop.Loop
	backend  *drain.Connection
	signaler *signaler
	// disconnect ends the connection for the given cause, without blocking.
	disconnect func(cause error)

	features             uint64
	memory               virtqueue.Memory
	memoryChangeDeadline time.Duration
	inflight             *inflightRegion    // Nil if the front end has none.
	dirtyLog             virtqueue.DirtyLog // The latest one, also while logging is off.
	queues               []*queue
	backendChannelFD     int
	reportedSize         int64 // The capacity that the front end last read on this connection.
	savedSize            int64 // The capacity that a restored guest knows, until the front end has read it.

	isPaused      bool // No request is fetched, because memory is about to be removed.
	lacksDirtyLog bool // No request is fetched, because its stores could not be logged.
	isAborted     bool // Guest memory is never accessed again.

	pendingChunks   int
	pendingSegments int
	completedQueues []*queue
	turnBudget      int64
	hasBacklog      bool // A queue has reached turnBudget, maxPendingChunks or maxPendingSegments.
	firstQueueIndex int
	// onTurnEnd lets the connection wait for a condition.
	onTurnEnd func()

	isTurnEndScheduled, isResumeScheduled, isRetryScheduled bool
	endTurnCallback, resumeCallback                         func()

	freeRequests eventloop.Recycler[request]
	freeChunks   eventloop.Recycler[chunk]
}

func newDevice(server *Server, backend *drain.Connection, disconnect func(cause error)) *device {
	d := &device{
		server: server, loop: server.options.Loop, backend: backend, signaler: newSignaler(),
		disconnect: disconnect, backendChannelFD: noFD, turnBudget: maxTurnCost,
	}
	d.freeRequests.Initialize(d.loop, &requestPool)
	d.freeChunks.Initialize(d.loop, &chunkPool)
	d.endTurnCallback, d.resumeCallback = d.endTurn, d.resumeBacklog
	return d
}

// catchFault runs access, and returns a fault in shared memory as an error. The
// setting is per goroutine, and a loop may change goroutines between turns.
func catchFault(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		value := recover()
		if _, isFault := value.(interface{ Addr() uintptr }); isFault {
			err = errMemoryFault
		} else if value != nil {
			panic(value)
		}
	}()
	return access()
}

var errMemoryFault = errors.New("fault in memory shared with the front end: its file was truncated or cannot be backed")

// getQueue returns the queue with the given index, which it creates on first use.
func (d *device) getQueue(index uint32) (*queue, error) {
	if index >= maxQueueCount {
		return nil, fmt.Errorf("queue index %d is not below %d", index, maxQueueCount)
	}
	for len(d.queues) <= int(index) {
		d.queues = append(d.queues, newQueue(d, len(d.queues)))
	}
	return d.queues[index], nil
}

func (d *device) releaseChunk(c *chunk) {
	d.backend.Release(&c.Request)
	d.freeChunks.Put(c)
}

// releaseRequest ends a request that pendingSegments counts.
func (d *device) releaseRequest(r *request) {
	if d.pendingSegments >= maxPendingSegments {
		d.hasBacklog = true
	}
	d.pendingSegments -= r.chain.SegmentCount()
	r.chain.Release()
	d.freeRequests.Put(r)
	d.scheduleTurnEnd()
}

func (d *device) scheduleTurnEnd() {
	if !d.isTurnEndScheduled {
		d.isTurnEndScheduled = true
		d.loop.Defer(d.endTurnCallback)
	}
}

// endTurn publishes the turn's completions, with at most one interrupt per queue.
func (d *device) endTurn() {
	d.isTurnEndScheduled = false
	for _, q := range d.completedQueues {
		q.hasCompletions = false
		if !d.isAborted {
			q.abortOnError(catchFault(q.publishCompletions))
		}
	}
	d.completedQueues = d.completedQueues[:0]
	if !d.hasBacklog {
		d.turnBudget = maxTurnCost
	} else if !d.isResumeScheduled && d.pendingChunks < maxPendingChunks {
		d.isResumeScheduled = true
		d.loop.Post(d.resumeCallback)
	}
	if d.onTurnEnd != nil {
		d.onTurnEnd()
	}
}

func (d *device) resumeBacklog() {
	d.isResumeScheduled, d.hasBacklog, d.turnBudget = false, false, maxTurnCost
	d.processQueues()
}

// processQueues starts with another queue each time, so that none starves.
func (d *device) processQueues() {
	d.firstQueueIndex++
	for offset := range d.queues {
		d.queues[(d.firstQueueIndex+offset)%len(d.queues)].process()
	}
}

// scheduleMemoryRetry reports whether the memory table may still be changing, in
// which case the queues are processed again shortly.
func (d *device) scheduleMemoryRetry() bool {
	if d.loop.Now() >= d.memoryChangeDeadline {
		return false
	}
	d.scheduleTurnEnd()
	if !d.isRetryScheduled {
		d.isRetryScheduled = true
		d.loop.After(memoryRetryInterval, func() {
			d.isRetryScheduled = false
			d.processQueues()
		})
	}
	return true
}

// resumeAfterMemoryChange translates the rings again. A ring that is now unmapped
// waits for the next change.
func (d *device) resumeAfterMemoryChange() error {
	d.isPaused = false
	for _, q := range d.queues {
		if q.ring == nil {
			continue
		}
		err := q.ring.Remap()
		q.isMapped = err == nil
		if err != nil && !errors.Is(err, virtqueue.ErrUnmapped) {
			return err
		}
	}
	d.processQueues()
	return nil
}

func (d *device) isIdle() bool {
	for _, q := range d.queues {
		if !q.isIdle() {
			return false
		}
	}
	return true
}

func (d *device) abandonUnsubmitted() {
	for _, q := range d.queues {
		q.abandonCurrent()
	}
	d.scheduleTurnEnd()
}

// abort ends all access to guest memory, and the connection. Requests that are not
// yet published stay in the in-flight region.
func (d *device) abort(cause error) {
	d.isAborted = true
	d.backend.Close()
	d.disconnect(cause)
	d.abandonUnsubmitted()
}

// announceCapacity asks the front end to read the configuration again, if it may
// have an old capacity. QEMU ignores that while the device is stopped, and keeps
// its copy across connections, so every start of queue 0 also calls this.
func (d *device) announceCapacity() {
	if d.backendChannelFD == noFD || d.reportedSize == d.backend.Size() || len(d.queues) == 0 {
		return
	}
	// Only a front end with a running queue has been granted the volume.
	if q := d.queues[0]; q.ring != nil && q.isEnabled {
		// If the socket is full, the front end has yet to read an earlier announcement.
		_ = unix.Send(d.backendChannelFD, encodeMessage(messageConfigChange, 0), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	}
}
