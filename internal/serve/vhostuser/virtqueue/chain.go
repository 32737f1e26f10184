package virtqueue

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// MaxChainLength bounds both the descriptors and the segments of one Chain. It is the limit of QEMU's
// own devices, on which some drivers rely instead of the advertised seg_max.
const MaxChainLength = 1024

const (
	descriptorSize = 16

	flagNext     = 1
	flagWrite    = 2
	flagIndirect = 4
)

// Buffer is a byte sequence that is scattered over guest memory.
type Buffer struct {
	segments [][]byte
	length   int64
	// pooled is the array of segments if that is from segmentPools, and kept is then the Buffer's own.
	pooled *[][]byte
	kept   [][]byte
}

// Len returns the length in bytes.
func (b *Buffer) Len() int64 { return b.length }

// SliceFrom returns the guest memory from offset to the end of its segment, or
// nil if offset is not below Len.
func (b *Buffer) SliceFrom(offset int64) []byte {
	first, _ := b.splitAt(offset)
	return first
}

func (b *Buffer) splitAt(offset int64) (first []byte, rest [][]byte) {
	for index, segment := range b.segments {
		if offset < int64(len(segment)) {
			return segment[offset:], b.segments[index+1:]
		}
		offset -= int64(len(segment))
	}
	return nil, nil
}

// CopyTo fills destination from the bytes at offset, up to the end of the buffer.
func (b *Buffer) CopyTo(destination []byte, offset int64) {
	first, rest := b.splitAt(offset)
	destination = destination[copy(destination, first):]
	for index := 0; index < len(rest) && len(destination) > 0; index++ {
		destination = destination[copy(destination, rest[index]):]
	}
}

// CopyFrom stores source at offset, up to the end of the buffer.
func (b *Buffer) CopyFrom(source []byte, offset int64) {
	first, rest := b.splitAt(offset)
	source = source[copy(first, source):]
	for index := 0; index < len(rest) && len(source) > 0; index++ {
		source = source[copy(rest[index], source):]
	}
}

// Chain is a validated private copy of one descriptor chain. It can be reused.
type Chain struct {
	Head               uint16
	Readable, Writable Buffer
	// DescriptorCount includes the empty descriptors, which have no segment.
	DescriptorCount int
}

// SegmentCount returns the number of contiguous pieces in both buffers.
func (c *Chain) SegmentCount() int { return len(c.Readable.segments) + len(c.Writable.segments) }

type descriptor struct {
	address     uint64
	length      uint32
	flags, next uint16
}

func decodeDescriptor(encoded []byte) descriptor {
	return descriptor{
		address: binary.LittleEndian.Uint64(encoded),
		length:  binary.LittleEndian.Uint32(encoded[8:]),
		flags:   binary.LittleEndian.Uint16(encoded[12:]),
		next:    binary.LittleEndian.Uint16(encoded[14:]),
	}
}

// load follows the chain that starts at entry head of the queue's descriptor table.
func (c *Chain) load(memory *Memory, table []byte, head uint16) error {
	c.Release()
	c.Head, c.DescriptorCount = head, 0
	var (
		encoded         [descriptorSize]byte
		isIndirect      bool
		indirectAddress uint64
	)
	index, entryCount := uint64(head), uint64(len(table)/descriptorSize)
	for range MaxChainLength + 1 { // The pointer to an indirect table does not count.
		if index >= entryCount {
			return fmt.Errorf("descriptor index %d is outside a table of %d entries", index, entryCount)
		}
		if !isIndirect {
			copy(encoded[:], table[index*descriptorSize:])
		} else if err := memory.readGuest(encoded[:], indirectAddress+index*descriptorSize); err != nil {
			return err
		}
		entry := decodeDescriptor(encoded[:])
		if entry.flags&flagIndirect != 0 {
			if isIndirect || entry.flags&flagNext != 0 || entry.length%descriptorSize != 0 {
				return fmt.Errorf("indirect table of %d bytes is nested, chained or has a partial entry", entry.length)
			}
			isIndirect, indirectAddress = true, entry.address
			index, entryCount = 0, uint64(entry.length/descriptorSize)
			continue
		}
		if err := c.appendDescriptor(memory, entry); err != nil || entry.flags&flagNext == 0 {
			return err
		}
		index = uint64(entry.next)
	}
	return fmt.Errorf("descriptor chain loops or has more than %d descriptors", MaxChainLength)
}

func (c *Chain) appendDescriptor(memory *Memory, entry descriptor) error {
	c.DescriptorCount++
	buffer := &c.Writable
	if entry.flags&flagWrite == 0 {
		if c.Writable.length > 0 {
			return errors.New("a readable descriptor follows a writable one")
		}
		buffer = &c.Readable
	}
	buffer.length += int64(entry.length)
	if buffer.length > math.MaxUint32 {
		return fmt.Errorf("buffer of %d bytes is not below 4 GiB", buffer.length)
	}
	for address, remaining := entry.address, uint64(entry.length); remaining > 0; {
		if c.SegmentCount() == MaxChainLength {
			return fmt.Errorf("descriptor chain has more than %d segments", MaxChainLength)
		}
		segment, err := memory.translateGuest(address, remaining)
		if err != nil {
			return err
		}
		buffer.appendSegment(segment)
		address += uint64(len(segment))
		remaining -= uint64(len(segment))
	}
	return nil
}
