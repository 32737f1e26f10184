package replication

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
)

// findRewrittenBlocks returns the whole blocks of a request, if it changes a range with a report of divergence.Undecided, and otherwise none.
func (v *Volume) findRewrittenBlocks(request *block.Request) rangeset.Range {
	if request.Op != block.OpWrite && request.Op != block.OpZero {
		return rangeset.Range{}
	}
	blocks := rangeset.Between((request.Offset+block.Size-1)/block.Size, (request.Offset+request.Length)/block.Size)
	if blocks.Count <= 0 || !v.hasUndecidedReport(blocks) {
		return rangeset.Range{}
	}
	return blocks
}
