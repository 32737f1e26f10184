package client

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"unsafe"

	"twindisk/internal/base/fifo"

	"golang.org/x/sys/unix"
)

const (
	nbdRequestMagic = 0x25609513
	nbdReplyMagic   = 0x67446698
	nbdRequestSize  = 28
	nbdReplySize    = 16
	nbdFlagFUA      = 1 << 0
	nbdFlagNoHole   = 1 << 1

	// nbdSendBatch is the number of requests in one system call.
	nbdSendBatch = 64
)

var nbdCommands = [...]uint16{OpRead: 0, OpWrite: 1, OpFlush: 3, OpDiscard: 4, OpWriteZeroes: 6}

// nbdConn is the transmission phase of NBD. A request's cookie is its index in sent.
type nbdConn struct {
	connBase
	sent        []*Request
	freeCookies []uint64

	// The batch being sent. Its requests are already in sent.
	headers [nbdSendBatch][nbdRequestSize]byte
	output  fifo.Queue[unix.Iovec]

	input       [16 << 10]byte
	inputLength int
	// unfilled is the part of the payload for readCookie that has yet to arrive.
	unfilled   []byte
	readCookie uint64
}

func (c *nbdConn) Reconnect() error {
	err := c.connect(func(socket *net.UnixConn) error {
		info, err := negotiateNBD(socket, c.target.Export)
		if err != nil {
			return err
		}
		c.info = info
		return socket.SetWriteBuffer(1 << 20)
	})
	if err == nil {
		c.requeueSent()
	}
	return err
}

// requeueSent moves the unanswered requests to the backlog, and forgets the byte streams.
func (c *nbdConn) requeueSent() {
	for _, request := range c.sent {
		if request != nil {
			c.backlog.Push(request)
		}
	}
	c.sent, c.freeCookies = nil, nil
	c.output, c.inputLength, c.unfilled = fifo.Queue[unix.Iovec]{}, 0, nil
}

func (c *nbdConn) Abort(err error) {
	c.abortErr = err
	closeFD(&c.socket)
	c.requeueSent()
	c.failBacklog(err)
}

func (c *nbdConn) Close() {
	c.Abort(errClosed)
	c.region.unmap()
}

func (c *nbdConn) AppendPollFDs(fds []unix.PollFd) []unix.PollFd {
	events := int16(unix.POLLIN)
	if c.output.Len() > 0 {
		events |= unix.POLLOUT
	}
	return append(fds, unix.PollFd{Fd: int32(c.socket), Events: events})
}

func (c *nbdConn) Send() error {
	for c.output.Len() > 0 || c.backlog.Len() > 0 {
		if c.output.Len() == 0 {
			for index := range min(nbdSendBatch, c.backlog.Len()) {
				c.encodeRequest(c.backlog.Pop(), c.headers[index][:])
			}
		}
		vectors := c.output.Items()
		count, _, errno := unix.RawSyscall(unix.SYS_WRITEV, uintptr(c.socket), uintptr(unsafe.Pointer(&vectors[0])), uintptr(len(vectors)))
		if errno == unix.EAGAIN {
			return nil
		} else if errno != 0 {
			return newDisconnectError(errno)
		}
		for remaining := uint64(count); remaining > 0; {
			first := &c.output.Items()[0]
			if remaining < first.Len {
				first.Base = (*byte)(unsafe.Add(unsafe.Pointer(first.Base), remaining))
				first.Len -= remaining
				return nil
			}
			remaining -= c.output.Pop().Len
		}
	}
	return nil
}

func (c *nbdConn) encodeRequest(request *Request, header []byte) {
	cookie := uint64(len(c.sent))
	if last := len(c.freeCookies) - 1; last >= 0 {
		cookie, c.freeCookies = c.freeCookies[last], c.freeCookies[:last]
		c.sent[cookie] = request
	} else {
		c.sent = append(c.sent, request)
	}
	var flags uint16
	if request.FUA {
		flags |= nbdFlagFUA
	}
	if request.KeepAllocated && request.Op == OpWriteZeroes {
		flags |= nbdFlagNoHole
	}
	offset := request.Offset
	if request.Op == OpFlush {
		flags, offset = 0, 0
	}
	binary.BigEndian.PutUint32(header, nbdRequestMagic)
	binary.BigEndian.PutUint16(header[4:], flags)
	binary.BigEndian.PutUint16(header[6:], nbdCommands[request.Op])
	binary.BigEndian.PutUint64(header[8:], cookie)
	binary.BigEndian.PutUint64(header[16:], uint64(offset))
	binary.BigEndian.PutUint32(header[24:], uint32(request.countBytes()))
	c.output.Push(unix.Iovec{Base: &header[0], Len: nbdRequestSize})
	if request.Op == OpWrite {
		c.output.Push(unix.Iovec{Base: &request.Data[0], Len: uint64(len(request.Data))})
	}
}

// Receive reads once, so that one busy connection cannot hold up its event loop.
func (c *nbdConn) Receive() error {
	destination := c.unfilled
	if len(destination) == 0 {
		destination = c.input[c.inputLength:]
	}
	count, errno := readNonblocking(c.socket, destination)
	switch {
	case errno == unix.EAGAIN:
	case errno != 0:
		return newDisconnectError(errno)
	case count == 0:
		return newDisconnectError(io.EOF)
	case len(c.unfilled) > 0:
		c.advancePayload(count)
	default:
		if err := c.decodeReplies(c.input[:c.inputLength+count]); err != nil {
			return err
		}
	}
	return c.Send()
}

func (c *nbdConn) decodeReplies(input []byte) error {
	for len(input) >= nbdReplySize {
		magic, code, cookie := binary.BigEndian.Uint32(input), binary.BigEndian.Uint32(input[4:]), binary.BigEndian.Uint64(input[8:])
		input = input[nbdReplySize:]
		switch {
		case magic != nbdReplyMagic:
			return newProtocolError("reply has magic %#x, expected %#x", magic, nbdReplyMagic)
		case cookie >= uint64(len(c.sent)) || c.sent[cookie] == nil:
			return newProtocolError("reply has cookie %d, which is not outstanding", cookie)
		case code != 0:
			c.completeRequest(cookie, fmt.Errorf("%w: %w", ErrServer, unix.Errno(code)))
		case c.sent[cookie].Op == OpRead:
			c.unfilled, c.readCookie = c.sent[cookie].Data, cookie
			count := copy(c.unfilled, input)
			input = input[count:]
			c.advancePayload(count)
		default:
			c.completeRequest(cookie, nil)
		}
	}
	c.inputLength = copy(c.input[:], input)
	return nil
}

func (c *nbdConn) advancePayload(count int) {
	if c.unfilled = c.unfilled[count:]; len(c.unfilled) == 0 {
		c.completeRequest(c.readCookie, nil)
	}
}

func (c *nbdConn) completeRequest(cookie uint64, err error) {
	request := c.sent[cookie]
	c.sent[cookie] = nil
	c.freeCookies = append(c.freeCookies, cookie)
	request.complete(err)
}
