package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/eventloop"
	"twindisk/internal/faultpoint"
	"twindisk/internal/fifo"
)

const (
	// The last reservedSlotCount of a queue's aioDepth slots go only to files that hold
	// none, so that the files of a hung or slow disk cannot stop those of another.
	aioDepth, reservedSlotCount = 48, 8
	// maxNodeSlotCount is well below a disk's usual 256 request tags. When those run out, io_submit
	// blocks in spite of RWF_NOWAIT. Each file may hold minSlotsPerFile whatever the others do.
	maxNodeSlotCount, minSlotsPerFile, maxSlotsPerFile = 88, 2, 32

	aioCommandRead  = 0 // IOCB_CMD_PREAD
	aioCommandWrite = 1 // IOCB_CMD_PWRITE
	aioCommandSync  = 3 // IOCB_CMD_FDSYNC
	aioFlagEventFD  = 1 // IOCB_FLAG_RESFD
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

// aioQueue is a Linux AIO context that the files of one loop share. Only that loop uses it.
type aioQueue struct {
	context uintptr
	eventFD int
	loop    *eventloop.Loop
	watcher *eventloop.Watcher
	events  [aioDepth]aioEvent
	// nodeSlotCount counts the slots in use in all queues of the Disk.
	nodeSlotCount *atomic.Int32

	isSubmitScheduled bool
	onSubmit          func()
	slots             [aioDepth]*request
	freeSlots         []uint64
	// backlog holds the files that have waiting requests and may take another slot.
	backlog fifo.Queue[*aioShare]
}

// aioShare is one file's part of an aioQueue.
type aioShare struct {
	waiting     requestList
	slotCount   int
	isScheduled bool
}

func newAIOQueue(loop *eventloop.Loop, nodeSlotCount *atomic.Int32) (*aioQueue, error) {
	q := &aioQueue{eventFD: -1, loop: loop, nodeSlotCount: nodeSlotCount}
	q.onSubmit = q.submitWaiting
	for slot := range uint64(aioDepth) {
		q.freeSlots = append(q.freeSlots, slot)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, aioDepth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, fmt.Errorf("io_setup: %w", errno)
	}
	var err error
	if q.eventFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		loop.Call(func() { q.watcher, err = loop.Watch(q.eventFD, q.reapEvents) })
	}
	if err != nil {
		return nil, errors.Join(err, q.close())
	}
	return q, nil
}

// close follows that of the loop.
func (q *aioQueue) close() error {
	var err error
	if q.eventFD >= 0 {
		err = unix.Close(q.eventFD)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0); errno != 0 {
		err = errors.Join(err, fmt.Errorf("io_destroy: %w", errno))
	}
	return err
}

// enqueue submits r at the end of the turn. It ends in onAIODone, with EAGAIN if it would have blocked.
func (q *aioQueue) enqueue(r *request) {
	r.file.share.waiting.push(r)
	if q.schedule(&r.file.share); !q.isSubmitScheduled {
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

// submitWaiting fills the free slots, taking one request from each file in turn.
func (q *aioQueue) submitWaiting() {
	q.isSubmitScheduled = false
	for {
		var controls [aioDepth]*aioControlBlock
		count := 0
		for skippedCount := 0; count < len(controls) && len(q.freeSlots) > 0 && skippedCount < q.backlog.Len(); {
			share := q.backlog.Pop()
			if !q.mayTakeSlot(share) {
				skippedCount++
			} else {
				controls[count] = q.assignSlot(share.waiting.pop())
				count++
			}
			share.isScheduled = false
			q.schedule(share)
		}
		if count == 0 {
			return
		}
		for remaining := controls[:count]; len(remaining) > 0; {
			accepted, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(remaining)), uintptr(unsafe.Pointer(&remaining[0])))
			if errno != 0 { // The error belongs to the first request.
				q.complete(remaining[0].slot, -int64(errno), true)
				accepted = 1
			}
			remaining = remaining[accepted:]
		}
	}
}

// mayTakeSlot refuses only a file that holds a slot, whose completion brings the next attempt.
func (q *aioQueue) mayTakeSlot(share *aioShare) bool {
	return share.slotCount == 0 || len(q.freeSlots) > reservedSlotCount &&
		(share.slotCount < minSlotsPerFile || share.slotCount < maxSlotsPerFile && q.nodeSlotCount.Load() < maxNodeSlotCount)
}

func (q *aioQueue) assignSlot(r *request) *aioControlBlock {
	last := len(q.freeSlots) - 1
	r.control = aioControlBlock{
		slot: q.freeSlots[last], command: aioCommands[r.op.Kind], fd: uint32(r.file.descriptor.fd),
		flags: aioFlagEventFD, eventFD: uint32(q.eventFD),
	}
	if r.op.Kind != Sync {
		r.control.transferFlags, r.control.offset = unix.RWF_NOWAIT, r.op.Offset
		r.control.buffer, r.control.length = uint64(uintptr(unsafe.Pointer(unsafe.SliceData(r.op.Data)))), uint64(len(r.op.Data))
	}
	if r.file.descriptor.overwrites.isOverwrite(r.op) {
		r.control.transferFlags = 0
	}
	if r.op.isSyncingWrite() && !faultpoint.IsActive("write-without-dsync") {
		r.control.transferFlags |= unix.RWF_DSYNC
	}
	q.slots[r.control.slot], q.freeSlots = r, q.freeSlots[:last]
	r.file.share.slotCount++
	q.nodeSlotCount.Add(1)
	return &r.control
}

// complete frees slot, and passes result to the request that held it. isRefused means that it never started.
func (q *aioQueue) complete(slot uint64, result int64, isRefused bool) {
	r := q.slots[slot]
	q.freeSlots = append(q.freeSlots, slot)
	r.file.share.slotCount--
	q.nodeSlotCount.Add(-1)
	q.schedule(&r.file.share)
	r.aioResult, r.isRefused = result, isRefused
	q.loop.Defer(r.onAIODoneFn)
}

// reapEvents takes every completion. It never reads the eventfd, whose watcher is edge-triggered.
func (q *aioQueue) reapEvents() {
	var timeout unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, aioDepth,
		uintptr(unsafe.Pointer(&q.events)), uintptr(unsafe.Pointer(&timeout)), 0)
	if errno == unix.EINTR {
		q.loop.Post(q.reapEvents)
		return
	}
	if errno != 0 {
		panic(fmt.Sprintf("io_getevents: %v", errno)) // Only invalid arguments cause other errors.
	}
	for _, event := range q.events[:count] {
		q.complete(event.slot, event.result, false)
	}
	if q.backlog.Len() > 0 {
		q.submitWaiting()
	}
}
