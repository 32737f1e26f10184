package block

import "twindisk/internal/base/rangeset"

// FindBlocks returns the blocks that length bytes at offset touch.
func FindBlocks(offset, length int64) rangeset.Range {
	return rangeset.Between(offset/Size, (offset+length+Size-1)/Size)
}
