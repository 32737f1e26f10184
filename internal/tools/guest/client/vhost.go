package client

import (
	"encoding/binary"
	"fmt"
	"io"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/fifo"
)

const (
	sectorSize = 512
	// The guest physical addresses of the two memory regions.
	ringPhysicalBase   = 1 << 20
	bufferPhysicalBase = 1 << 40

	statusOK        = 0
	statusUnwritten = 0xff
	rangeFlagUnmap  = 1
)

var virtioRequestTypes = [...]uint32{OpRead: 0, OpWrite: 1, OpFlush: 4, OpDiscard: 11, OpWriteZeroes: 13}

// vhostConn is a virtio-blk driver. vhost_handshake.go has its vhost-user front end.
type vhostConn struct {
	connBase
	features uint64
	// The device's limits on data descriptors.
	segmentSizeLimit, segmentCountLimit int
	rings                               *sharedRegion
	queues                              []*virtqueue
	nextQueue                           int
	// sideBacklog holds the requests that wait for the last queue.
	sideBacklog fifo.Queue[*Request]
	// callFD carries the interrupts of all queues.
	callFD     int
	inflightFD int
	inflight   inflightDescription
	chain      []segment
}

func (c *vhostConn) AppendPollFDs(fds []unix.PollFd) []unix.PollFd {
	return append(fds, unix.PollFd{Fd: int32(c.callFD), Events: unix.POLLIN}, unix.PollFd{Fd: int32(c.socket), Events: unix.POLLIN})
}

func (c *vhostConn) Submit(request *Request) {
	if request.UsesSideQueue && c.abortErr == nil && c.info.validateRequest(request) == nil {
		c.sideBacklog.Push(request)
	} else {
		c.connBase.Submit(request)
	}
}

func (c *vhostConn) Send() error {
	queueCount := len(c.queues)
	for c.sideBacklog.Len() > 0 && len(c.queues[queueCount-1].freeSlots) > 0 {
		c.addRequest(c.queues[queueCount-1], c.sideBacklog.Pop())
	}
	if c.options.HasSideQueue {
		queueCount = max(1, queueCount-1)
	}
	for fullCount := 0; c.backlog.Len() > 0 && fullCount < queueCount; {
		queue := c.queues[c.nextQueue]
		c.nextQueue = (c.nextQueue + 1) % queueCount
		if len(queue.freeSlots) == 0 {
			fullCount++
			continue
		}
		fullCount = 0
		c.addRequest(queue, c.backlog.Pop())
	}
	for _, queue := range c.queues {
		queue.publish()
	}
	return nil
}

func (c *vhostConn) addRequest(queue *virtqueue, request *Request) {
	state, data := slotState{request: request}, request.Data
	if _, isShared := c.region.findOffset(data); request.hasData() && !isShared {
		var err error
		if state.bounce, err = c.Alloc(len(data)); err != nil {
			request.complete(err)
			return
		}
		copy(state.bounce, data)
		data = state.bounce
	}
	last := len(queue.freeSlots) - 1
	slot := queue.freeSlots[last]
	queue.freeSlots, queue.slots[slot] = queue.freeSlots[:last], state

	memory, address := queue.getSlot(slot)
	clear(memory[:slotStatusOffset])
	memory[slotStatusOffset] = statusUnwritten
	binary.LittleEndian.PutUint32(memory[slotHeaderOffset:], virtioRequestTypes[request.Op])
	c.chain = append(c.chain[:0], segment{address: address + slotHeaderOffset, length: 16})
	switch sector := uint64(request.Offset / sectorSize); request.Op {
	case OpRead, OpWrite:
		binary.LittleEndian.PutUint64(memory[slotHeaderOffset+8:], sector)
		c.appendDataSegments(data, request.Op == OpRead)
	case OpDiscard, OpWriteZeroes:
		binary.LittleEndian.PutUint64(memory[slotRangeOffset:], sector)
		binary.LittleEndian.PutUint32(memory[slotRangeOffset+8:], uint32(request.Length/sectorSize))
		if request.Op == OpWriteZeroes && !request.KeepAllocated {
			memory[slotRangeOffset+12] = rangeFlagUnmap
		}
		c.chain = append(c.chain, segment{address: address + slotRangeOffset, length: 16})
	case OpFlush:
	}
	c.chain = append(c.chain, segment{address: address + slotStatusOffset, length: 1, writable: true})
	queue.add(slot, c.chain)
}

func (c *vhostConn) appendDataSegments(data []byte, writable bool) {
	size := c.segmentSizeLimit
	if c.options.SegmentSize > 0 {
		size = min(size, max(c.options.SegmentSize, (len(data)+c.segmentCountLimit-1)/c.segmentCountLimit))
	}
	offset, _ := c.region.findOffset(data)
	for start := 0; start < len(data); start += size {
		address := bufferPhysicalBase + offset
		if !c.options.AliasSegments {
			address += uint64(start)
		}
		c.chain = append(c.chain, segment{address, uint32(min(size, len(data)-start)), writable})
	}
}

func (c *vhostConn) Receive() error {
	var socketErr error
	if !clearEventFD(c.callFD) {
		socketErr = c.checkSocket()
	}
	for _, queue := range c.queues {
		if err := c.completeUsed(queue); err != nil {
			return err
		}
	}
	if socketErr != nil {
		return socketErr
	}
	return c.Send()
}

func (c *vhostConn) checkSocket() error {
	var buffer [1]byte
	switch count, errno := readNonblocking(c.socket, buffer[:]); {
	case errno == unix.EAGAIN:
		return nil
	case errno != 0:
		return newDisconnectError(errno)
	case count == 0:
		return newDisconnectError(io.EOF)
	}
	return newProtocolError("unsolicited vhost-user message")
}

func (c *vhostConn) completeUsed(queue *virtqueue) error {
	for {
		slot, err := queue.takeUsed()
		if slot < 0 {
			return err
		}
		memory, _ := queue.getSlot(slot)
		status, state := memory[slotStatusOffset], queue.slots[slot]
		if status == statusUnwritten {
			return newProtocolError("%s at offset %d was completed without a status", state.request.Op, state.request.Offset)
		} else if status != statusOK {
			err = fmt.Errorf("%w: virtio-blk status %d", ErrServer, status)
		} else if state.request.Op == OpRead {
			copy(state.request.Data, state.bounce)
		}
		c.releaseSlot(queue, slot).complete(err)
	}
}

func (c *vhostConn) releaseSlot(queue *virtqueue, slot int) *Request {
	state := queue.slots[slot]
	if state.bounce != nil {
		c.Free(state.bounce)
	}
	queue.slots[slot] = slotState{}
	queue.freeSlots = append(queue.freeSlots, slot)
	return state.request
}

// requeueSent moves the requests in the rings to the backlog.
func (c *vhostConn) requeueSent() {
	for _, queue := range c.queues {
		for slot := range queue.slots {
			if queue.slots[slot].request != nil {
				c.backlog.Push(c.releaseSlot(queue, slot))
			}
		}
	}
}

func (c *vhostConn) Abort(err error) {
	c.abortErr = err
	closeFD(&c.socket)
	c.requeueSent()
	for c.sideBacklog.Len() > 0 {
		c.backlog.Push(c.sideBacklog.Pop())
	}
	c.failBacklog(err)
}

func (c *vhostConn) Close() {
	c.Abort(errClosed)
	for _, queue := range c.queues {
		closeFD(&queue.kickFD)
	}
	c.queues = nil
	closeFD(&c.callFD)
	closeFD(&c.inflightFD)
	c.rings.unmap()
	c.region.unmap()
}
