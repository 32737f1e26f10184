package nbd

import (
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
)

const structuredHeaderSize = 20

func (c *connection) queueResult(chunk *chunk) {
	chunk.queued = true
	c.replies = append(c.replies, chunk)
}

// sendResults passes queued read and block status results to the socket, until the next one is not available.
func (c *connection) sendResults() {
	sentCount := 0
	var failure error
	for _, chunk := range c.replies {
		if chunk.state == chunkSubmitted {
			break
		}
		command := chunk.command
		if command.recordResult(chunk.request.Err); command.errorCode == 0 {
			c.sendResult(chunk)
		} else if command.replyStarted {
			// The header reported success, so the protocol leaves only a disconnect.
			failure = fmt.Errorf("a read failed with error %d after its simple reply had started", command.errorCode)
			break
		}
		c.retire(chunk)
		sentCount++
	}
	c.replies = slices.Delete(c.replies, 0, sentCount)
	if failure != nil {
		c.abort(failure)
	} else if !c.hasLargeSendBuffer && !c.aborted && c.sentBytes-c.socket.GetOutputLength() > 8*initialSendBufferSize {
		c.hasLargeSendBuffer = true
		_ = unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBufferSize) // A small buffer only costs speed.
	}
}

func (c *connection) sendResult(chunk *chunk) {
	command, request := chunk.command, &chunk.request
	isLast := command.chunkCount == 1 && command != c.current
	switch {
	case request.Op == block.OpExtents:
		c.sendBlockStatus(command, request)
		return
	case c.structured:
		c.encodeStructuredHeader(command, replyTypeOffsetData, isLast, 8+int(request.Length))
		c.replyBuffer = binary.BigEndian.AppendUint64(c.replyBuffer, uint64(request.Offset))
		c.socket.Write(c.replyBuffer)
	case !command.replyStarted:
		c.sendSimpleHeader(command)
	}
	c.socket.Write(request.Data[:request.Length])
	c.sentBytes += int(request.Length)
}

// sendStatus ends the reply to command, unless its data has ended it.
func (c *connection) sendStatus(command *command) {
	switch {
	case command.replyStarted || command.replyEnded:
	case !c.structured || command.kind != commandRead && command.kind != commandBlockStatus:
		c.sendSimpleHeader(command)
	case command.errorCode == 0:
		c.encodeStructuredHeader(command, replyTypeNone, true, 0)
		c.socket.Write(c.replyBuffer)
	default:
		c.encodeStructuredHeader(command, replyTypeError, true, 6)
		c.replyBuffer = binary.BigEndian.AppendUint32(c.replyBuffer, command.errorCode)
		c.replyBuffer = binary.BigEndian.AppendUint16(c.replyBuffer, 0) // The length of the message.
		c.socket.Write(c.replyBuffer)
	}
}

func (c *connection) sendSimpleHeader(command *command) {
	command.replyStarted = true
	c.replyBuffer = binary.BigEndian.AppendUint32(c.replyBuffer[:0], magicSimpleReply)
	c.replyBuffer = binary.BigEndian.AppendUint32(c.replyBuffer, command.errorCode)
	c.replyBuffer = binary.BigEndian.AppendUint64(c.replyBuffer, command.cookie)
	c.socket.Write(c.replyBuffer)
}

// encodeStructuredHeader replaces the contents of replyBuffer.
func (c *connection) encodeStructuredHeader(command *command, replyType uint16, isLast bool, payloadLength int) {
	var flags uint16
	if isLast {
		flags, command.replyEnded = replyFlagDone, true
	}
	c.replyBuffer = binary.BigEndian.AppendUint32(c.replyBuffer[:0], magicStructuredReply)
	c.replyBuffer = binary.BigEndian.AppendUint16(c.replyBuffer, flags)
	c.replyBuffer = binary.BigEndian.AppendUint16(c.replyBuffer, replyType)
	c.replyBuffer = binary.BigEndian.AppendUint64(c.replyBuffer, command.cookie)
	c.replyBuffer = binary.BigEndian.AppendUint32(c.replyBuffer, uint32(payloadLength))
}
