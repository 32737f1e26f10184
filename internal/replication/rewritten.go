package replication

import (
	"twindisk/internal/block"
	"twindisk/internal/rangeset"
)

// recordRewrittenBlocks adds the whole blocks of a successful request to rewritten, if it has changed a range with a report of divergence.Undecided.
func (v *Volume) recordRewrittenBlocks(request *block.Request) {
	if request.Op != block.OpWrite && request.Op != block.OpZero {
		return
	}
	blocks := rangeset.Between((request.Offset+block.Size-1)/block.Size, (request.Offset+request.Length)/block.Size)
	if blocks.Count > 0 && v.hasUndecidedReport(blocks) {
		v.rewritten.Add(blocks)
	}
}
