// Package wire defines the binary frames that the two nodes send on their link.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
)

// Type is the type of a frame.
type Type uint8

// The primary sends the request types, and the secondary Done.
const (
	// Write carries the checksums of whole blocks, and then their content.
	Write Type = iota + 1
	// Zero makes a range read as zeros.
	Zero
	// SetSums carries checksums that replace those in the table. It has the flag Repair.
	SetSums
	// Flush makes the close entries durable.
	Flush
	// Advance is Flush, and also makes Position durable, and its payload, which is the volume's attachment.
	Advance
	// Close carries a ClosedPosition, and also ends the records from Position up to the position in Argument. It gets no reply.
	Close
	// Abandon states that the write at Position has failed on the primary, so its record stays open. It gets no reply.
	Abandon
	// Compared states that a range is equal on both nodes. It gets no reply.
	Compared
	// Examine asks for a description of each block, with Argument as the digest seed.
	Examine
	// Fetch asks for the content of blocks.
	Fetch
	// Map asks for the ranges that may hold data.
	Map
	// Screen asks for a digest of each chunk of a range, with Argument as the seed.
	Screen
	// Bitmap carries a part of one bitmap of changed extents, as it is after the earlier frames.
	Bitmap
	// Done completes a request, with a Status in Argument. A change is then durable.
	Done
)

// Flags modify a frame.
type Flags uint8

// The flags of a frame.
const (
	// KeepAllocated forbids a Zero to deallocate.
	KeepAllocated Flags = 1 << iota
	// Repair marks the settlement of a decision, whose record is closed from the start.
	Repair
	// Bad marks a SetSums for blocks without a good copy.
	Bad
	// Hole marks a Compared, or a Zero with Repair, for a range that is a hole on both nodes. That Zero changes no image.
	// It also marks a Map that asks for the result of Replica.MapZeroedHoles.
	Hole
	// MayDecline lets an Examine of several blocks return no payload if their reads are slow.
	MayDecline
)

// The results that a Done frame carries.
const (
	StatusOK uint64 = iota
	StatusIOError
	StatusNoSpace
	// StatusLogged is StatusOK for a Write whose payload is in the log, so a flush need not wait for its close entry.
	StatusLogged
	// StatusImageError is StatusIOError for a change that only the image has failed.
	StatusImageError
)

const (
	// HeaderSize is the length of an encoded Header.
	HeaderSize = 64
	// MaxBlockCount is the most blocks that one payload carries or describes.
	MaxBlockCount = block.MaxChunkSize / block.Size
	// MaxFrameSize bounds the result of GetFrameSize.
	MaxFrameSize = HeaderSize + 4*MaxBlockCount + block.MaxChunkSize
)

// ErrDigest reports a frame that changed between the two nodes' memory.
var ErrDigest = errors.New("frame digest mismatch")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Header precedes each frame's payload.
type Header struct {
	Type  Type
	Flags Flags
	// Lane is the number of the lane that carries the payload of a Write. With 0, the payload follows the header.
	Lane     uint8
	VolumeID uint64
	// Sequence numbers the volume's requests. A reply repeats its request's.
	Sequence uint64
	Blocks   rangeset.Range
	Position replica.Position
	// ClosedPosition is the position up to which the primary has closed its records. Every request has it.
	ClosedPosition replica.Position
	Argument       uint64
	// PayloadLength excludes the checksums that follow the header of a Write or SetSums.
	PayloadLength int
	// PayloadDigest covers those checksums, which cover the payload, or else the payload itself.
	PayloadDigest uint32
}

// Encode writes the header, with a digest of its own.
func (h *Header) Encode(buffer *[HeaderSize]byte) {
	binary.LittleEndian.PutUint32(buffer[0:], uint32(h.Type)|uint32(h.Flags)<<8|uint32(h.Lane)<<16)
	binary.LittleEndian.PutUint32(buffer[4:], uint32(h.PayloadLength))
	binary.LittleEndian.PutUint64(buffer[8:], h.Sequence)
	binary.LittleEndian.PutUint32(buffer[16:], uint32(h.Blocks.First))
	binary.LittleEndian.PutUint32(buffer[20:], uint32(h.Blocks.Count))
	binary.LittleEndian.PutUint64(buffer[24:], h.Argument)
	binary.LittleEndian.PutUint32(buffer[32:], h.PayloadDigest)
	binary.LittleEndian.PutUint64(buffer[36:], uint64(h.Position))
	binary.LittleEndian.PutUint64(buffer[44:], h.VolumeID)
	binary.LittleEndian.PutUint64(buffer[52:], uint64(h.ClosedPosition))
	binary.LittleEndian.PutUint32(buffer[60:], digestHeader(buffer))
}

