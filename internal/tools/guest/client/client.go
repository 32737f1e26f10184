// Package client is a block-device client for vhost-user-blk and NBD, written from
// the specifications. It shares no code with the servers that it tests.
//
// It has two layers. Disk is safe for concurrent use, and suits ordinary Go code:
//
//	disk, err := client.Open(client.NodeTarget(client.VhostUser, "pair0/a", "vm00"), client.Options{})
//	err = disk.Write(ctx, offset, data)
//	err = disk.Flush(ctx)
//
// Conn, on which Disk is built, never blocks and belongs to one thread. It suits
// event loops that measure microseconds.
package client

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"twindisk/internal/base/fifo"

	"golang.org/x/sys/unix"
)

// Protocol is a block protocol.
type Protocol string

// The supported protocols.
const (
	VhostUser Protocol = "vhost-user"
	NBD       Protocol = "nbd"
	// Files is direct I/O on one or two image files, without any server. Requests need buffers from Alloc.
	Files Protocol = "files"
)

// Target is the address of one disk.
type Target struct {
	Protocol Protocol
	// Socket is the path of a Unix socket, or for Files the comma-separated paths of the copies.
	Socket string
	// Export is the NBD export name.
	Export string
}

// NodeTarget returns the address of volume on the twindisk node in nodeDirectory.
func NodeTarget(protocol Protocol, nodeDirectory, volume string) Target {
	if protocol == NBD {
		return Target{Protocol: protocol, Socket: filepath.Join(nodeDirectory, "nbd.sock"), Export: volume}
	}
	return Target{Protocol: protocol, Socket: filepath.Join(nodeDirectory, "vhost", volume+".sock")}
}

// Options configures a connection. The zero value selects the defaults.
type Options struct {
	// HandshakeTimeout bounds one attempt to connect. The default is 5 s.
	HandshakeTimeout time.Duration
	// DialTimeout, if not 0, replaces HandshakeTimeout for the attempt of Dial.
	DialTimeout time.Duration
	// ReconnectTimeout is how long a Disk tries to reconnect to a lost server before
	// it fails its requests. With the default, 0, it fails them at once.
	ReconnectTimeout time.Duration
	// MemorySize bounds the buffers from Alloc. Pages are allocated on first use.
	// The default is 4 GiB.
	MemorySize int

	// QueueCount is the number of virtqueues, if the device has that many. The default is 1.
	QueueCount int
	// HasSideQueue adds a virtqueue, or an NBD connection, for the requests with UsesSideQueue.
	// On a device with one virtqueue they share that, but pass the requests that wait for room.
	HasSideQueue bool
	// QueueSize is the descriptor count of a virtqueue, a power of two. The default is 256.
	// Requests that do not fit wait in the client.
	QueueSize int
	// SegmentSize splits a payload into descriptors of this size, as scattered guest
	// pages do, if the device's limits allow. It needs indirect descriptors.
	SegmentSize int
	// AliasSegments points every descriptor of a payload at the start of its buffer, as
	// Windows does with its scratch page.
	AliasSegments bool
	// NoIndirect and NoEventIndex decline those virtio features.
	NoIndirect, NoEventIndex bool
	// DurableWrites gives each write of the protocol Files the flag RWF_DSYNC.
	DurableWrites bool
}

// Op is the operation of a Request.
type Op uint8

// The operations of a Request.
const (
	OpRead Op = iota
	OpWrite
	OpFlush
	OpDiscard
	OpWriteZeroes
)

// String returns the operation's name.
func (op Op) String() string {
	return [...]string{"read", "write", "flush", "discard", "write-zeroes"}[op]
}

// The errors of a Request, to be tested with errors.Is.
var (
	// ErrServer means that the server replied with an error. For NBD, the error also
	// wraps the unix.Errno.
	ErrServer = errors.New("server replied with an error")
	// ErrDisconnected means that no reply arrived. The request may or may not be applied.
	ErrDisconnected = errors.New("connection to the server is lost")
	// ErrInvalid means that the request was never sent, because Info rules it out.
	ErrInvalid = errors.New("invalid request")
	// ErrProtocol means that the server violated the protocol. It accompanies ErrDisconnected.
	ErrProtocol = errors.New("protocol violation")
)

