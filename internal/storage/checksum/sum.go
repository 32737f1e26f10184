// Package checksum stores one checksum per 4 KiB block of a volume.
//
// Updates accumulate in memory as sorted runs, which also answer lookups. Under
// memory pressure the runs of one segment are merged into its pages, which two
// files hold. A summary contains the runs, so it needs no merge.
// docs/internals/format.md describes the formats and the crash consistency rules.
package checksum

import (
	"bytes"
	"hash/crc32"
	"math"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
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
	castagnoli    = crc32.MakeTable(crc32.Castagnoli)
	zeroBlock     [block.Size]byte
	zeroBlockHash = xxh3.Hash(zeroBlock[:])
)

// Compute returns the checksum of one block of block.Size bytes. It is Zero only for zeros, and never Unknown or Lost.
// Recovery takes it for the block's version, so the function must not be linear: guests store blocks that contain their own CRC.
func Compute(data []byte) Sum {
	hash := xxh3.Hash(data)
	if hash == zeroBlockHash && bytes.Equal(data, zeroBlock[:]) {
		return Zero
	}
	return Sum(hash%uint64(Lost-1)) + 1
}
