package store

import (
	"errors"
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/eventloop"
	"twindisk/internal/fifo"
)

const (
	// aioDepth is well below a disk's usual 256 request tags. When those run out, io_submit
	// blocks in spite of RWF_NOWAIT. maxSlotsPerFile leaves room beside a busy or slow file.
	aioDepth, maxSlotsPerFile = 112, 32
	// The last reservedSlotCount slots go only to files that hold none, so that the files
	// of a hung or slow disk cannot stop those of another.
	reservedSlotCount = 24
	aioBatchSize      = 32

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

// aioQueue is a Linux AIO context that all files share. Its own loop passes
// each completion to the executor of the request's file.
type aioQueue struct {
	context uintptr
	eventFD int
	loop    *eventloop.Loop
	watcher *eventloop.Watcher
	events  [aioDepth]aioEvent

	mutex     sync.Mutex
	slots     [aioDepth]*request
	freeSlots []uint64
	// backlog holds the files that have waiting requests and may take another slot.
	backlog fifo.Queue[*aioShare]
}

// aioShare is one file's part of an aioQueue, whose mutex guards it.
type aioShare struct {
	waiting     requestList
	slotCount   int
	isScheduled bool
}

func newAIOQueue(group *eventloop.Group) (*aioQueue, error) {
	q := &aioQueue{eventFD: -1}
	for slot := range uint64(aioDepth) {
		q.freeSlots = append(q.freeSlots, slot)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, aioDepth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, fmt.Errorf("io_setup: %w", errno)
	}
	var err error
	if q.eventFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		q.loop, err = group.NewLoop()
	}
	if err == nil {
		q.loop.Call(func() { q.watcher, err = q.loop.Watch(q.eventFD, q.reapEvents) })
	}
	if err != nil {
		return nil, errors.Join(err, q.close())
	}
	return q, nil
}

func (q *aioQueue) close() error {
	if q.watcher != nil {
		q.loop.Call(q.watcher.Close)
	}
	if q.loop != nil {
		q.loop.Close()
	}
	var err error
	if q.eventFD >= 0 {
		err = unix.Close(q.eventFD)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0); errno != 0 {
		err = errors.Join(err, fmt.Errorf("io_destroy: %w", errno))
	}
	return err
}

// enqueue moves the requests of f's batch to the queue. Each of them ends in
// onAIODone, with EAGAIN if it would have blocked.
func (q *aioQueue) enqueue(f *file) {
	q.mutex.Lock()
	for r := f.batch.pop(); r != nil; r = f.batch.pop() {
		f.share.waiting.push(r)
	}
	q.scheduleLocked(&f.share)
	q.mutex.Unlock()
	q.submitWaiting()
}

func (q *aioQueue) scheduleLocked(share *aioShare) {
	if !share.isScheduled && share.waiting.head != nil && share.slotCount < maxSlotsPerFile {
		share.isScheduled = true
		q.backlog.Push(share)
	}
}

// submitWaiting fills the free slots, taking one request from each file in turn.
func (q *aioQueue) submitWaiting() {
	for {
		var controls [aioBatchSize]*aioControlBlock
		count := 0
		q.mutex.Lock()
		for skippedCount := 0; count < len(controls) && len(q.freeSlots) > 0 && skippedCount < q.backlog.Len(); {
			share := q.backlog.Pop()
			if share.slotCount > 0 && len(q.freeSlots) <= reservedSlotCount {
				skippedCount++
			} else {
				controls[count] = q.assignSlotLocked(share.waiting.pop())
				count++
			}
			share.isScheduled = false
			q.scheduleLocked(share)
		}
		q.mutex.Unlock()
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

func (q *aioQueue) assignSlotLocked(r *request) *aioControlBlock {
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
	q.slots[r.control.slot], q.freeSlots = r, q.freeSlots[:last]
	r.file.share.slotCount++
	return &r.control
}

// complete frees slot, and passes result to the request that held it. isRefused means that it never started.
func (q *aioQueue) complete(slot uint64, result int64, isRefused bool) {
	q.mutex.Lock()
	r := q.slots[slot]
	q.freeSlots = append(q.freeSlots, slot)
	r.file.share.slotCount--
	q.scheduleLocked(&r.file.share)
	q.mutex.Unlock()
	r.aioResult, r.isRefused = result, isRefused
	r.file.executor.Post(r.onAIODoneFn)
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
	q.submitWaiting()
}