// Request is one operation. The caller may reuse it once OnDone has been called.
type Request struct {
	Op Op
	// FUA makes a write, discard or write-zeroes durable before its reply. See Info.FUA.
	FUA bool
	// KeepAllocated forbids OpWriteZeroes to deallocate its range.
	KeepAllocated bool
	// UsesSideQueue keeps the request from waiting behind the others. It needs Options.HasSideQueue.
	UsesSideQueue bool
	// Offset is in bytes. Ranges past the end of the disk are sent, for the server to refuse.
	Offset int64
	// Length is the byte count of OpDiscard and OpWriteZeroes.
	Length int64
	// Data is the payload of OpWrite, or the destination of OpRead. A vhost-user server
	// accesses a buffer from Alloc directly, and so sees changes made in flight. Any
	// other buffer is copied.
	Data []byte

	// Err is the result.
	Err error
	// OnDone is called exactly once for each submission. It may submit requests, and must not block.
	OnDone func(*Request)
}

func (r *Request) hasData() bool { return r.Op == OpRead || r.Op == OpWrite }

func (r *Request) countBytes() int64 {
	switch {
	case r.hasData():
		return int64(len(r.Data))
	case r.Op == OpFlush:
		return 0
	}
	return r.Length
}

func (r *Request) complete(err error) {
	r.Err = err
	r.OnDone(r)
}

// Info describes a connected disk.
type Info struct {
	// Size is the capacity in bytes.
	Size int64
	// Alignment divides every offset and length: 512 for vhost-user, 1 for NBD.
	Alignment int64
	// The maximum lengths of requests, in bytes. 0 means that the operation is unsupported.
	MaxDataLength, MaxDiscardLength, MaxWriteZeroesLength int64
	// Flush and FUA report support for OpFlush and Request.FUA. Only NBD has FUA.
	Flush, FUA bool
	// InflightTracking reports that a vhost-user server resumes requests itself after a restart.
	InflightTracking bool
}

func (info *Info) validateRequest(r *Request) error {
	var limit int64
	switch r.Op {
	case OpRead, OpWrite:
		limit = info.MaxDataLength
	case OpDiscard:
		limit = info.MaxDiscardLength
	case OpWriteZeroes:
		limit = info.MaxWriteZeroesLength
	case OpFlush:
		if !info.Flush {
			return fmt.Errorf("%w: the server does not support flush", ErrInvalid)
		}
		return nil
	default:
		return fmt.Errorf("%w: unknown operation %d", ErrInvalid, r.Op)
	}
	switch length := r.countBytes(); {
	case r.FUA && !info.FUA:
		return fmt.Errorf("%w: the server does not support FUA", ErrInvalid)
	case length <= 0 || length > limit:
		return fmt.Errorf("%w: %s length %d is outside 1 to %d", ErrInvalid, r.Op, length, limit)
	case r.Offset < 0 || r.Offset%info.Alignment != 0 || length%info.Alignment != 0:
		return fmt.Errorf("%w: offset %d and length %d must be non-negative multiples of %d",
			ErrInvalid, r.Offset, length, info.Alignment)
	}
	return nil
}

// Conn is an asynchronous connection to one disk. Only Alloc and Free are safe for
// concurrent use, and only Reconnect blocks.
//
// After Send or Receive returns an error, which wraps ErrDisconnected, the requests
// stay outstanding until Reconnect resumes them or Abort fails them.
type Conn interface {
	// Info describes the disk.
	Info() Info
	// Alloc returns a page-aligned buffer of guest memory with unspecified content.
	Alloc(length int) ([]byte, error)
	// Free releases a buffer that Alloc returned.
	Free(buffer []byte)
	// Submit queues request for Send. An invalid request completes before Submit returns.
	Submit(request *Request)
	// Send passes as many queued requests to the server as it has room for.
	Send() error
	// AppendPollFDs appends the descriptors to poll. Call Receive when any is ready.
	AppendPollFDs(fds []unix.PollFd) []unix.PollFd
	// Receive completes the requests that have a reply, and then calls Send.
	Receive() error
	// Reconnect makes one attempt to connect to the same target again, and calls no OnDone.
	// A server with Info.InflightTracking resumes the outstanding requests from the rings,
	// as under QEMU. To any other server, the next Send sends them again.
	Reconnect() error
	// Abort disconnects, and fails the outstanding requests and all later ones with err.
	// Buffers stay valid.
	Abort(err error)
	// Close aborts the connection and unmaps all buffers from Alloc.
	Close()
}

