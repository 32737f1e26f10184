package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/cpu"
	"twindisk/internal/base/eventloop"
	"twindisk/internal/base/fifo"
)

const (
	// aioDepth is the capacity of the node's context. Requests beyond it run on threads.
	aioDepth = 1024
	// These bound the events and the requests of one system call. The disk gets no request before io_submit has prepared all.
	aioBatchSize, submitBatchSize = 64, 8
	// maxNodeSlotCount is well below a disk's usual 256 request tags. When those run out, io_submit
	// blocks in spite of RWF_NOWAIT. Each file may hold minSlotsPerFile whatever the others do.
	maxNodeSlotCount, minSlotsPerFile, maxSlotsPerFile = 88, 2, 48

	aioCommandRead        = 0 // IOCB_CMD_PREAD
	aioCommandWrite       = 1 // IOCB_CMD_PWRITE
	aioCommandSync        = 3 // IOCB_CMD_FDSYNC
	aioCommandWriteVector = 8 // IOCB_CMD_PWRITEV
	aioFlagEventFD        = 1 // IOCB_FLAG_RESFD
)

var aioCommands = [...]uint16{Read: aioCommandRead, Write: aioCommandWrite, Sync: aioCommandSync}

// aioControlBlock is struct iocb on a little-endian machine.
type aioControlBlock struct {
	slot           uint64
	_              uint32
	transferFlags  uint32
	command        uint16
	_              int16
	fd             uint32
	buffer, length uint64
	offset         int64
	_              uint64
	flags, eventFD uint32
}

// aioEvent is struct io_event.
type aioEvent struct {
	slot   uint64
	_      uint64
	result int64
	_      int64
}

// aioContext is the Linux AIO context that all files of a Disk share. Each loop submits its own requests,
// so a file system that blocks io_submit stops no other loop. A further loop passes on the completions.
type aioContext struct {
	id      uintptr
	eventFD int
	loop    *eventloop.Loop
	events  [aioBatchSize]aioEvent
	// usedSlotCount may be read without mutex.
	usedSlotCount atomic.Int32

	mutex     cpu.SpinMutex
	slots     [aioDepth]*request
	freeSlots []uint64
}

// aioQueue holds the requests of one loop's files until they get a slot. Only that loop uses it.
type aioQueue struct {
	context *aioContext
	loop    *eventloop.Loop

	isSubmitScheduled bool
	onSubmit          func()
	// backlog holds the files that have waiting requests.
	backlog fifo.Queue[*aioShare]
	// spareBatch is nil while the latest batch is being submitted.
	spareBatch atomic.Pointer[aioBatch]
}

// aioShare is one file's part of an aioQueue.
type aioShare struct {
	waiting     requestList
	slotCount   int
	isScheduled bool
}

// newAIOContext takes ownership of loop.
func newAIOContext(loop *eventloop.Loop) (*aioContext, error) {
	c := &aioContext{eventFD: -1, loop: loop}
	for slot := range uint64(aioDepth) {
		c.freeSlots = append(c.freeSlots, slot)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, aioDepth, uintptr(unsafe.Pointer(&c.id)), 0); errno != 0 {
		return nil, fmt.Errorf("io_setup: %w", errno)
	}
	var err error
	c.eventFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err == nil {
		loop.Call(func() { _, err = loop.Watch(c.eventFD, c.reapEvents) })
	}
	if err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

// close follows that of the loop's group.
func (c *aioContext) close() error {
	var err error
	if c.eventFD >= 0 {
		err = unix.Close(c.eventFD)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, c.id, 0, 0); errno != 0 {
		err = errors.Join(err, fmt.Errorf("io_destroy: %w", errno))
	}
	return err
}

// takeSlot returns false if none is free.
func (c *aioContext) takeSlot(r *request) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := len(c.freeSlots) - 1
	if last < 0 {
		return false
	}
	r.control.slot, c.freeSlots = c.freeSlots[last], c.freeSlots[:last]
	c.slots[r.control.slot] = r
	c.usedSlotCount.Add(1)
	return true
}

// freeSlot returns the request that has held slot.
func (c *aioContext) freeSlot(slot uint64) *request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.freeSlots = append(c.freeSlots, slot)
	c.usedSlotCount.Add(-1)
	return c.slots[slot]
}

// reapEvents takes every completion. It never reads the eventfd, whose watcher is edge-triggered.
func (c *aioContext) reapEvents() {
	var timeout unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, c.id, 0, aioBatchSize,
		uintptr(unsafe.Pointer(&c.events)), uintptr(unsafe.Pointer(&timeout)), 0)
	if errno == unix.EINTR || errno == 0 && count == aioBatchSize {
		c.loop.Post(c.reapEvents)
	} else if errno != 0 {
		panic(fmt.Sprintf("io_getevents: %v", errno)) // Only invalid arguments cause other errors.
	}
	if errno != 0 {
		return
	}
	for _, event := range c.events[:count] {
		r := c.freeSlot(event.slot)
		r.aioResult, r.isRefused = event.result, false
		r.queue.loop.Post(r.onSlotFreedFn)
	}
}