// Decode parses and validates what Encode wrote.
func (h *Header) Decode(buffer *[HeaderSize]byte) error {
	if binary.LittleEndian.Uint32(buffer[60:]) != digestHeader(buffer) {
		return fmt.Errorf("%w in a header", ErrDigest)
	}
	*h = Header{
		Type:          Type(buffer[0]),
		Flags:         Flags(buffer[1]),
		Lane:          buffer[2],
		PayloadLength: int(binary.LittleEndian.Uint32(buffer[4:])),
		VolumeID:      binary.LittleEndian.Uint64(buffer[44:]),
		Sequence:      binary.LittleEndian.Uint64(buffer[8:]),
		Blocks: rangeset.Range{
			First: int64(binary.LittleEndian.Uint32(buffer[16:])),
			Count: int64(binary.LittleEndian.Uint32(buffer[20:])),
		},
		Position:       replica.Position(binary.LittleEndian.Uint64(buffer[36:])),
		ClosedPosition: replica.Position(binary.LittleEndian.Uint64(buffer[52:])),
		Argument:       binary.LittleEndian.Uint64(buffer[24:]),
		PayloadDigest:  binary.LittleEndian.Uint32(buffer[32:]),
	}
	if !h.isWellFormed() {
		return fmt.Errorf("malformed frame: type %d with %d blocks and a payload of %d bytes", h.Type, h.Blocks.Count, h.PayloadLength)
	}
	return nil
}

func (h *Header) isWellFormed() bool {
	count := int(h.Blocks.Count)
	isChunk := count > 0 && count <= MaxBlockCount
	if h.Lane != 0 && h.Type != Write {
		return false
	}
	switch h.Type {
	case Write:
		return isChunk && h.PayloadLength == count*block.Size
	case SetSums:
		return isChunk && h.PayloadLength == 0 && h.Flags&Repair != 0
	case Examine, Fetch:
		return isChunk && h.PayloadLength == 0
	case Zero, Map, Screen, Compared:
		return count > 0 && h.PayloadLength == 0
	case Advance:
		return h.PayloadLength == block.AttachmentSize
	case Flush, Close, Abandon:
		return h.PayloadLength == 0
	case Bitmap, Done:
		return h.PayloadLength <= block.MaxChunkSize
	}
	return false
}

func digestHeader(buffer *[HeaderSize]byte) uint32 {
	return Digest(buffer[:HeaderSize-4])
}

// Digest returns the PayloadDigest of content.
func Digest(content []byte) uint32 { return crc32.Checksum(content, castagnoli) }

// GetSumsLength returns the number of bytes of checksums between the header and the payload.
func (h *Header) GetSumsLength() int {
	if h.Type == Write || h.Type == SetSums {
		return 4 * int(h.Blocks.Count)
	}
	return 0
}

// GetFrameSize returns the number of bytes of the header and of what follows it on the same connection.
func (h *Header) GetFrameSize() int {
	if h.Lane != 0 {
		return HeaderSize + h.GetSumsLength()
	}
	return HeaderSize + h.GetSumsLength() + h.PayloadLength
}

// AppendFrame appends header, sums and payload to output. It sets the header's PayloadDigest.
func AppendFrame(output []byte, header *Header, sums []checksum.Sum, payload []byte) []byte {
	start := len(output)
	output = AppendSums(slices.Grow(output, HeaderSize)[:start+HeaderSize], sums)
	if len(sums) > 0 {
		header.PayloadDigest = Digest(output[start+HeaderSize:])
	} else {
		header.PayloadDigest = Digest(payload)
	}
	header.Encode((*[HeaderSize]byte)(output[start:]))
	return append(output, payload...)
}
