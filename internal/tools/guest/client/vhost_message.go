package client

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"

	"golang.org/x/sys/unix"
)

// The vhost-user requests.
const (
	vhostGetFeatures         = 1
	vhostSetFeatures         = 2
	vhostSetOwner            = 3
	vhostSetMemoryTable      = 5
	vhostSetRingSize         = 8
	vhostSetRingAddress      = 9
	vhostSetRingBase         = 10
	vhostSetRingKick         = 12
	vhostSetRingCall         = 13
	vhostGetProtocolFeatures = 15
	vhostSetProtocolFeatures = 16
	vhostGetQueueCount       = 17
	vhostSetRingEnable       = 18
	vhostGetConfig           = 24
	vhostGetInflightFD       = 31
	vhostSetInflightFD       = 32
)

const (
	vhostVersion       = 1
	vhostFlagReply     = 1 << 2
	vhostFlagNeedReply = 1 << 3
	vhostHeaderSize    = 12
)

type ringState struct{ Index, Value uint32 }

// ringAddresses holds front-end virtual addresses.
type ringAddresses struct {
	Index, Flags                      uint32
	Descriptors, Used, Available, Log uint64
}

type memoryRegion struct{ PhysicalAddress, Size, VirtualAddress, MapOffset uint64 }

type memoryTable struct {
	RegionCount, _ uint32
	Regions        [2]memoryRegion
}

type inflightDescription struct {
	Size, Offset          uint64
	QueueCount, QueueSize uint16
	_                     uint32
}

// blockConfig is the virtio-blk configuration space.
type blockConfig struct {
	SectorCount               uint64
	SegmentSize, SegmentCount uint32
	_                         [20]byte
	DiscardSectors, _, _      uint32
	WriteZeroesSectors, _, _  uint32
}

type configMessage struct {
	Offset, Size, Flags uint32
	Config              blockConfig
}

// vhostChannel exchanges vhost-user messages. After the first failure, which it keeps
// in err, its methods do nothing.
type vhostChannel struct {
	socket *net.UnixConn
	// acknowledged reports that REPLY_ACK is negotiated.
	acknowledged bool
	err          error
}

// set sends a request that has no reply of its own.
func (c *vhostChannel) set(request uint32, payload any, fds ...int) {
	if !c.acknowledged {
		c.sendMessage(request, 0, payload, fds)
		return
	}
	var status uint64
	c.sendMessage(request, vhostFlagNeedReply, payload, fds)
	c.receiveReply(request, &status, nil)
	if status != 0 {
		c.err = fmt.Errorf("request %d is refused with status %d", request, status)
	}
}

// get sends a request and decodes its reply. A descriptor in the reply is stored in fd.
func (c *vhostChannel) get(request uint32, payload, reply any, fd *int) {
	c.sendMessage(request, 0, payload, nil)
	c.receiveReply(request, reply, fd)
}

func (c *vhostChannel) getUint64(request uint32) (value uint64) {
	c.get(request, nil, &value, nil)
	return value
}

func (c *vhostChannel) sendMessage(request, flags uint32, payload any, fds []int) {
	if c.err != nil {
		return
	}
	message := make([]byte, vhostHeaderSize)
	if payload != nil {
		if message, c.err = binary.Append(message, binary.NativeEndian, payload); c.err != nil {
			return
		}
	}
	binary.NativeEndian.PutUint32(message, request)
	binary.NativeEndian.PutUint32(message[4:], vhostVersion|flags)
	binary.NativeEndian.PutUint32(message[8:], uint32(len(message)-vhostHeaderSize))
	var rights []byte
	if len(fds) > 0 {
		rights = unix.UnixRights(fds...)
	}
	_, _, c.err = c.socket.WriteMsgUnix(message, rights, nil)
}

func (c *vhostChannel) receiveReply(request uint32, reply any, fd *int) {
	if c.err != nil {
		return
	}
	if err := c.readReply(request, reply, fd); err != nil {
		c.err = fmt.Errorf("reply to request %d: %w", request, err)
	}
}

func (c *vhostChannel) readReply(request uint32, reply any, fd *int) error {
	var header [vhostHeaderSize]byte
	var control []byte
	if fd != nil {
		control = make([]byte, unix.CmsgSpace(4))
	}
	count, controlCount, _, _, err := c.socket.ReadMsgUnix(header[:], control)
	if err != nil {
		return err
	}
	if controlCount >= unix.CmsgLen(4) {
		*fd = int(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):]))
	}
	if _, err := io.ReadFull(c.socket, header[count:]); err != nil {
		return err
	}
	kind, flags, size := binary.NativeEndian.Uint32(header[:]), binary.NativeEndian.Uint32(header[4:]), binary.NativeEndian.Uint32(header[8:])
	if kind == request && request == vhostGetConfig && flags&vhostFlagReply != 0 && size == 0 {
		return ErrServer // The specification's way to refuse it.
	}
	if kind != request || flags&vhostFlagReply == 0 || int(size) != binary.Size(reply) {
		return newProtocolError("header has request %d, flags %#x and size %d, expected size %d", kind, flags, size, binary.Size(reply))
	}
	return binary.Read(c.socket, binary.NativeEndian, reply)
}
