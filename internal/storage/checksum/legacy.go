package checksum

import "hash/crc32"

// This file has the block checksum of formats 1 to 3. A CRC is linear, so it is equal for all versions of a block
// that contains its own CRC32C, and it may be Zero for other content than zeros.

var zeroBlockCRC = crc32.Checksum(zeroBlock[:], castagnoli)

// FromCRC converts the CRC32C of a block. It never returns Unknown or Lost.
func FromCRC(crc uint32) Sum {
	return min(Sum(crc^zeroBlockCRC), Lost-1)
}

// ComputeLegacy returns the checksum that formats 1 to 3 stored for one block of block.Size bytes.
func ComputeLegacy(data []byte) Sum {
	return FromCRC(crc32.Checksum(data, castagnoli))
}
