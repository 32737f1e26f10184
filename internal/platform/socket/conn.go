// Package socket performs buffered, non-blocking stream socket I/O on an event loop.
//
// In the common case a turn of the loop costs one recvmsg and one sendmsg for each
// socket. An idle socket holds no buffer.
package socket

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/eventloop"
)

const (
	// sendThreshold is the amount of output that is sent without waiting for the end of the
	// turn. Three TLS records fit in one TCP packet of 64 KiB, and four just exceed it.
	sendThreshold = 48 << 10
	// congestionThreshold stays queued only if the kernel's buffer is full.
	congestionThreshold = 64 << 10
	// bulkReadAhead limits the read-ahead after a Read of a whole segment or more,
	// because the next payload is probably large too and would be copied twice.
	bulkReadAhead = 4 << 10
	// maxVectorCount bounds the buffers of one system call.
	maxVectorCount = 8
)

// Conn is a connected stream socket. Only its loop may use it.
type Conn struct {
	// OnClose, unless it is nil, runs in the first Close.
	OnClose func()

	loop    *eventloop.Loop
	fd      int
	watcher *eventloop.Watcher
	onReady func()

	input, output queue
	vectors       [maxVectorCount]unix.Iovec

	// readable is false while the kernel is known to hold no input.
	readable bool
	// blocked is true while the kernel's send buffer is full.
	blocked           bool
	flushScheduled    bool
	readErr, writeErr error

	deferredFlush func()
}

// Open takes ownership of the non-blocking socket fd, and runs on loop. onReady is
// called soon after Open, and then when input arrives, blocked output progresses or
// the socket fails. Calls may be spurious. Read returns every failure.
func Open(loop *eventloop.Loop, fd int, onReady func()) *Conn {
	c := &Conn{loop: loop, fd: fd, onReady: onReady, readable: true}
	flush := func() {
		c.flushScheduled = false
		c.Flush()
	}
	// Deferring twice lets the turn's other deferred work, such as a completed write, add its output first.
	c.deferredFlush = func() { loop.Defer(flush) }
	var err error
	if c.watcher, err = loop.Watch(fd, c.handleEvent); err != nil {
		c.readErr, c.writeErr = err, err
	}
	loop.Post(c.notify)
	return c
}

// MarkRequestSource is that of eventloop.Watcher.
func (c *Conn) MarkRequestSource() {
	if c.watcher != nil {
		c.watcher.MarkRequestSource()
	}
}

func (c *Conn) notify() {
	if c.fd >= 0 {
		c.onReady()
	}
}

func (c *Conn) handleEvent() {
	c.readable = true
	if c.blocked {
		c.send(nil)
	}
	c.onReady()
}

// Read copies available input into buffer. It returns 0 and nil when there is none;
// only then is onReady guaranteed for later input. It returns a failure, or io.EOF,
// after the input that preceded it.
func (c *Conn) Read(buffer []byte) (int, error) {
	if c.input.length > 0 || len(buffer) == 0 {
		return c.input.read(buffer), nil
	}
	if c.readErr != nil || !c.readable {
		return 0, c.readErr
	}

	readAhead := c.input.reserve()
	if len(buffer) >= segmentSize {
		readAhead = readAhead[:bulkReadAhead]
	}
	c.setVector(0, buffer)
	c.setVector(1, readAhead)
	count, errno := c.transfer(unix.SYS_RECVMSG, 2)
	c.input.commit(max(count-len(buffer), 0))

	switch {
	case errno == unix.EAGAIN:
		c.readable, c.readErr = false, c.writeErr
	case errno != 0:
		c.readErr = os.NewSyscallError("recvmsg", errno)
	case count == 0:
		c.readErr = io.EOF
	case count < len(buffer)+len(readAhead):
		// A short read emptied the socket, and later input raises a new event. The
		// end of the stream raises none if it arrived before the last event.
		c.readable = c.watcher.IsHungUp() || c.writeErr != nil
	}
	return min(count, len(buffer)), c.readErr
}

// IsReadable is false only if Read would return 0 and nil. onReady is then guaranteed for later input.
func (c *Conn) IsReadable() bool { return c.readable || c.input.length > 0 || c.readErr != nil }

// Write sends or copies all of data. Queued output is sent at the end of the turn.
// After a failure, output is discarded.
func (c *Conn) Write(data []byte) {
	switch {
	case c.writeErr != nil:
	case c.blocked:
		c.output.write(data)
	case c.output.length+len(data) >= sendThreshold:
		c.send(data)
	default:
		c.output.write(data)
		if !c.flushScheduled {
			c.flushScheduled = true
			c.loop.Defer(c.deferredFlush)
		}
	}
}

