package fdstore

import (
	"io"

	"golang.org/x/sys/unix"
)

// Response ends a message that a socket.Peeker has read.
type Response struct {
	// MessageLength is the positive number of bytes to consume.
	MessageLength int
	// Reply may be nil.
	Reply    []byte
	ReplyFDs []int
}

// respond consumes the message of the commit op, and then sends its reply. It does not block. If it fails, it shuts the socket down.
func (t table) respond(op operation) {
	entry := t[op.Name]
	if entry == nil {
		return
	}
	fd := entry.socket.FDs[0]
	err := consumeInput(fd, op.MessageLength)
	if err == nil && op.Data != nil {
		var length int
		if length, err = unix.SendmsgN(fd, op.Data, unix.UnixRights(op.FDs...), nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL); length < len(op.Data) {
			err = io.ErrShortWrite
		}
	}
	if err != nil {
		t.shutDown(op.Name)
	}
}

func consumeInput(fd, length int) error {
	for buffer := make([]byte, length); len(buffer) > 0; buffer = buffer[length:] {
		var err error
		if length, _, err = unix.Recvfrom(fd, buffer, unix.MSG_DONTWAIT); err != nil || length == 0 {
			return io.ErrUnexpectedEOF
		}
	}
	return nil
}

// isUnconsumed reports that the message of the commit op is still in the socket. Consuming it reduces the offset of the next peek.
func (t table) isUnconsumed(op operation) bool {
	offset, err := unix.GetsockoptInt(t[op.Name].socket.FDs[0], unix.SOL_SOCKET, unix.SO_PEEK_OFF)
	return err == nil && offset == op.MessageLength
}

// shutDown ends a connection for its client, whoever else has its socket.
func (t table) shutDown(name string) {
	if entry := t[name]; entry != nil {
		_ = unix.Shutdown(entry.socket.FDs[0], unix.SHUT_RDWR) // It does not fail for a Unix socket.
	}
}
