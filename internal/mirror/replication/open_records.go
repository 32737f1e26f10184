package replication

import (
	"errors"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/wire"
)

// A start or a connection inherits open records, also of acknowledged writes. Under an open record, damage can pass
// as a torn write. So the first flush applies table B to them before it is acknowledged.

// needsRecovery reports that op is a guest's flush after a start or a connection.
func (op *operation) needsRecovery() bool {
	isGuestFlush := op.header.Type == wire.Flush && !op.request.IsBarrier
	return isGuestFlush && op.volume.hasInheritedRecords && !faultpoint.IsActive("flush-skips-inherited-records")
}

// completeAfterRecovery is completePart for a flush that has ended on both nodes, and that holds no lock.
func (v *Volume) completeAfterRecovery(t *task.Task, flush *operation) {
	isRefused := func() bool { return v.isAborted(flush) || v.policy.Refusing && !v.isServing() }
	for v.hasInheritedRecords && flush.err == nil {
		t.WaitUntil(&v.changed, func() bool { return v.isServing() || isRefused() })
		if isRefused() {
			flush.err = v.getRefusal()
			break
		}
		c := v.caller
		switch err := v.reconcileOpenRuns(t, v.GetBlocks(), Job{LocalOnly: c == nil}, v.Reconcile); {
		case isLinkError(err) || v.caller != c:
			t.Sleep(leasePollInterval)
		case err == nil || IsNoSpace(err): // An acknowledged write has its space on both nodes.
			v.hasInheritedRecords = false
		case c != nil && (errors.Is(err, ErrPeerFailure) || v.failure != nil):
			c.fail(err) // The blocks are decided again once the failed node is excluded.
		default:
			flush.err = block.ErrIO
		}
	}
	flush.logEnd = v.Replica.GetLogEnd()
	v.completePart(flush, nil)
}

// maxOpenRecordCount is well below the number of records for which a checkpoint has space on a full disk.
const maxOpenRecordCount = 128

// completeFailedWrite is complete for a write that may have left its record open. Beyond maxOpenRecordCount, it first
// decides that record. A guest could otherwise fail writes until no checkpoint frees the log, which all volumes share.
func (v *Volume) completeFailedWrite(op *operation, err error) {
	v.Replica.MarkFailed(op.header.Position)
	if v.Replica.CountOpenRecords() <= maxOpenRecordCount || faultpoint.IsActive("failed-writes-keep-open-records") {
		v.complete(op, err)
		return
	}
	v.startActiveTask(func(t *task.Task) {
		_ = v.reconcileOpenRuns(t, op.header.Blocks, Job{}, v.reconcileLocked) // After an error, the next scan does.
		v.complete(op, err)
	})
}

// decideOpenRecords applies table B to the locked blocks of a write, where they need it.
func (v *Volume) decideOpenRecords(t *task.Task, blocks rangeset.Range) error {
	return v.reconcileOpenRuns(t, blocks, Job{precedesWrite: true}, v.reconcileLocked)
}

// reconcileOpenRuns calls reconcile for each run of blocks for which a listed node has an open record.
func (v *Volume) reconcileOpenRuns(
	t *task.Task, blocks rangeset.Range, template Job, reconcile func(*task.Task, Job) (Outcome, error),
) error {
	template.isForGuest = true
	reconcileIfServing := func(t *task.Task, job Job) (Outcome, error) {
		if !v.isServing() || v.primary.isRestarting {
			return Outcome{}, errLinkLost
		}
		return reconcile(t, job)
	}
	if err := v.runHoleJobs(t, blocks, template, reconcileIfServing); err != nil {
		return err
	}
	var open rangeset.Set
	for _, set := range []*rangeset.Set{v.Replica.GetSets().Open, &v.comparison.peerOpen} {
		for run := range set.Runs(blocks) {
			open.Add(run)
		}
	}
	var group task.Group
	for run := open.FindRun(0, wire.MaxBlockCount); run.Count > 0; run = open.FindRun(run.End(), wire.MaxBlockCount) {
		job := template
		job.Blocks, job.Seed = run, uint64(v.Now())
		group.Go(t, decisionParallelism, func(t *task.Task) error {
			job.Buffer = bufferpool.AllocateAligned(int(job.Blocks.Count) * block.Size)
			_, err := reconcileIfServing(t, job)
			return err
		})
	}
	return group.Wait(t)
}
