// Package envelope wraps stored metadata with a magic number, a format version and a checksum.
package envelope

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// FormatVersion is the version of every structure that this program writes.
const FormatVersion = 6

// MinFormatVersion is the earliest format that needs no conversion. The later ones only add to it.
const MinFormatVersion = 5

const (
	magicSize      = 8
	envelopeHeader = magicSize + 4 + 4 // magic, version, payload length
	envelopeSize   = envelopeHeader + 4
)

// The errors of Decode.
var (
	ErrDamaged     = errors.New("metadata is damaged")
	ErrNewerFormat = errors.New("metadata was written by a newer twindisk")
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Encode wraps a payload that consists of parts with an 8-byte magic, the format version, its length and a CRC32C.
func Encode(magic string, parts ...[]byte) []byte {
	payloadLength := 0
	for _, part := range parts {
		payloadLength += len(part)
	}
	content := make([]byte, magicSize, envelopeSize+payloadLength)
	copy(content, magic)
	content = binary.LittleEndian.AppendUint32(content, FormatVersion)
	content = binary.LittleEndian.AppendUint32(content, uint32(payloadLength))
	for _, part := range parts {
		content = append(content, part...)
	}
	return binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, castagnoli))
}

// GetSize returns the size of the envelope that starts with header, which has at least 16 bytes. It checks nothing.
func GetSize(header []byte) int {
	return envelopeSize + int(binary.LittleEndian.Uint32(header[magicSize+4:]))
}

// Decode returns the payload and the format version of content, which may be followed by padding.
func Decode(magic string, content []byte) (payload []byte, version uint32, err error) {
	if len(content) < envelopeSize || string(content[:magicSize]) != magic {
		return nil, 0, fmt.Errorf("%w: it does not start with the magic %q", ErrDamaged, magic)
	}
	end := envelopeHeader + int64(binary.LittleEndian.Uint32(content[magicSize+4:]))
	if end+4 > int64(len(content)) {
		return nil, 0, fmt.Errorf("%w: it has %d bytes, expected %d", ErrDamaged, len(content), end+4)
	}
	if crc32.Checksum(content[:end], castagnoli) != binary.LittleEndian.Uint32(content[end:]) {
		return nil, 0, fmt.Errorf("%w: its checksum does not match", ErrDamaged)
	}
	if version = binary.LittleEndian.Uint32(content[magicSize:]); version > FormatVersion {
		return nil, 0, fmt.Errorf("%w: it has format version %d, and this program reads up to %d", ErrNewerFormat, version, FormatVersion)
	}
	return content[envelopeHeader:end], version, nil
}
