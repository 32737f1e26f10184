package replication

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/wire"
)

// After a crash, the nodes read all blocks that have changed since the last checkpoint. A guest can zero a whole volume in far
// less time than that takes. So the zeroing that completes each further zeroedBlocksPerCheckpoint is acknowledged after a checkpoint.
const zeroedBlocksPerCheckpoint = 256 << 20 / block.Size

// countZeroing follows the success of op, and reports whether its acknowledgement must wait for a checkpoint.
func (v *Volume) countZeroing(op *operation) (needsCheckpoint bool) {
	if op.header.Type != wire.Zero || !op.isMirrored {
		return false
	}
	v.zeroedBlockCount += op.header.Blocks.Count
	if v.zeroedBlockCount < zeroedBlocksPerCheckpoint {
		return false
	}
	v.zeroedBlockCount = 0
	return true
}

// completeZeroingAfterCheckpoint holds no lock, so other requests go on. Both nodes have executed op, so it succeeds even if the checkpoint fails.
func (v *Volume) completeZeroingAfterCheckpoint(t *task.Task, op *operation) {
	isCovered := func() bool { return v.Replica.GetCheckpoint() >= op.header.Position }
	// A checkpoint that is running already may not cover op.
	for attemptCount := 0; attemptCount < 2 && !isCovered(); attemptCount++ {
		v.startCheckpoint()
		t.WaitUntil(&v.changed, func() bool { return !v.isCheckpointing || isCovered() })
	}
	_ = v.AwaitPeerCheckpoint(t)
	v.completePart(op, nil)
}