// Dial connects to target.
func Dial(target Target, options Options) (Conn, error) {
	options.HandshakeTimeout = cmp.Or(options.HandshakeTimeout, 5*time.Second)
	options.MemorySize = cmp.Or(options.MemorySize, 4<<30)
	options.QueueCount = cmp.Or(options.QueueCount, 1)
	options.QueueSize = cmp.Or(options.QueueSize, 256)
	if size := options.QueueSize; size < 4 || size > 32768 || size&(size-1) != 0 {
		return nil, fmt.Errorf("queue size %d is not a power of two from 4 to 32768", size)
	}
	if options.QueueCount < 1 || options.QueueCount > 256 {
		return nil, fmt.Errorf("queue count %d is outside 1 to 256", options.QueueCount)
	}
	if target.Protocol != VhostUser && target.Protocol != NBD && target.Protocol != Files {
		return nil, fmt.Errorf("unknown protocol %q: expected %s, %s or %s", target.Protocol, VhostUser, NBD, Files)
	}
	memory, err := newGuestMemory(options.MemorySize)
	if err != nil {
		return nil, err
	}
	base := connBase{guestMemory: memory, target: target, options: options, socket: -1}
	var conn Conn = &nbdConn{connBase: base}
	if target.Protocol == VhostUser {
		if options.HasSideQueue {
			base.options.QueueCount++
		}
		conn = &vhostConn{connBase: base, callFD: -1, inflightFD: -1}
	} else if target.Protocol == Files {
		conn = &filesConn{connBase: base}
	} else if options.HasSideQueue {
		conn = &dualNBDConn{nbdConn: &nbdConn{connBase: base}, side: &nbdConn{connBase: base}}
	}
	if err := conn.Reconnect(); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// connBase holds the state that both protocols have.
type connBase struct {
	*guestMemory
	target  Target
	options Options
	info    Info
	// socket is non-blocking, or -1 while disconnected.
	socket   int
	backlog  fifo.Queue[*Request]
	abortErr error
}

func (c *connBase) Info() Info { return c.info }

func (c *connBase) Submit(request *Request) {
	if err := cmp.Or(c.abortErr, c.info.validateRequest(request)); err != nil {
		request.complete(err)
		return
	}
	c.backlog.Push(request)
}

func (c *connBase) failBacklog(err error) {
	for c.backlog.Len() > 0 {
		c.backlog.Pop().complete(err)
	}
}

// connect runs handshake on a new socket, and then takes the socket from Go's network
// poller, whose wake-ups would add latency.
func (c *connBase) connect(handshake func(*net.UnixConn) error) error {
	if c.abortErr != nil {
		return c.abortErr
	}
	closeFD(&c.socket)
	socket, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: c.target.Socket, Net: "unix"})
	if err != nil {
		return err
	}
	defer func() { _ = socket.Close() }()
	timeout := cmp.Or(c.options.DialTimeout, c.options.HandshakeTimeout)
	c.options.DialTimeout = 0
	if err := socket.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if err := handshake(socket); err != nil {
		return fmt.Errorf("%s handshake on %s: %w", c.target.Protocol, c.target.Socket, err)
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var duplicateErr error
	err = raw.Control(func(fd uintptr) { c.socket, duplicateErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return errors.Join(err, duplicateErr)
}

func closeFD(fd *int) {
	if *fd >= 0 {
		_ = unix.Close(*fd)
		*fd = -1
	}
}

func newDisconnectError(cause error) error { return fmt.Errorf("%w: %w", ErrDisconnected, cause) }

func newProtocolError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w: %s", ErrDisconnected, ErrProtocol, fmt.Sprintf(format, arguments...))
}

var errClosed = newDisconnectError(net.ErrClosed)
