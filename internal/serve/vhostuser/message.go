package vhostuser

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"golang.org/x/sys/unix"

	"twindisk/internal/platform/socket"
)

// messageType is the request field of a vhost-user message.
type messageType uint32

const (
	messageGetFeatures         messageType = 1
	messageSetFeatures         messageType = 2
	messageSetOwner            messageType = 3
	messageResetOwner          messageType = 4
	messageSetMemTable         messageType = 5
	messageSetLogBase          messageType = 6
	messageSetLogFD            messageType = 7
	messageSetVringNum         messageType = 8
	messageSetVringAddr        messageType = 9
	messageSetVringBase        messageType = 10
	messageGetVringBase        messageType = 11
	messageSetVringKick        messageType = 12
	messageSetVringCall        messageType = 13
	messageSetVringErr         messageType = 14
	messageGetProtocolFeatures messageType = 15
	messageSetProtocolFeatures messageType = 16
	messageGetQueueNum         messageType = 17
	messageSetVringEnable      messageType = 18
	messageSetBackendReqFD     messageType = 21
	messageGetConfig           messageType = 24
	messageSetConfig           messageType = 25
	messageGetInflightFD       messageType = 31
	messageSetInflightFD       messageType = 32
	messageGetMaxMemSlots      messageType = 36
	messageAddMemReg           messageType = 37
	messageRemMemReg           messageType = 38

	// messageConfigChange is sent on the back-end channel, which has its own numbering.
	messageConfigChange messageType = 2
)

const (
	messageHeaderSize = 12
	maxPayloadSize    = 4096
	maxMessageFDs     = 8

	flagVersion     = 1
	flagVersionMask = 3
	flagReply       = 4
	flagNeedReply   = 8

	noFD = -1
)

// The payloads, in wire layout.
type (
	vringState struct{ Index, Value uint32 }

	vringAddresses struct {
		Index, Flags                      uint32
		Descriptors, Used, Available, Log uint64
	}

	regionDescription struct{ GuestAddress, Size, UserAddress, FileOffset uint64 }

	singleRegion struct {
		_      uint64
		Region regionDescription
	}

	memoryTableHeader struct{ RegionCount, _ uint32 }

	logDescription struct{ Size, FileOffset uint64 }

	configHeader struct{ Offset, Size, Flags uint32 }

	// inflightDescription is followed by four bytes of padding, which are optional in a request.
	inflightDescription struct {
		Size, FileOffset      uint64
		QueueCount, QueueSize uint16
	}
)

// message is a request of the front end. It owns its file descriptors until takeFD.
type message struct {
	kind    messageType
	flags   uint32
	payload []byte
	fds     []int
	// reply is the encoded reply that has yet to be sent, or nil. The message owns replyFDs.
	reply    []byte
	replyFDs []int
}

// messageReader is a *net.UnixConn or a *socket.Peeker.
type messageReader interface {
	ReadMsgUnix(buffer, control []byte) (length, controlLength, flags int, address *net.UnixAddr, err error)
}

// receive reads the next message from reader. Call closeFDs afterwards, also on failure.
func (m *message) receive(reader messageReader) error {
	var header [messageHeaderSize]byte
	if err := m.receiveBytes(reader, header[:]); err != nil {
		return err
	}
	m.kind = messageType(binary.NativeEndian.Uint32(header[:]))
	m.flags = binary.NativeEndian.Uint32(header[4:])
	size := binary.NativeEndian.Uint32(header[8:])
	if m.flags&flagVersionMask != flagVersion {
		return fmt.Errorf("message %d has protocol version %d, expected %d", m.kind, m.flags&flagVersionMask, flagVersion)
	}
	if size > maxPayloadSize {
		return fmt.Errorf("message %d has a payload of %d bytes, the limit is %d", m.kind, size, maxPayloadSize)
	}
	m.payload = make([]byte, size)
	return m.receiveBytes(reader, m.payload)
}

func (m *message) receiveBytes(reader messageReader, buffer []byte) error {
	control := make([]byte, unix.CmsgSpace(maxMessageFDs*4))
	for len(buffer) > 0 {
		length, controlLength, flags, _, err := reader.ReadMsgUnix(buffer, control)
		if err != nil {
			return err
		}
		fds, err := socket.ParseRights(control[:controlLength])
		if err != nil {
			return err
		}
		m.fds = append(m.fds, fds...)
		if flags&unix.MSG_CTRUNC != 0 || len(m.fds) > maxMessageFDs {
			return fmt.Errorf("message has more than %d file descriptors, or the process has none left", maxMessageFDs)
		}
		if length == 0 {
			return io.EOF
		}
		buffer = buffer[length:]
	}
	return nil
}

// decode removes a fixed-size value from the start of the payload.
func (m *message) decode(value any) error {
	length, err := binary.Decode(m.payload, binary.NativeEndian, value)
	if err != nil {
		return fmt.Errorf("payload has %d bytes left, expected %d", len(m.payload), binary.Size(value))
	}
	m.payload = m.payload[length:]
	return nil
}

// takeFD passes the ownership of the message's next file descriptor to the caller.
func (m *message) takeFD() (int, error) {
	if len(m.fds) == 0 {
		return noFD, errors.New("a file descriptor is missing")
	}
	fd := m.fds[0]
	m.fds = m.fds[1:]
	return fd, nil
}

func (m *message) closeFDs() {
	socket.CloseFDs(m.fds)
	socket.CloseFDs(m.replyFDs)
	m.fds, m.replyFDs = nil, nil
}

// setReply prepares the reply, whose payload is the concatenation of fixed-size values.
func (m *message) setReply(values ...any) { m.reply = encodeMessage(m.kind, flagReply, values...) }

// sendReply sends the prepared reply, if there is one.
func (m *message) sendReply(conn *net.UnixConn) error {
	if m.reply == nil {
		return nil
	}
	_, _, err := conn.WriteMsgUnix(m.reply, unix.UnixRights(m.replyFDs...), nil)
	return err
}

func closeFD(fd int) {
	if fd != noFD {
		_ = unix.Close(fd) // Nothing is buffered, so a failure loses no data.
	}
}

// encodeMessage returns a message whose payload is the concatenation of fixed-size values.
func encodeMessage(kind messageType, flags uint32, values ...any) []byte {
	encoded := make([]byte, messageHeaderSize)
	for _, value := range values {
		var err error
		if encoded, err = binary.Append(encoded, binary.NativeEndian, value); err != nil {
			panic(err) // The type of value has no fixed size.
		}
	}
	binary.NativeEndian.PutUint32(encoded, uint32(kind))
	binary.NativeEndian.PutUint32(encoded[4:], flags|flagVersion)
	binary.NativeEndian.PutUint32(encoded[8:], uint32(len(encoded)-messageHeaderSize))
	return encoded
}
