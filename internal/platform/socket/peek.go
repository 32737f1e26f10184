package socket

import (
	"cmp"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Peeker reads one message of a stream with its file descriptors, and leaves it in the socket.
type Peeker struct {
	raw    syscall.RawConn
	length int
	hasFDs bool
}

// NewPeeker returns a Peeker at the start of the input of conn.
func NewPeeker(conn *net.UnixConn) (*Peeker, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	return &Peeker{raw: raw}, controlConn(conn, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, 0) })
}

// ReadMsgUnix is like that of net.UnixConn. Only the first call that finds file descriptors
// returns any, because Linux repeats them for each part of the packet that carries them.
func (p *Peeker) ReadMsgUnix(buffer, control []byte) (length, controlLength, flags int, _ *net.UnixAddr, err error) {
	if p.hasFDs {
		control = nil
	}
	if waitErr := p.raw.Read(func(fd uintptr) bool {
		length, controlLength, flags, _, err = unix.Recvmsg(int(fd), buffer, control, unix.MSG_PEEK|unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
		return !errors.Is(err, unix.EAGAIN)
	}); waitErr != nil || err != nil {
		return 0, 0, 0, nil, cmp.Or(waitErr, err)
	}
	if p.hasFDs {
		flags &^= unix.MSG_CTRUNC
	}
	p.length, p.hasFDs = p.length+length, p.hasFDs || controlLength > 0
	return length, controlLength, flags, nil, nil
}

// GetLength returns the number of bytes that p has read.
func (p *Peeker) GetLength() int { return p.length }
