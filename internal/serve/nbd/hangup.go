package nbd

import (
	"encoding/binary"
	"errors"
	"slices"

	"twindisk/internal/platform/socket"
)

var errAbandoned = errors.New("the client has closed the connection with unanswered requests: those that had not started are dropped")

// isClosedByClient reports that the client awaits no further reply. One that has sent NBD_CMD_DISC may shut down its
// sending side and still read. Without NBD_CMD_DISC, the end of the input is a close, which is how a proxy passes one on.
func (c *connection) isClosedByClient() bool {
	hangUp := c.socket.PollHangUp()
	if hangUp == socket.NotHungUp {
		return false
	}
	c.hasDetached = c.hasDetached || c.hasUnreadDisconnect()
	return hangUp == socket.FullyHungUp || !c.hasDetached
}

// abortClosed ends a connection that isClosedByClient.
func (c *connection) abortClosed() {
	if c.chunkCount > 0 || c.current != nil {
		c.abort(errAbandoned)
	} else {
		c.abort(nil)
	}
}

// hasUnreadDisconnect reports that NBD_CMD_DISC is among the requests that have arrived and are not yet parsed.
func (c *connection) hasUnreadDisconnect() bool {
	input, err := c.socket.PeekInput(slices.Clone(c.header[:c.headerLength]))
	if err != nil {
		return false
	}
	var offset int64
	if c.current != nil && c.current.kind == commandWrite {
		if offset = c.current.remaining; c.incoming != nil {
			offset -= int64(c.payloadLength)
		}
	}
	for offset+requestHeaderSize <= int64(len(input)) && binary.BigEndian.Uint32(input[offset:]) == magicRequest {
		var unread command
		unread.parse((*[requestHeaderSize]byte)(input[offset:]), &c.session)
		if unread.kind == commandDisconnect {
			return true
		}
		if offset += requestHeaderSize; unread.kind == commandWrite {
			offset += unread.remaining
		}
	}
	return false
}
