// Package drain orders the writes of an ended connection before the later requests of all other connections to a volume.
//
// A connection has ended once its client has closed it, or once it has lost the right to write. It then submits no
// further write. Those that it has submitted cannot be cancelled, and a read may pass them, so other requests wait for them.
//
// The close is read from the socket itself, because a later request can reach the event loop before the event of the close does.
package drain

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
)

// Barrier is shared by the connections of one volume on both front ends. The zero value is
// ready for use. Only the volume's event loop may use it and its connections.
type Barrier struct {
	// writers lists the connections whose writeCount is positive.
	writers []*Connection
	// The DeviceState of each waiting request is its Connection.
	waiting []*block.Request
	// lastChecked was found open after the latest Admit of any other connection.
	lastChecked *Connection
	pollFDs     []unix.PollFd
}

// Client describes the front end's side of a Connection.
type Client struct {
	// FD is the socket. It must stay open until Close, or until the connection has no requests.
	FD int
	// IsGranted reports that the client may write.
	IsGranted func() bool
	// IsClosed reports that the client has ended the connection. It must be false until FD is hung up in at least one direction.
	IsClosed func() bool
}

// Connection is the block.Device of one client.
type Connection struct {
	barrier *Barrier
	backend block.Device
	client  Client
	// writeCount counts the writes and zeroings between Submit and RecordCompletion.
	writeCount int
	isClosed   bool
}

// NewConnection returns the view that client has of backend. Any goroutine may call it.
// If b is nil, the connection is ordered with no other.
func (b *Barrier) NewConnection(backend block.Device, client Client) *Connection {
	return &Connection{barrier: cmp.Or(b, &Barrier{}), backend: backend, client: client}
}

// Close records that the front end has ended the connection. Its requests must still be released.
func (c *Connection) Close() { c.isClosed = true }

func isWrite(request *block.Request) bool {
	return request.Op == block.OpWrite || request.Op == block.OpZero
}

// CanSubmit must directly precede Submit. If it returns false, the front end must end the connection instead.
// It needs a system call only if another connection has had a request since the previous one.
func (c *Connection) CanSubmit(request *block.Request) bool {
	if !isWrite(request) {
		return true
	}
	if c.barrier.lastChecked != c {
		c.isClosed = c.isClosed || c.client.IsClosed()
		c.barrier.lastChecked = c
	}
	return !c.isClosed
}

// Size implements block.Device. Any goroutine may call it.
func (c *Connection) Size() int64 { return c.backend.Size() }

// Admit implements block.Device. A request that waits for an ended connection holds no buffer.
func (c *Connection) Admit(request *block.Request) bool {
	b := c.barrier
	if b.lastChecked != c {
		b.lastChecked = nil
	}
	if b.hasEndedWriter(c) {
		b.waiting, request.DeviceState = append(b.waiting, request), c
		return false
	}
	return c.backend.Admit(request)
}

// Submit implements block.Device.
func (c *Connection) Submit(request *block.Request) {
	if isWrite(request) {
		if c.writeCount++; c.writeCount == 1 {
			c.barrier.writers = append(c.barrier.writers, c)
		}
	}
	c.backend.Submit(request)
}

// Release implements block.Device.
func (c *Connection) Release(request *block.Request) {
	b := c.barrier
	if request.DeviceState == c {
		b.waiting, request.DeviceState = removeElement(b.waiting, request), nil
		return
	}
	c.backend.Release(request)
}

// RecordCompletion must follow the OnDone of each request.
func (c *Connection) RecordCompletion(request *block.Request) {
	if !isWrite(request) {
		return
	}
	b := c.barrier
	if c.writeCount--; c.writeCount == 0 {
		b.writers = removeElement(b.writers, c)
		b.admitWaiting()
	}
}

// hasEndedWriter reports that an ended connection other than requester has unfinished writes.
func (b *Barrier) hasEndedWriter(requester *Connection) bool {
	b.pollFDs = b.pollFDs[:0]
	for _, writer := range b.writers {
		if writer == requester {
			continue
		}
		if writer.isClosed || !writer.client.IsGranted() {
			return true
		}
		b.pollFDs = append(b.pollFDs, unix.PollFd{Fd: int32(writer.client.FD), Events: unix.POLLRDHUP})
	}
	if len(b.pollFDs) == 0 {
		return false
	}
	if readyCount, err := unix.Poll(b.pollFDs, 0); readyCount == 0 && err == nil {
		return false
	}
	return slices.ContainsFunc(b.writers, func(writer *Connection) bool {
		writer.isClosed = writer.isClosed || writer != requester && writer.client.IsClosed()
		return writer != requester && writer.isClosed
	})
}

// admitWaiting repeats the admission of each waiting request, in order. No OnAdmit calls the device.
func (b *Barrier) admitWaiting() {
	waiting := b.waiting
	b.waiting = nil
	for _, request := range waiting {
		c := request.DeviceState.(*Connection)
		if request.DeviceState = nil; c.Admit(request) {
			request.OnAdmit()
		}
	}
}

func removeElement[T comparable](list []T, removed T) []T {
	return slices.DeleteFunc(list, func(element T) bool { return element == removed })
}
