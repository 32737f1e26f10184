package replication

import (
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/storage/wal"
)

// This file holds a sole node's flushes and FUA writes until the witness has the log's position. Nothing else
// could show a restore that undoes them. They hold no lock meanwhile, so no other request waits for the witness.

func (op *operation) needsPublication() bool {
	isDurabilityRequest := op.isFlush() && !op.request.IsBarrier || op.isFUA
	return isDurabilityRequest && op.volume.policy.PublishesFlushes && !faultpoint.IsActive("flush-before-publication")
}

// awaitPublication acknowledges op, whose entries are durable, once the witness holds them or lists the peer again.
func (v *Volume) awaitPublication(op *operation) {
	isPublished := wal.Offset(v.shared.PublishedOffset.Load()) >= op.logEnd
	switch {
	case v.isAborted(op):
		op.err = v.getRefusal()
		v.resolveReports(op)
	case v.policy.PublishesFlushes && !isPublished:
		v.shared.RequestPublication(func() { v.Post(func() { v.awaitPublication(op) }) })
	case v.policy.Serve && v.hasLease():
		v.resolveReports(op)
	default:
		v.After(leasePollInterval, func() { v.awaitPublication(op) })
	}
}
