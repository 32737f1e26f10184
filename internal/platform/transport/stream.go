package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/platform/pki"
	"twindisk/internal/platform/socket"
)

// tcpConnection is the Connection of a TCPNetwork.
type tcpConnection struct {
	handshake
	fd   int
	loss *lossMeter
	// revoked is Options.Revoked.
	revoked *pki.RevocationList
}

// Open implements Connection. executor must be an *eventloop.Loop.
func (c *tcpConnection) Open(executor eventloop.Executor, onReady func()) Stream {
	loop, isLoop := executor.(*eventloop.Loop)
	if !isLoop {
		panic(fmt.Sprintf("transport: executor has type %T, expected *eventloop.Loop", executor))
	}
	conn := socket.Open(loop, c.fd, onReady)
	c.loss.watchConnection(loop, conn, segmentCounts{})
	if c.revoked != nil {
		conn.OnClose = c.revoked.CallOnRevocation(c.peerCertificate, func() { loop.Post(func() { conn.Fail(pki.ErrRevoked) }) })
	}
	if c.session == nil {
		return conn
	}
	c.carrier.socket = conn
	stream := &tlsStream{loop: loop, socket: conn, session: c.session, records: &c.carrier.records}
	stream.deferredSeal = func() {
		stream.sealScheduled = false
		stream.sealPartialRecord()
	}
	return stream
}

// Close implements Connection.
func (c *tcpConnection) Close() { _ = unix.Close(c.fd) }

// recordCarrier is the net.Conn under crypto/tls. It uses the blocking Conn during
// the handshake, and socket afterwards.
type recordCarrier struct {
	net.Conn
	socket  *socket.Conn
	records recordCounter
}

// errWouldBlock is a temporary net.Error, after which crypto/tls keeps a partial
// record and can be called again.
var errWouldBlock error = unix.EAGAIN

func (c *recordCarrier) Read(buffer []byte) (int, error) {
	count, err := c.readInput(buffer)
	c.records.scan(buffer[:count])
	return count, err
}

func (c *recordCarrier) readInput(buffer []byte) (int, error) {
	if c.socket == nil {
		return c.Conn.Read(buffer)
	}
	count, err := c.socket.Read(buffer)
	if count == 0 && err == nil {
		return 0, errWouldBlock
	}
	return count, err
}

func (c *recordCarrier) Write(data []byte) (int, error) {
	if c.socket == nil {
		return c.Conn.Write(data)
	}
	c.socket.Write(data)
	return len(data), nil
}

// recordSize is the largest plaintext of a TLS record.
const recordSize = 16 << 10

var recordPool = sync.Pool{New: func() any { return new([recordSize]byte) }}

// tlsStream is an encrypted Stream. Every record is full, except the last of a turn.
type tlsStream struct {
	loop    *eventloop.Loop
	socket  *socket.Conn
	session *tls.Conn
	records *recordCounter
	err     error

	// partialRecord is nil, or holds partialLength bytes that are not yet encrypted.
	partialRecord *[recordSize]byte
	partialLength int
	sealScheduled bool
	deferredSeal  func()
}

// Read implements Stream. It calls crypto/tls only if there may be input, because that allocates also when it finds none.
func (s *tlsStream) Read(buffer []byte) (int, error) {
	total := 0
	for total < len(buffer) && s.err == nil && (s.records.unreadCount > 0 || s.socket.IsReadable()) {
		count, err := s.session.Read(buffer[total:])
		total += count
		if errors.Is(err, errWouldBlock) {
			s.records.unreadCount = 0
			break
		}
		if total < len(buffer) { // A read returns at most one record, so this was the end of one.
			s.records.unreadCount--
		}
		if err != nil {
			s.err = classifyReadError(err)
		}
	}
	if total > 0 {
		return total, nil
	}
	return 0, s.err
}

// ErrCorruptedRecord reports a record that crypto/tls has rejected. Its frames never reach their own digests.
var ErrCorruptedRecord = errors.New("corrupted TLS record")

// classifyReadError wraps ErrCorruptedRecord unless the connection has merely failed or ended.
func classifyReadError(err error) error {
	var alert *net.OpError
	if errors.As(err, new(tls.RecordHeaderError)) || errors.As(err, &alert) && alert.Op == "local error" {
		return fmt.Errorf("%w: %w", ErrCorruptedRecord, err)
	}
	return err
}

// Write implements Stream.
func (s *tlsStream) Write(data []byte) {
	for len(data) > 0 {
		if s.partialRecord == nil {
			if fullLength := len(data) - len(data)%recordSize; fullLength > 0 {
				s.seal(data[:fullLength])
				data = data[fullLength:]
				continue
			}
			s.partialRecord, _ = recordPool.Get().(*[recordSize]byte)
		}
		count := copy(s.partialRecord[s.partialLength:], data)
		data = data[count:]
		if s.partialLength += count; s.partialLength == recordSize {
			s.sealPartialRecord()
		}
	}
	if s.partialRecord != nil && !s.sealScheduled {
		s.sealScheduled = true
		s.loop.Defer(s.deferredSeal)
	}
}

func (s *tlsStream) sealPartialRecord() {
	if s.partialRecord != nil {
		s.seal(s.partialRecord[:s.partialLength])
		recordPool.Put(s.partialRecord)
		s.partialRecord, s.partialLength = nil, 0
	}
}

func (s *tlsStream) seal(plaintext []byte) {
	// The carrier accepts all output, so this fails only after an alert that Read
	// has already caused and recorded.
	if _, err := s.session.Write(plaintext); err != nil && s.err == nil {
		s.err = err
	}
}

// Flush implements Stream.
func (s *tlsStream) Flush() bool {
	s.sealPartialRecord()
	return s.socket.Flush()
}

// IsCongested implements Stream.
func (s *tlsStream) IsCongested() bool { return s.socket.IsCongested() }

// Close implements Stream. It sends no close_notify alert: the protocol above treats
// every end of the stream as a failure, so truncation gains an attacker nothing.
func (s *tlsStream) Close() {
	s.sealPartialRecord()
	s.socket.Close()
	s.err = net.ErrClosed
}
