package transport

import "encoding/binary"

// recordHeaderSize covers a TLS record's type, version and length.
const recordHeaderSize = 5

// recordCounter finds the ends of the TLS records in a connection's input.
type recordCounter struct {
	// unreadCount is at least the number of whole records that crypto/tls holds. scan adds to it.
	unreadCount int

	// header holds headerLength bytes of the current record. Once it is complete, missingLength bytes of the body follow.
	header                      [recordHeaderSize]byte
	headerLength, missingLength int
}

// scan takes the next bytes of the input.
func (c *recordCounter) scan(input []byte) {
	for len(input) > 0 {
		if c.headerLength < recordHeaderSize {
			count := copy(c.header[c.headerLength:], input)
			input, c.headerLength = input[count:], c.headerLength+count
			c.missingLength = int(binary.BigEndian.Uint16(c.header[3:]))
		}
		count := min(c.missingLength, len(input))
		input, c.missingLength = input[count:], c.missingLength-count
		if c.headerLength == recordHeaderSize && c.missingLength == 0 {
			c.headerLength = 0
			c.unreadCount++
		}
	}
}
