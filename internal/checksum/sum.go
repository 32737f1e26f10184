// Package checksum stores one checksum per 4 KiB block of a volume.
//
// Updates accumulate in memory as sorted runs, which also answer lookups. Under
// memory pressure the runs of one segment are merged into its pages, which two
// files hold. Flush merges nothing: it returns the runs in the summary.
// docs/format-checksums.md describes the formats and the crash consistency rules.
package checksum

import (
	"hash/crc32"
	"math"

	"twindisk/internal/block"
)

// Sum is the stored checksum of one block.
type Sum uint32

const (
	// Zero is the checksum of a block of zeros.
	Zero Sum = 0
	// Unknown means that no checksum is stored. It is never evidence of damage.
	Unknown Sum = math.MaxUint32
	// Lost is like Unknown, for a block whose page was unusable in both files, so it may have had a checksum. Only pages and lookups have it.
	Lost = Unknown - 1
	// zeroIfUnknown is the value of a run that FillUnknown added over a stored page. Only runs have it.
	zeroIfUnknown = Lost
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	zeroBlockCRC = crc32.Checksum(make([]byte, block.Size), castagnoli)
)

// FromCRC converts the CRC32C of a block. It never returns Unknown or Lost.
func FromCRC(crc uint32) Sum {
	return min(Sum(crc^zeroBlockCRC), Lost-1)
}

// Compute returns the checksum of one block of block.Size bytes.
func Compute(data []byte) Sum {
	return FromCRC(crc32.Checksum(data, castagnoli))
}
