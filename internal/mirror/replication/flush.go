package replication

import (
	"cmp"
	"slices"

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
	v.flushAfter(op, newFlush(true), func(error) { v.completePart(op, nil) })
}

func (op *operation) isMirroredZeroing() bool { return op.header.Type == wire.Zero && op.isMirrored }

// isPartOfZeroing reports that the write op is a step of zeroUnaligned. Any other has taken a lock of its own.
func (op *operation) isPartOfZeroing() bool { return !op.holdsLock }

// completeFUA acknowledges op after a flush, so that its record is durably closed on each node.
func (v *Volume) completeFUA(op *operation) {
	if op.isPartOfZeroing() && !faultpoint.IsActive("flush-under-lock-of-zeroing") {
		v.acknowledgeRequest(op) // The flush may need the lock that the whole zeroing holds, and follows that instead.
		return
	}
	if !op.isFUA {
		op.closedPosition = v.primary.endedPosition
		v.sharedFlush.waiting = append(v.sharedFlush.waiting, op)
		v.startSharedFlush()
		return
	}
	v.flushAfter(op, newFlush(false), func(err error) {
		op.err = err
		v.resolveReports(op)
	})
}

// sharedFlush has the peer durably close the records of an outdated primary's writes. No guest has asked for an order,
// so it is no barrier between writes: it starts once its frame's ClosedPosition will cover them.
type sharedFlush struct {
	// waiting holds the ended writes that no flush covers yet, in the order of their closedPosition.
	waiting []*operation
	// running is nil between two flushes.
	running *block.Request
}

func (v *Volume) startSharedFlush() {
	waiting, count := v.sharedFlush.waiting, 0
	for v.sharedFlush.running == nil && count < len(waiting) &&
		(waiting[count].closedPosition <= v.Replica.GetClosedPosition() || faultpoint.IsActive("shared-flush-passes-pending-record")) {
		count++
	}
	if count == 0 {
		return
	}
	writes := waiting[:count]
	v.sharedFlush = sharedFlush{waiting: waiting[count:], running: newFlush(true)}
	newest := slices.MaxFunc(writes, func(a, b *operation) int { return cmp.Compare(a.abortCount, b.abortCount) })
	abortCount := newest.abortCount
	v.flushAfter(newest, v.sharedFlush.running, func(err error) {
		for _, op := range writes {
			if op.err = err; op.abortCount != abortCount {
				op.err = v.getRefusal()
			}
			v.resolveReports(op)
		}
		v.sharedFlush.running = nil
		v.startSharedFlush()
	})
}

func (op *operation) isSharedFlush() bool { return op.request == op.volume.sharedFlush.running }

func newFlush(isBarrier bool) *block.Request {
	return &block.Request{Op: block.OpFlush, IsBarrier: isBarrier}
}

// flushAfter executes the flush request on behalf of op, which has ended on both nodes.
func (v *Volume) flushAfter(op *operation, request *block.Request, done func(error)) {
	request.OnDone = func() {
		v.Release(request)
		done(request.Err)
	}
	flush := v.prepareOperation(request)
	flush.abortCount = op.abortCount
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
