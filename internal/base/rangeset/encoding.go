package rangeset

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// The constants of the portable Roaring format: https://github.com/RoaringBitmap/RoaringFormatSpec.
const (
	cookieWithRuns, cookieWithoutRuns = 12347, 12346
	// With cookieWithRuns, only a set of at least minIndexedCount containers lists their byte offsets.
	minIndexedCount = 4
	// A container that is not encoded as runs is an array of up to maxArrayCount offsets, or else a bitmap.
	maxArrayCount = 4096
	bitmapSize    = containerSize / 8
)

var littleEndian = binary.LittleEndian

// Encode returns the set in the portable Roaring format. Its time grows with the result, of up to one bit per block.
func (s *Set) Encode() []byte {
	if s.IsEmpty() {
		return littleEndian.AppendUint64(nil, cookieWithoutRuns)
	}
	count := len(s.keys)
	runFlags, headerSize, bodySize := make([]byte, (count+7)/8), 4+(count+7)/8+4*count, 0
	if count >= minIndexedCount {
		headerSize += 4 * count
	}
	var descriptions, offsets []byte
	for position := range s.containers {
		c := &s.containers[position]
		descriptions = littleEndian.AppendUint16(littleEndian.AppendUint16(descriptions, s.keys[position]), uint16(c.count-1))
		offsets = littleEndian.AppendUint32(offsets, uint32(headerSize+bodySize))
		if c.isEncodedAsRuns() {
			runFlags[position/8] |= 1 << (position % 8)
			bodySize += 2 + 4*len(c.runs)
		} else {
			bodySize += min(2*int(c.count), bitmapSize)
		}
	}
	content := littleEndian.AppendUint32(make([]byte, 0, headerSize+bodySize), cookieWithRuns|uint32(count-1)<<16)
	content = append(append(content, runFlags...), descriptions...)
	if count >= minIndexedCount {
		content = append(content, offsets...)
	}
	for position := range s.containers {
		content = s.containers[position].appendTo(content)
	}
	return content
}

func (c *container) isEncodedAsRuns() bool { return c.bits == nil && 2+4*len(c.runs) < 2*int(c.count) }

func (c *container) appendTo(content []byte) []byte {
	switch {
	case c.isEncodedAsRuns():
		content = littleEndian.AppendUint16(content, uint16(len(c.runs)))
		for _, r := range c.runs {
			content = littleEndian.AppendUint16(littleEndian.AppendUint16(content, r.first), r.last-r.first)
		}
	case c.count > maxArrayCount:
		for _, word := range c.bits {
			content = littleEndian.AppendUint64(content, word)
		}
	default:
		runs := c.runs
		if c.bits != nil {
			runs = c.bits.appendRuns(make([]run, 0, maxArrayCount))
		}
		for _, r := range runs {
			for offset := int(r.first); offset <= int(r.last); offset++ {
				content = littleEndian.AppendUint16(content, uint16(offset))
			}
		}
	}
	return content
}

// decoder consumes an encoded set.
type decoder struct{ rest []byte }

var errTruncated = errors.New("it is truncated")

func (d *decoder) take(size int) ([]byte, error) {
	if size > len(d.rest) {
		return nil, errTruncated
	}
	taken := d.rest[:size]
	d.rest = d.rest[size:]
	return taken, nil
}

// Decode parses a set in the portable Roaring format. Its time grows with the length of content.
func Decode(content []byte) (*Set, error) {
	set, err := (&decoder{content}).decodeSet()
	if err != nil {
		return nil, fmt.Errorf("decode a block set of %d bytes: %w", len(content), err)
	}
	return set, nil
}

// decodeHeader returns the four bytes that describe each container, and a bit for each that is encoded as runs.
func (d *decoder) decodeHeader() (descriptions, runFlags []byte, err error) {
	if len(d.rest) < 8 {
		return nil, nil, errTruncated
	}
	var count, prefixSize, flagsSize int
	switch cookie := littleEndian.Uint32(d.rest); {
	case uint16(cookie) == cookieWithRuns:
		count, prefixSize = int(cookie>>16)+1, 4
		flagsSize = (count + 7) / 8
	case cookie == cookieWithoutRuns:
		count, prefixSize = int(littleEndian.Uint32(d.rest[4:])), 8
	default:
		return nil, nil, fmt.Errorf("it has the unknown cookie %#x", cookie)
	}
	size := prefixSize + flagsSize + 4*count
	if flagsSize == 0 || count >= minIndexedCount {
		size += 4 * count
	}
	header, err := d.take(size)
	if err != nil {
		return nil, nil, err
	}
	return header[prefixSize+flagsSize:][:4*count], header[prefixSize:][:flagsSize], nil
}

func (d *decoder) decodeSet() (*Set, error) {
	descriptions, runFlags, err := d.decodeHeader()
	if err != nil {
		return nil, err
	}
	set := &Set{}
	for position := range len(descriptions) / 4 {
		key, count := littleEndian.Uint16(descriptions[4*position:]), int(littleEndian.Uint16(descriptions[4*position+2:]))+1
		c, err := d.decodeContainer(count, len(runFlags) > 0 && runFlags[position/8]&(1<<(position%8)) != 0)
		switch {
		case err != nil:
			return nil, err
		case int(c.count) != count:
			return nil, fmt.Errorf("container %d has %d blocks, expected %d", key, c.count, count)
		case position > 0 && key <= set.keys[position-1]:
			return nil, fmt.Errorf("container %d is out of order", key)
		}
		set.appendContainer(key, c)
	}
	return set, nil
}

func (d *decoder) decodeContainer(count int, hasRuns bool) (container, error) {
	if hasRuns {
		runCount, err := d.take(2)
		if err != nil {
			return container{}, err
		}
		return d.decodeRuns(int(littleEndian.Uint16(runCount)), 4)
	}
	if count <= maxArrayCount {
		return d.decodeRuns(count, 2)
	}
	content, err := d.take(bitmapSize)
	if err != nil {
		return container{}, err
	}
	var bits bitmap
	for index := range bits {
		bits[index] = littleEndian.Uint64(content[8*index:])
	}
	return newContainer(&bits), nil
}

// decodeRuns parses runCount ascending elements. With an elementSize of 4, a length follows each offset.
func (d *decoder) decodeRuns(runCount, elementSize int) (c container, err error) {
	content, err := d.take(runCount * elementSize)
	c.runs = make([]run, 0, min(len(content)/elementSize, maxRunCount+1))
	for previousEnd := 0; len(content) > 0; content = content[elementSize:] {
		first := int(littleEndian.Uint16(content))
		end := first + 1
		if elementSize == 4 {
			end += int(littleEndian.Uint16(content[2:]))
		}
		if first < previousEnd || end > containerSize {
			return c, fmt.Errorf("the run from offset %d to %d is out of order or out of range", first, end)
		}
		c.add(first, end)
		previousEnd = end
	}
	return c, err
}

// UnmarshalBinary replaces the set by the result of Decode.
func (s *Set) UnmarshalBinary(content []byte) error {
	decoded, err := Decode(content)
	if err == nil {
		*s = *decoded
	}
	return err
}
