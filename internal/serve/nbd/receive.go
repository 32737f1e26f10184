package nbd

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"twindisk/internal/base/block"
)

const (
	// maxDiscardedPayload bounds the payload of a rejected write that is consumed to
	// keep the connection. A longer write closes it.
	maxDiscardedPayload = 2 * maxPayloadSize
	discardBufferSize   = 64 << 10
)

// advanceInput takes one step in turning input into submitted chunks. It returns false
// if it must wait for the socket or the device.
func (c *connection) advanceInput() bool {
	command := c.current
	switch {
	case command == nil:
		return c.exclusive == nil && c.canAddChunk() && c.receiveHeader()
	case c.incoming != nil:
		return c.submitIncoming()
	case command.errorCode != 0 && command.kind == commandWrite && command.remaining > 0:
		return c.discardPayload()
	case command.errorCode != 0 || command.remaining == 0 && command.op != block.OpFlush:
		c.current, c.spill = nil, nil
		c.finishIfDone(command)
		return true
	case !c.canAddChunk() || command == c.exclusive && c.chunkCount > command.chunkCount:
		return false
	default:
		c.incoming, c.payloadLength = c.newChunk(command), 0
		return true
	}
}

// canAddChunk applies back pressure.
func (c *connection) canAddChunk() bool { return !c.socket.IsCongested() && c.account.permitGrowth(c) }

// fill reads into buffer[*length:] and reports whether buffer is full.
func (c *connection) fill(buffer []byte, length *int) bool {
	for *length < len(buffer) {
		count, err := c.socket.Read(buffer[*length:])
		*length += count
		c.budget -= count
		switch {
		case errors.Is(err, io.EOF) && c.current == nil && c.headerLength == 0:
			c.abortClosed()
		case errors.Is(err, io.EOF):
			c.abort(io.ErrUnexpectedEOF)
		case err != nil:
			c.abort(err)
		}
		if count == 0 {
			return false
		}
	}
	return true
}

func (c *connection) receiveHeader() bool {
	if !c.fill(c.header[:], &c.headerLength) {
		return false
	}
	c.headerLength = 0
	c.budget -= commandCost
	if magic := binary.BigEndian.Uint32(c.header[:]); magic != magicRequest {
		c.abort(fmt.Errorf("invalid request magic %#x", magic))
		return false
	}
	next := c.account.freeCommands.get()
	if next == nil {
		next = &command{}
	}
	next.parse(&c.header, &c.session)
	switch {
	case next.kind == commandDisconnect:
		c.inputEnded, c.hasDetached = true, true
		return false
	case next.kind == commandWrite && next.remaining > maxDiscardedPayload:
		c.abort(fmt.Errorf("a write has %d bytes, and the limit is %d", next.remaining, maxPayloadSize))
		return false
	case next.kind == commandRead && !c.structured && next.errorCode == 0 && next.getChunkLength() < next.remaining:
		c.exclusive = next
	case next.kind == commandBlockStatus && next.flags&flagReqOne != 0 && c.statusLength > 0:
		next.remaining = min(next.remaining, c.statusLength)
		c.sendCachedStatus(next)
	}
	c.current = next
	return true
}

func (c *connection) discardPayload() bool {
	if c.spill == nil {
		c.spill = make([]byte, min(c.current.remaining, discardBufferSize))
	}
	count := 0
	full := c.fill(c.spill[:min(c.current.remaining, int64(len(c.spill)))], &count)
	c.current.remaining -= int64(count)
	return full
}

// submitIncoming admits the next chunk, receives its payload and submits it.
func (c *connection) submitIncoming() bool {
	chunk, command := c.incoming, c.current
	if c.spill != nil && !c.fill(c.spill, &c.payloadLength) {
		return false
	}
	if !c.admit(chunk) {
		return false
	}
	request := &chunk.request
	if request.Op == block.OpRead {
		c.budget -= int(request.Length)
	}
	if request.Op == block.OpWrite {
		copy(request.Data, c.spill)
		c.spill = nil
		if !c.fill(request.Data[:request.Length], &c.payloadLength) {
			return false
		}
	}

	if !c.device.CanSubmit(request) {
		c.abortClosed()
		return false
	}

	c.incoming = nil
	command.offset += request.Length
	if command.remaining -= request.Length; command.remaining == 0 {
		c.current = nil
	}
	if (request.Op == block.OpWrite || request.Op == block.OpZero) && !c.export.IsWritable() {
		command.errorCode = cmp.Or(command.errorCode, errorPermission)
		c.retire(chunk)
		return true
	}
	if command == c.exclusive {
		c.queueResult(chunk) // Its results are sent in the order of submission.
	}
	c.submit(chunk)
	return true
}