func newAIOQueue(context *aioContext, loop *eventloop.Loop) *aioQueue {
	q := &aioQueue{context: context, loop: loop}
	submit := q.submitWaiting
	// Deferring twice lets the turn pass its frames to the link first. io_submit takes longer than a send.
	q.onSubmit = func() { loop.Defer(submit) }
	return q
}

// enqueue submits r at the end of the loop's turn. It ends in onAIODone, with EAGAIN if it would have blocked.
func (q *aioQueue) enqueue(r *request) {
	r.queue = q
	r.file.share.waiting.push(r)
	q.schedule(&r.file.share)
	q.scheduleSubmit()
}

func (q *aioQueue) scheduleSubmit() {
	if !q.isSubmitScheduled && q.backlog.Len() > 0 {
		q.isSubmitScheduled = true
		q.loop.Defer(q.onSubmit)
	}
}

func (q *aioQueue) schedule(share *aioShare) {
	if !share.isScheduled && share.waiting.head != nil {
		share.isScheduled = true
		q.backlog.Push(share)
	}
}

// submitWaiting takes one request from each file in turn, as long as the files may take slots.
func (q *aioQueue) submitWaiting() {
	q.isSubmitScheduled = false
	var batch *aioBatch
	for skippedCount := 0; skippedCount < q.backlog.Len(); {
		share := q.backlog.Pop()
		if !q.mayTakeSlot(share) {
			skippedCount++
		} else if r := share.waiting.pop(); q.assignSlot(r) {
			if batch == nil {
				batch = q.takeBatch()
				q.loop.RunAfterTurn(batch.onSubmit)
			}
			batch.controls = append(batch.controls, &r.control)
		}
		share.isScheduled = false
		q.schedule(share)
	}
}

// aioBatch is submitted outside its loop, because io_submit blocks on a frozen file system or a hung journal.
// The loop also runs the volume's front ends, whose requests must then reach the peer.
type aioBatch struct {
	controls []*aioControlBlock
	onSubmit func()
}

func (q *aioQueue) takeBatch() *aioBatch {
	if batch := q.spareBatch.Swap(nil); batch != nil {
		return batch
	}
	batch := &aioBatch{}
	batch.onSubmit = func() { q.submitBatch(batch) }
	return batch
}

func (q *aioQueue) submitBatch(batch *aioBatch) {
	for remaining := batch.controls; len(remaining) > 0; {
		count := uintptr(min(len(remaining), submitBatchSize))
		accepted, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context.id, count, uintptr(unsafe.Pointer(&remaining[0])))
		if errno != 0 { // The error belongs to the first request.
			q.refuse(q.context.freeSlot(remaining[0].slot), errno)
			accepted = 1
		}
		remaining = remaining[accepted:]
	}
	clear(batch.controls)
	batch.controls = batch.controls[:0]
	q.spareBatch.Store(batch)
}

// mayTakeSlot refuses only a file that holds a slot, whose completion brings the next attempt.
func (q *aioQueue) mayTakeSlot(share *aioShare) bool {
	return share.slotCount < minSlotsPerFile ||
		share.slotCount < maxSlotsPerFile && q.context.usedSlotCount.Load() < maxNodeSlotCount
}

// assignSlot prepares the control block of r. If no slot is free, it refuses r and returns false.
func (q *aioQueue) assignSlot(r *request) bool {
	r.control = aioControlBlock{
		command: aioCommands[r.op.Kind], fd: uint32(r.file.descriptor.fd), flags: aioFlagEventFD, eventFD: uint32(q.context.eventFD),
	}
	if r.op.Kind != Sync {
		r.control.transferFlags, r.control.offset = unix.RWF_NOWAIT, r.op.Offset
		r.control.buffer, r.control.length = uint64(uintptr(unsafe.Pointer(unsafe.SliceData(r.op.Data)))), uint64(len(r.op.Data))
	}
	if len(r.op.Gathered) > 0 {
		r.vectors = appendVectors(appendVectors(r.vectors[:0], r.op.Data), r.op.Gathered...)
		r.control.command = aioCommandWriteVector
		r.control.buffer, r.control.length = uint64(uintptr(unsafe.Pointer(&r.vectors[0]))), uint64(len(r.vectors))
	}
	if r.file.descriptor.overwrites.isOverwrite(r.op) {
		r.control.transferFlags = 0
	}
	if r.op.isSyncingWrite() {
		r.control.transferFlags |= unix.RWF_DSYNC
	}
	r.file.share.slotCount++
	if !q.context.takeSlot(r) {
		q.refuse(r, unix.EAGAIN)
		return false
	}
	return true
}

func appendVectors(vectors []unix.Iovec, buffers ...[]byte) []unix.Iovec {
	for _, buffer := range buffers {
		vectors = append(vectors, unix.Iovec{Base: unsafe.SliceData(buffer), Len: uint64(len(buffer))})
	}
	return vectors
}

// refuse ends a request that has not started.
func (q *aioQueue) refuse(r *request, errno unix.Errno) {
	r.aioResult, r.isRefused = -int64(errno), true
	q.loop.Post(r.onSlotFreedFn)
}

func (r *request) onSlotFreed() {
	r.file.share.slotCount--
	r.queue.scheduleSubmit()
	r.onAIODone()
}