// Flush sends queued output now, as far as that does not block, and reports whether none remains.
func (c *Conn) Flush() bool {
	if !c.blocked {
		c.send(nil)
	}
	return c.output.length == 0
}

// GetOutputLength returns the bytes that are queued, and not yet with the kernel.
func (c *Conn) GetOutputLength() int { return c.output.length }

// GetTCPInfo fails after Close.
func (c *Conn) GetTCPInfo() (*unix.TCPInfo, error) {
	return unix.GetsockoptTCPInfo(c.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
}

// IsCongested reports that the caller should wait for onReady before writing more.
func (c *Conn) IsCongested() bool { return c.output.length >= congestionThreshold }

// Close sends what it can without blocking and closes the socket. onReady is not
// called again. Further calls have no effect.
func (c *Conn) Close() {
	if c.fd < 0 {
		return
	}
	c.send(nil)
	if c.watcher != nil {
		c.watcher.Close()
	}
	_ = unix.Close(c.fd) // The descriptor is released even on failure.
	c.fd = -1
	c.discardQueues(net.ErrClosed)
	if c.OnClose != nil {
		c.OnClose()
	}
}

// Fail discards the queued input and all output, and makes Read return err. The owner must still call Close.
func (c *Conn) Fail(err error) {
	if c.fd >= 0 {
		c.discardQueues(err)
		c.onReady()
	}
}

func (c *Conn) discardQueues(err error) {
	c.readErr, c.writeErr = err, err
	c.input.discard(c.input.length)
	c.output.discard(c.output.length)
}

// send passes the queued output, then data, to the kernel, and queues the remainder.
func (c *Conn) send(data []byte) {
	full := false
	for !full && c.output.length+len(data) > 0 {
		vectorCount, offered := 0, 0
		for ; vectorCount < min(len(c.output.segments), maxVectorCount-1); vectorCount++ {
			offered += c.setVector(vectorCount, c.output.segments[vectorCount].GetBytes())
		}
		if offered == c.output.length && len(data) > 0 {
			offered += c.setVector(vectorCount, data)
			vectorCount++
		}
		count, errno := c.transfer(unix.SYS_SENDMSG, vectorCount)
		if errno != 0 && errno != unix.EAGAIN {
			c.failOutput(os.NewSyscallError("sendmsg", errno))
			return
		}
		fromQueue := min(count, c.output.length)
		c.output.discard(fromQueue)
		data = data[count-fromQueue:]
		full = count < offered
	}
	c.output.write(data)
	if full != c.blocked {
		c.blocked = full
		if err := c.watcher.WatchOutput(full); err != nil {
			c.failOutput(fmt.Errorf("watch socket for output: %w", err))
		}
	}
}

func (c *Conn) failOutput(err error) {
	c.writeErr, c.readable, c.blocked = err, true, false
	c.output.discard(c.output.length)
	c.loop.Post(c.notify)
}

func (c *Conn) setVector(index int, buffer []byte) int {
	c.vectors[index].Base = &buffer[0]
	c.vectors[index].SetLen(len(buffer))
	return len(buffer)
}

// transfer calls recvmsg or sendmsg. Neither blocks, so the scheduler is not notified.
func (c *Conn) transfer(trap uintptr, vectorCount int) (int, unix.Errno) {
	message := unix.Msghdr{Iov: &c.vectors[0]}
	message.SetIovlen(vectorCount)
	count, _, errno := unix.RawSyscall(trap, uintptr(c.fd), uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	clear(c.vectors[:vectorCount])
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}

// Detachable is a connection of package net, such as *net.TCPConn.
type Detachable interface {
	io.Closer
	syscall.Conn
}

// Detach closes connection and returns a descriptor of its socket that Go's network
// poller does not watch.
func Detach(connection Detachable) (int, error) {
	defer func() { _ = connection.Close() }() // The duplicate keeps the socket open.
	raw, err := connection.SyscallConn()
	if err != nil {
		return -1, fmt.Errorf("access socket: %w", err)
	}
	var fd int
	var duplicateErr error
	err = raw.Control(func(original uintptr) { fd, duplicateErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, duplicateErr); err != nil {
		return -1, fmt.Errorf("duplicate socket: %w", err)
	}
	return fd, nil
}
