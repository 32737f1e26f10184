// Package wire defines the binary frames that the two nodes send on each volume's connection.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"twindisk/internal/block"
	"twindisk/internal/rangeset"
)

// Type is the type of a frame.
type Type uint8

// The primary sends the request types, and the secondary the reply types.
const (
	// Write carries whole blocks. It gets Received, then Done.
	Write Type = iota + 1
	// Zero makes a range read as zeros. It gets Received, then Done.
	Zero
	// Flush closes an epoch.
	Flush
	// Sync makes completed writes durable without closing an epoch.
	Sync
	// Rotate drops the older generation of the in-doubt set. It gets no reply.
	Rotate
	// Examine asks for a BlockState of each block, with Argument as the digest seed.
	Examine
	// Fetch asks for the content of blocks.
	Fetch
	// Map asks for the ranges that may hold data.
	Map
	// SetSums carries the checksums of blocks that are equal on both nodes. It gets no reply.
	SetSums
	// SetHole states that a range is a hole on both nodes. It gets no reply.
	SetHole
	// MarkLost states that the blocks' latest content exists on neither node.
	MarkLost
	// Received states that the secondary has recorded the request's range as in doubt.
	Received
	// Done completes a request, with a Status in Argument. It implies Received.
	Done
)

// Flags modify a frame.
type Flags uint8

// The flags of a frame.
const (
	// FUA makes a Write or Zero durable before Done.
	FUA Flags = 1 << iota
	// KeepAllocated forbids a Zero to deallocate.
	KeepAllocated
	// Unordered exempts a Write or Zero of resync or repair from the epoch order.
	Unordered
	// KeepDirty makes a Rotate move the older generation into the dirty set.
	KeepDirty
	// ClearDirty makes a Rotate empty the dirty set.
	ClearDirty
)

// The results that a Done frame carries.
const (
	StatusOK uint64 = iota
	StatusIOError
	StatusNoSpace
)

const (
	// HeaderSize is the length of an encoded Header.
	HeaderSize = 40
	// MaxBlockCount is the most blocks that one payload carries or describes.
	MaxBlockCount = block.MaxChunkSize / block.Size
)

// ErrDigest reports a frame that changed between the two nodes' memory.
var ErrDigest = errors.New("frame digest mismatch")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Header precedes each frame's payload.
type Header struct {
	Type  Type
	Flags Flags
	// Lane is the transport lane that carries the payload of a Write. With 0, the payload follows the header.
	Lane uint8
	// Sequence numbers the volume's requests. A reply repeats its request's.
	Sequence      uint64
	Blocks        rangeset.Range
	Argument      uint64
	PayloadLength int
	PayloadDigest uint32
}

// Encode writes the header, with a digest that also covers volumeID.
func (h *Header) Encode(buffer *[HeaderSize]byte, volumeID uint64) {
	binary.LittleEndian.PutUint32(buffer[0:], uint32(h.Type)|uint32(h.Flags)<<8|uint32(h.Lane)<<16)
	binary.LittleEndian.PutUint32(buffer[4:], uint32(h.PayloadLength))
	binary.LittleEndian.PutUint64(buffer[8:], h.Sequence)
	binary.LittleEndian.PutUint32(buffer[16:], uint32(h.Blocks.First))
	binary.LittleEndian.PutUint32(buffer[20:], uint32(h.Blocks.Count))
	binary.LittleEndian.PutUint64(buffer[24:], h.Argument)
	binary.LittleEndian.PutUint32(buffer[32:], h.PayloadDigest)
	binary.LittleEndian.PutUint32(buffer[36:], digestHeader(buffer, volumeID))
}

// Decode parses and validates what Encode wrote.
func (h *Header) Decode(buffer *[HeaderSize]byte, volumeID uint64) error {
	if binary.LittleEndian.Uint32(buffer[36:]) != digestHeader(buffer, volumeID) {
		return fmt.Errorf("%w in a header", ErrDigest)
	}
	*h = Header{
		Type:          Type(buffer[0]),
		Flags:         Flags(buffer[1]),
		Lane:          buffer[2],
		PayloadLength: int(binary.LittleEndian.Uint32(buffer[4:])),
		Sequence:      binary.LittleEndian.Uint64(buffer[8:]),
		Blocks: rangeset.Range{
			First: int64(binary.LittleEndian.Uint32(buffer[16:])),
			Count: int64(binary.LittleEndian.Uint32(buffer[20:])),
		},
		Argument:      binary.LittleEndian.Uint64(buffer[24:]),
		PayloadDigest: binary.LittleEndian.Uint32(buffer[32:]),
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
		return isChunk && h.PayloadLength == count*4
	case Examine, Fetch, MarkLost:
		return isChunk && h.PayloadLength == 0
	case Zero, Map, SetHole:
		return count > 0 && h.PayloadLength == 0
	case Flush, Sync, Rotate, Received:
		return h.PayloadLength == 0
	case Done:
		return h.PayloadLength <= block.MaxChunkSize
	}
	return false
}

func digestHeader(buffer *[HeaderSize]byte, volumeID uint64) uint32 {
	return crc32.Update(uint32(volumeID)^uint32(volumeID>>32), castagnoli, buffer[:HeaderSize-4])
}

// BlockCRCs holds the little-endian CRC32C of each 4 KiB of a payload.
type BlockCRCs [4 * MaxBlockCount]byte

// Get returns the CRC32C of the block at index.
func (c *BlockCRCs) Get(index int) uint32 { return binary.LittleEndian.Uint32(c[4*index:]) }

// DigestPayload fills crcs, and returns their CRC32C as the digest of payload. One
// pass over the data so serves both the link and the checksum table.
func DigestPayload(payload []byte, crcs *BlockCRCs) uint32 {
	length := 0
	for ; len(payload) > 0; length += 4 {
		size := min(len(payload), block.Size)
		binary.LittleEndian.PutUint32(crcs[length:], crc32.Checksum(payload[:size], castagnoli))
		payload = payload[size:]
	}
	return crc32.Checksum(crcs[:length], castagnoli)
}
