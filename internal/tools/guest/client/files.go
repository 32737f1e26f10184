package client

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// filesDepth bounds the requests in flight for one volume.
	filesDepth     = 32
	maxCopyCount   = 2
	aioFlagEventFD = 1 // IOCB_FLAG_RESFD
)

// aioCommands holds IOCB_CMD_PREAD, IOCB_CMD_PWRITE and IOCB_CMD_FDSYNC.
var aioCommands = [...]uint16{OpRead: 0, OpWrite: 1, OpFlush: 3}

// aioControlBlock is struct iocb on a little-endian machine.
type aioControlBlock struct {
	slot                   uint64
	_, writeFlags          uint32
	command, _             uint16
	fd                     uint32
	buffer, length, offset uint64
	_                      uint64
	flags, eventFD         uint32
}

// aioEvent is struct io_event.
type aioEvent struct {
	slot, _   uint64
	result, _ int64
}

// filesSlot is a request in flight.
type filesSlot struct {
	request      *Request
	pendingCount int
	err          error
}

// filesConn mirrors one volume in files, with direct I/O and no server. It measures the limit of the disks:
// a write or flush ends once every copy has completed it, and a read uses the first copy.
type filesConn struct {
	connBase
	fds       []int
	context   uintptr
	slots     [filesDepth]filesSlot
	freeSlots []uint64
	controls  [maxCopyCount]aioControlBlock
	events    [maxCopyCount * filesDepth]aioEvent
}

// Reconnect opens the files. The field socket holds the eventfd of the completions.
func (c *filesConn) Reconnect() error {
	paths := strings.Split(c.target.Socket, ",")
	if len(paths) > maxCopyCount {
		return fmt.Errorf("%q names more than %d files", c.target.Socket, maxCopyCount)
	}
	c.info = Info{Alignment: 512, MaxDataLength: 32 << 20, Flush: true}
	for _, path := range paths {
		fd, err := unix.Open(path, unix.O_RDWR|unix.O_DIRECT|unix.O_CLOEXEC, 0)
		if err == nil {
			c.fds = append(c.fds, fd)
			c.info.Size, err = unix.Seek(fd, 0, io.SeekEnd)
		}
		if err != nil {
			return fmt.Errorf("open %s: %w", path, err)
		}
	}
	for slot := range uint64(filesDepth) {
		c.freeSlots = append(c.freeSlots, slot)
	}
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(len(c.events)), uintptr(unsafe.Pointer(&c.context)), 0)
	if errno != 0 {
		return fmt.Errorf("io_setup: %w", errno)
	}
	var err error
	c.socket, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	return err
}

func (c *filesConn) Send() error {
	for c.backlog.Len() > 0 && len(c.freeSlots) > 0 {
		last := len(c.freeSlots) - 1
		slot := c.freeSlots[last]
		c.freeSlots = c.freeSlots[:last]
		if err := c.submitCopies(slot, c.backlog.Pop()); err != nil {
			return newDisconnectError(err)
		}
	}
	return nil
}

func (c *filesConn) submitCopies(slot uint64, request *Request) error {
	fds := c.fds
	control := aioControlBlock{slot: slot, command: aioCommands[request.Op], flags: aioFlagEventFD, eventFD: uint32(c.socket)}
	if request.hasData() {
		control.buffer, control.length, control.offset = getAddress(request.Data), uint64(len(request.Data)), uint64(request.Offset)
	}
	if request.Op == OpRead {
		fds = fds[:1]
	}
	if request.Op == OpWrite && c.options.DurableWrites {
		control.writeFlags = unix.RWF_DSYNC
	}
	c.slots[slot] = filesSlot{request: request, pendingCount: len(fds)}
	var pointers [maxCopyCount]*aioControlBlock
	for index, fd := range fds {
		control.fd = uint32(fd)
		c.controls[index], pointers[index] = control, &c.controls[index]
	}
	count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, c.context, uintptr(len(fds)), uintptr(unsafe.Pointer(&pointers)))
	if int(count) != len(fds) {
		return fmt.Errorf("io_submit accepted %d of %d operations: %w", int(count), len(fds), errno)
	}
	return nil
}

func (c *filesConn) AppendPollFDs(fds []unix.PollFd) []unix.PollFd {
	return append(fds, unix.PollFd{Fd: int32(c.socket), Events: unix.POLLIN})
}

func (c *filesConn) Receive() error {
	var counter [8]byte
	if _, err := unix.Read(c.socket, counter[:]); err != nil && !errors.Is(err, unix.EAGAIN) {
		return newDisconnectError(err)
	}
	var noTimeout unix.Timespec
	count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, c.context, 0, uintptr(len(c.events)),
		uintptr(unsafe.Pointer(&c.events)), uintptr(unsafe.Pointer(&noTimeout)), 0)
	if errno == unix.EINTR {
		return c.Receive()
	} else if errno != 0 {
		return newDisconnectError(errno)
	}
	for _, event := range c.events[:count] {
		slot := &c.slots[event.slot]
		if event.result != slot.request.countBytes() {
			slot.err = fmt.Errorf("%w: the result of AIO is %d", ErrServer, event.result)
		}
		slot.pendingCount--
		if slot.pendingCount == 0 {
			c.finishSlot(event.slot, slot.err)
		}
	}
	return c.Send()
}

func (c *filesConn) finishSlot(slot uint64, err error) {
	request := c.slots[slot].request
	c.slots[slot].request, c.freeSlots = nil, append(c.freeSlots, slot)
	request.complete(err)
}

func (c *filesConn) Abort(err error) {
	c.abortErr = cmp.Or(c.abortErr, err)
	if c.context != 0 {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, c.context, 0, 0) // It waits for the operations in flight.
		c.context = 0
	}
	closeFD(&c.socket)
	for index := range c.fds {
		closeFD(&c.fds[index])
	}
	for slot := range uint64(filesDepth) {
		if c.slots[slot].request != nil {
			c.finishSlot(slot, err)
		}
	}
	c.failBacklog(err)
}

func (c *filesConn) Close() {
	c.Abort(errClosed)
	c.region.unmap()
}
