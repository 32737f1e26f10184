package blocktest

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// BuildSelfChecksummed returns size bytes that repeat version, and end with their own CRC32C, which starts from 0.
// The CRC32C of every version is that of zeros.
func BuildSelfChecksummed(size int, version byte) []byte {
	content := bytes.Repeat([]byte{version}, size-crc32.Size)
	return binary.LittleEndian.AppendUint32(content, ^crc32.Update(^uint32(0), crc32.MakeTable(crc32.Castagnoli), content))
}
