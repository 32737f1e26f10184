package nbd

import (
	"encoding/binary"
	"errors"

	"twindisk/internal/base/block"
)

// command is one NBD request. It is executed as a sequence of chunks.
type command struct {
	cookie uint64
	kind   uint16
	flags  uint16
	op     block.Op
	// offset and remaining are the range for which no chunk is submitted yet.
	offset, remaining int64
	// chunkCount counts the chunks that are not yet retired.
	chunkCount int
	// errorCode is the first failure. After it no chunk is started.
	errorCode uint32
	// replyStarted is true once a simple reply's header is sent, and replyEnded once
	// a structured reply's last part is.
	replyStarted, replyEnded bool
}

// parse fills the command from a request header whose magic is valid. An invalid
// request gets an errorCode.
func (c *command) parse(header *[requestHeaderSize]byte, session *session) {
	offset := binary.BigEndian.Uint64(header[16:])
	*c = command{
		flags:     binary.BigEndian.Uint16(header[4:]),
		kind:      binary.BigEndian.Uint16(header[6:]),
		cookie:    binary.BigEndian.Uint64(header[8:]),
		offset:    int64(offset),
		remaining: int64(binary.BigEndian.Uint32(header[24:])),
	}
	valid := true
	allowedFlags := uint16(flagFUA) // The protocol allows it on every command.
	rangeError := uint32(errorInvalid)
	switch c.kind {
	case commandRead:
		c.op, valid = block.OpRead, c.remaining <= maxPayloadSize
	case commandWrite:
		c.op, valid, rangeError = block.OpWrite, c.remaining <= maxPayloadSize, errorNoSpace
	case commandFlush:
		c.op, c.offset, c.remaining = block.OpFlush, 0, 0
	case commandTrim:
		c.op = block.OpZero
	case commandWriteZeroes:
		c.op, rangeError = block.OpZero, errorNoSpace
		allowedFlags |= flagNoHole
	case commandBlockStatus:
		c.op, valid = block.OpExtents, (session.hasAllocationContext || len(session.bitmapNames) > 0) && c.remaining > 0
		allowedFlags |= flagReqOne
	default:
		valid = false
	}

	switch {
	case !valid || c.flags&^allowedFlags != 0:
		c.errorCode = errorInvalid
	case c.offset < 0 || c.offset > session.export.Size-c.remaining:
		c.errorCode = rangeError
	case c.op == block.OpExtents:
		// A status reply may describe a prefix of the range, so one chunk suffices.
		c.remaining = c.getChunkLength()
	}
}

func (c *command) getChunkLength() int64 { return block.ChunkLength(c.op, c.offset, c.remaining) }

// recordResult keeps the first failure among the command's chunks.
func (c *command) recordResult(err error) {
	switch {
	case err == nil || c.errorCode != 0:
	case errors.Is(err, block.ErrNoSpace):
		c.errorCode = errorNoSpace
	case errors.Is(err, block.ErrFenced):
		c.errorCode = errorPermission
	default:
		c.errorCode = errorIO
	}
}

type chunkState uint8

const (
	// chunkUnadmitted is a chunk that the device does not know: new, or evicted.
	chunkUnadmitted chunkState = iota
	chunkWaiting
	chunkAdmitted
	chunkSubmitted
	chunkComplete
)

// chunk is one block.Request of a command.
type chunk struct {
	request    block.Request
	connection *connection
	command    *command
	state      chunkState
	// queued is true while the chunk is in connection.replies.
	queued bool
	// heldSince is the connection's evictionTick when the chunk was admitted.
	heldSince uint64
}

// hasResultData reports whether the chunk's result is more than a status.
func (c *chunk) hasResultData() bool {
	return c.request.Op == block.OpRead || c.request.Op == block.OpExtents
}

// getResultLimit returns the largest size that the chunk's result data can have.
func (c *chunk) getResultLimit() int {
	switch c.request.Op {
	case block.OpRead:
		return int(c.request.Length)
	case block.OpExtents:
		return maxDescriptorCount * descriptorSize
	default:
		return 0
	}
}

// freeList recycles the objects of one export.
type freeList[T any] []*T

// get returns a recycled object, or nil.
func (f *freeList[T]) get() *T {
	if len(*f) == 0 {
		return nil
	}
	last := (*f)[len(*f)-1]
	*f = (*f)[:len(*f)-1]
	return last
}

func (f *freeList[T]) put(object *T) { *f = append(*f, object) }
