package replication

import (
	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/wal"
)

// This file has the flushes that follow a write, and the wait of a sole node's flush for the witness.

// After a crash, the nodes read all blocks whose records are open. A guest can zero a whole volume in far less time
// than that takes. So a flush, which closes them, precedes the acknowledgement of each further zeroedBlocksPerFlush.
const zeroedBlocksPerFlush = 256 << 20 / block.Size

// completeZeroing is completePart for a zeroing that both nodes have executed. It succeeds even if its flush fails.
func (v *Volume) completeZeroing(op *operation) {
	v.primary.zeroedBlockCount += op.header.Blocks.Count
	if v.primary.zeroedBlockCount < zeroedBlocksPerFlush {
		v.completePart(op, nil)
		return
	}
	v.primary.zeroedBlockCount = 0
	v.flushAfter(op, true, func(error) { v.completePart(op, nil) })
}

func (op *operation) isMirroredZeroing() bool { return op.header.Type == wire.Zero && op.isMirrored }

// completeFUA acknowledges op after a flush, so that its record is durably closed on each node.
func (v *Volume) completeFUA(op *operation) {
	v.flushAfter(op, false, func(err error) {
		op.err = err
		v.resolveReports(op)
	})
}

// flushAfter executes a flush on behalf of op, which has ended on both nodes.
func (v *Volume) flushAfter(op *operation, isBarrier bool, done func(error)) {
	request := &block.Request{Op: block.OpFlush, IsBarrier: isBarrier}
	request.OnDone = func() {
		v.Release(request)
		done(request.Err)
	}
	flush := v.prepareOperation(request)
	flush.abortCount, flush.closesZeroings = op.abortCount, isBarrier
	v.beginGuestOperation(flush)
	v.replicate(flush)
}

func (op *operation) needsPublication() bool {
	isPublished := op.volume.policy.PublishesFlushes && !faultpoint.IsActive("flush-before-publication")
	return op.isFlush() && !op.request.IsBarrier && isPublished
}

// awaitPublication acknowledges a flush once the witness holds the log's position, or lists the peer again. Nothing
// else could show a restore that undoes it. It holds no lock meanwhile, so no other request waits for the witness.
func (v *Volume) awaitPublication(op *operation) {
	isPublished := wal.Offset(v.shared.PublishedOffset.Load()) >= op.logEnd
	switch {
	case v.isAborted(op):
		op.err = v.getRefusal()
		v.acknowledgeRequest(op)
	case v.policy.PublishesFlushes && !isPublished:
		v.shared.RequestPublication(func() { v.Post(func() { v.awaitPublication(op) }) })
	case v.policy.Serve && v.hasLease():
		v.acknowledgeRequest(op)
	default:
		v.After(leasePollInterval, func() { v.awaitPublication(op) })
	}
}
