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
// It omits what a killed process has done already.
func (t table) respond(op operation) {
	entry := t[op.Name]
	if entry == nil {
		return
	}
	fd := entry.socket.FDs[0]
	// Consuming the message reduces the offset of the next peek.
	unconsumedLength, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF)
	if err == nil {
		err = consumeInput(fd, min(unconsumedLength, op.MessageLength))
	}
	if last := len(op.FDs) - 1; err == nil && len(op.Data) > 0 {
		err = sendOnce(fd, op.Data, op.FDs[:last], op.FDs[last])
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

// shutDown ends a connection for its client, whoever else has its socket.
func (t table) shutDown(name string) {
	if entry := t[name]; entry != nil {
		_ = unix.Shutdown(entry.socket.FDs[0], unix.SHUT_RDWR) // It does not fail for a Unix socket.
	}
}
