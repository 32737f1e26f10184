package forward

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
)

// A frame is a header and its payload. All integers are little-endian.
//
//	 0  type     1  op     2  flags     3  status     4  payload length     8  ID     16  volume ID
//	24  offset  32  length  36  token  52  XXH3 of the payload  60  low 32 bits of the XXH3 of bytes 0 to 59
const (
	headerSize = 64
	// maxMessageLength bounds a payload that is no guest data. The extents of block.MaxZeroSize take about 2 MiB.
	maxMessageLength = 4 << 20
	extentSize       = 16
)

type frameType uint8

const (
	// frameReady says that the sender is the primary, and has closed the lane's earlier connections.
	// It is repeated as a heartbeat. Its ID is the sender's instance. Its payload, if it has one, is an announcement.
	frameReady frameType = iota + 1
	// frameRequest is a block.Request, with the data of a write.
	frameRequest
	// frameResult has the ID of a frameRequest, a status, and unless that is an error the data or extents.
	frameResult
	// frameCall is a token.Call in JSON.
	frameCall
	// frameReply has the ID of a frameCall, a status, and unless that is an error a token.Reply in JSON.
	frameReply
)

const (
	flagFUA uint8 = 1 << iota
	flagBarrier
	flagKeepAllocated
	flagLimit
)

// statusErrors is indexed by a header's status. ErrNotPrimary precedes the error that it wraps.
var statusErrors = []error{
	nil, block.ErrIO, block.ErrNoSpace, block.ErrNotPrimary, block.ErrUnavailable, block.ErrFenced,
}

// errDigest reports a frame that changed between the two nodes' memory.
var errDigest = errors.New("frame digest mismatch")

type header struct {
	frameType      frameType
	op             block.Op
	flags, status  uint8
	payloadLength  int
	id, volumeID   uint64
	offset, length int64
	token          block.Token
	payloadDigest  uint64
}

// encodeStatus returns the status of block.ErrIO for an error of another package.
func encodeStatus(err error) uint8 {
	index := slices.IndexFunc(statusErrors, func(known error) bool { return errors.Is(err, known) })
	if index < 0 {
		return encodeStatus(block.ErrIO)
	}
	return uint8(index)
}

func encodeFlag(isSet bool, flag uint8) uint8 {
	if isSet {
		return flag
	}
	return 0
}

func newRequestHeader(id, volumeID uint64, request *block.Request) header {
	h := header{frameType: frameRequest, id: id, volumeID: volumeID, op: request.Op, token: request.Token}
	h.flags = encodeFlag(request.FUA, flagFUA) | encodeFlag(request.IsBarrier, flagBarrier) |
		encodeFlag(request.KeepAllocated, flagKeepAllocated)
	if request.Op != block.OpFlush {
		h.offset, h.length = request.Offset, request.Length
	}
	return h
}

func (h *header) fillRequest(request *block.Request) {
	request.Op, request.Offset, request.Length, request.Token = h.op, h.offset, h.length, h.token
	request.FUA, request.IsBarrier = h.flags&flagFUA != 0, h.flags&flagBarrier != 0
	request.KeepAllocated = h.flags&flagKeepAllocated != 0
}

func (h *header) encode(buffer *[headerSize]byte) {
	buffer[0], buffer[1], buffer[2], buffer[3] = byte(h.frameType), byte(h.op), h.flags, h.status
	binary.LittleEndian.PutUint32(buffer[4:], uint32(h.payloadLength))
	binary.LittleEndian.PutUint64(buffer[8:], h.id)
	binary.LittleEndian.PutUint64(buffer[16:], h.volumeID)
	binary.LittleEndian.PutUint64(buffer[24:], uint64(h.offset))
	binary.LittleEndian.PutUint32(buffer[32:], uint32(h.length))
	copy(buffer[36:], h.token[:])
	binary.LittleEndian.PutUint64(buffer[52:], h.payloadDigest)
	binary.LittleEndian.PutUint32(buffer[60:], digestHeader(buffer))
}

func (h *header) decode(buffer *[headerSize]byte) error {
	if binary.LittleEndian.Uint32(buffer[60:]) != digestHeader(buffer) {
		return fmt.Errorf("%w in a header", errDigest)
	}
	*h = header{
		frameType: frameType(buffer[0]), op: block.Op(buffer[1]), flags: buffer[2], status: buffer[3],
		payloadLength: int(binary.LittleEndian.Uint32(buffer[4:])),
		id:            binary.LittleEndian.Uint64(buffer[8:]),
		volumeID:      binary.LittleEndian.Uint64(buffer[16:]),
		offset:        int64(binary.LittleEndian.Uint64(buffer[24:])),
		length:        int64(binary.LittleEndian.Uint32(buffer[32:])),
		token:         block.Token(buffer[36:52]),
		payloadDigest: binary.LittleEndian.Uint64(buffer[52:]),
	}
	if !h.isWellFormed() {
		return h.newError("malformed")
	}
	return nil
}

func digestHeader(buffer *[headerSize]byte) uint32 { return uint32(xxh3.Hash(buffer[:60])) }

func (h *header) isWellFormed() bool {
	if h.flags >= flagLimit || int(h.status) >= len(statusErrors) || h.payloadLength > maxMessageLength {
		return false
	}
	switch h.frameType {
	case frameRequest:
		return h.isValidRequest()
	case frameReady, frameCall, frameResult, frameReply:
		return h.status == 0 || h.payloadLength == 0
	}
	return false
}

func (h *header) isValidRequest() bool {
	if h.op == block.OpWrite && int64(h.payloadLength) != h.length || h.op != block.OpWrite && h.payloadLength != 0 {
		return false
	}
	switch h.op {
	case block.OpFlush:
		return h.offset == 0 && h.length == 0
	case block.OpRead, block.OpWrite, block.OpZero, block.OpExtents:
		isInRange := h.offset >= 0 && h.length > 0 && h.offset <= math.MaxInt64-h.length
		return isInRange && block.ChunkLength(h.op, h.offset, h.length) == h.length
	}
	return false
}

func (h *header) newError(adjective string) error {
	return fmt.Errorf("%s frame: type %d, ID %d, op %d, offset %d, length %d, payload length %d",
		adjective, h.frameType, h.id, h.op, h.offset, h.length, h.payloadLength)
}

func encodeExtents(extents []block.Extent) []byte {
	payload := make([]byte, 0, len(extents)*extentSize)
	for _, extent := range extents {
		payload = binary.LittleEndian.AppendUint64(payload, uint64(extent.Offset))
		payload = binary.LittleEndian.AppendUint64(payload, uint64(extent.Length))
	}
	return payload
}

// decodeExtents sets request.Extents. They must be sorted, disjoint and within the request's range.
func decodeExtents(payload []byte, request *block.Request) error {
	if len(payload)%extentSize != 0 {
		return fmt.Errorf("extents take %d bytes, expected a multiple of %d", len(payload), extentSize)
	}
	request.Extents = request.Extents[:0]
	start, end := request.Offset, request.Offset+request.Length
	for encoded := range slices.Chunk(payload, extentSize) {
		offset, length := int64(binary.LittleEndian.Uint64(encoded)), int64(binary.LittleEndian.Uint64(encoded[8:]))
		if offset < start || length <= 0 || length > end-offset {
			return fmt.Errorf("extent of %d bytes at %d is not within %d to %d", length, offset, start, end)
		}
		request.Extents, start = append(request.Extents, block.Extent{Offset: offset, Length: length}), offset+length
	}
	return nil
}
