package store

import (
	"errors"
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/eventloop"
)

const (
	// aioDepth lets 256 processes share the default fs.aio-max-nr of 65,536.
	aioDepth     = 256
	aioBatchSize = 32

	aioCommandRead  = 0 // IOCB_CMD_PREAD
	aioCommandWrite = 1 // IOCB_CMD_PWRITE
	aioFlagEventFD  = 1 // IOCB_FLAG_RESFD
)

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

// submit starts a prefix of the reads and writes in batch, and returns its
// length. Each of them ends in onAIODone, with EAGAIN if it would have blocked.
func (q *aioQueue) submit(batch []*request) (int, error) {
	var controls [aioBatchSize]*aioControlBlock
	q.mutex.Lock()
	batch = batch[:min(len(batch), len(controls), len(q.freeSlots))]
	for index, r := range batch {
		last := len(q.freeSlots) - 1
		r.control = aioControlBlock{
			slot: q.freeSlots[last], transferFlags: unix.RWF_NOWAIT, command: aioCommandRead,
			fd: uint32(r.file.descriptor.fd), offset: r.op.Offset,
			buffer: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(r.op.Data)))), length: uint64(len(r.op.Data)),
			flags: aioFlagEventFD, eventFD: uint32(q.eventFD),
		}
		if r.op.Kind == Write {
			r.control.command = aioCommandWrite
		}
		q.slots[r.control.slot], q.freeSlots, controls[index] = r, q.freeSlots[:last], &r.control
	}
	q.mutex.Unlock()
	if len(batch) == 0 {
		return 0, nil
	}

	var err error
	count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(batch)), uintptr(unsafe.Pointer(&controls)))
	if errno != 0 {
		count, err = 0, errno
	}
	for _, r := range batch[count:] {
		q.releaseSlot(r.control.slot)
	}
	return int(count), err
}

func (q *aioQueue) releaseSlot(slot uint64) *request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.freeSlots = append(q.freeSlots, slot)
	return q.slots[slot]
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
		r := q.releaseSlot(event.slot)
		r.aioResult = event.result
		r.file.executor.Post(r.onAIODoneFn)
	}
}
