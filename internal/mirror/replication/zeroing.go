package replication

import (
	"twindisk/internal/base/block"
	"twindisk/internal/mirror/wire"
)

// After a crash, the nodes read all blocks whose records are open. A guest can zero a whole volume in far less time than
// that takes. So the zeroing that completes each further zeroedBlocksPerFlush is acknowledged after a flush, which closes them.
const zeroedBlocksPerFlush = 256 << 20 / block.Size

// completeZeroing is completePart for a zeroing that both nodes have executed. It succeeds even if its flush fails.
func (v *Volume) completeZeroing(op *operation) {
	v.primary.zeroedBlockCount += op.header.Blocks.Count
	if v.primary.zeroedBlockCount < zeroedBlocksPerFlush {
		v.completePart(op, nil)
		return
	}
	v.primary.zeroedBlockCount = 0
	flush := v.prepareOperation(&block.Request{Op: block.OpFlush, IsBarrier: true, OnDone: func() { v.completePart(op, nil) }})
	flush.abortCount = op.abortCount
	v.beginGuestOperation(flush)
	v.replicate(flush)
}

func (op *operation) isMirroredZeroing() bool { return op.header.Type == wire.Zero && op.isMirrored }
