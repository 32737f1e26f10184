package replication

import (
	"errors"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/format4/recovery"
)

// This file lets a resync finish although the sole authority cannot write a block whose good copy is on the peer.
// That node cannot be excluded until the peer is listed, so ending the connection would keep every volume on its failing disk.

// errLocalWrite marks a failed write of the peer's content that has not made this node give up its disk.
var errLocalWrite = errors.New("the local copy could not be written")

// mayFinishWithoutLocalCopy is false where a guest or an operator awaits the error, and where the local replica is still being filled.
func (r *reconciliation) mayFinishWithoutLocalCopy() bool {
	v := r.volume
	return !r.job.isForGuest && r.job.Chosen == nil && r.job.Origin == nil && !v.IsIncomplete() && !v.Replica.GetHealth().IsOutdated
}

// rejectUnwritable follows errLocalWrite. The resync repeats blocks until its last attempt, which rejects the local copy and gives
// both tables the peer's version. As after any failed repair, the report stays unrepaired, and reads get the peer's content.
func (r *reconciliation) rejectUnwritable(t *task.Task, p plan, blocks rangeset.Range) error {
	if !r.job.IsLastAttempt {
		return nil
	}
	if err := r.write(t, recovery.Local, wire.Header{Type: wire.SetSums, Blocks: blocks, Flags: wire.Rejects | wire.FUA}, 0, nil); err != nil {
		return err
	}
	p.needsSums[recovery.Local] = false
	if err := errors.Join(r.storeSums(t, p, blocks), r.checkLink()); err != nil {
		return err
	}
	if p.Cause == "" || p.Cause.IsAcceptance() {
		r.addReport(recovery.Decision{Cause: divergence.ChecksumMismatch, IsDamaged: [2]bool{recovery.Local: true}}, blocks, false)
	}
	r.finishComparison(p, blocks)
	return nil
}
