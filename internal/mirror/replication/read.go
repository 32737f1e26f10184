package replication

import (
	"errors"
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/replica"
)

// leasePollInterval is how often a finished read looks for a renewed lease.
const leasePollInterval = 5 * time.Millisecond

// maxFetchRetryCount bounds how often a read decides its blocks again after a failed fetch, or an error that has followed a copy.
const maxFetchRetryCount = 4

// readChecked reads locked blocks into buffer and checks them against the stored
// checksums. It serves guest reads and the merging of partial writes.
func (v *Volume) readChecked(op *operation, blocks rangeset.Range, buffer []byte) {
	op.readBlocks, op.readBuffer, op.hasReadError = blocks, buffer, false
	if v.isUndecided(blocks) || v.mergesUndecidedBlock(op) {
		v.startReadRecovery(op) // That reads both copies, so a read of the local one would only delay it.
	} else {
		op.read.IsBackground = op.request.IsBackground
		v.Replica.StartRead(&op.read, blocks, buffer)
	}
}

// mergesUndecidedBlock reports that op is a partial write to a block whose copies may differ although each matches its table.
// The report may be outdated, so only a comparison can tell.
func (v *Volume) mergesUndecidedBlock(op *operation) bool {
	return op.request.Op != block.OpRead && v.hasUndecidedReport(op.readBlocks)
}

func (v *Volume) hasUndecidedReport(blocks rangeset.Range) bool {
	return len(v.listUndecidedReports(blocks)) > 0
}

func (v *Volume) listUndecidedReports(blocks rangeset.Range) []divergence.Report {
	if v.shared.ListUndecidedReports == nil {
		return nil
	}
	return v.shared.ListUndecidedReports(v.name, blocks.First*block.Size, blocks.Count*block.Size)
}

func isUndecidedReport(report divergence.Report) bool { return report.Cause == divergence.Undecided }

func (v *Volume) handleRead(op *operation, result replica.ReadResult) {
	op.hasReadError = result == replica.ReadFailed
	if v.isUndecided(op.readBlocks) || v.mergesUndecidedBlock(op) || result != replica.ReadMatches {
		v.startReadRecovery(op)
	} else {
		v.handleGoodRead(op)
	}
}

// startReadRecovery fetches, repairs and reports the blocks that failed their check.
func (v *Volume) startReadRecovery(op *operation) {
	v.Go(func(t *task.Task) {
		// A volume that refuses only writes still starts reads, which no later abort would end.
		isRefused := func() bool { return v.isAborted(op) || v.policy.Refusing && !v.isServing() }
		mayAwaitReadmission := !faultpoint.IsActive("read-fails-during-readmission")
		for fetchRetryCount, peerWaitCount := 0, 0; ; {
			t.WaitUntil(&v.changed, func() bool { return v.isServing() && !v.primary.isRestarting || isRefused() })
			if isRefused() {
				v.complete(op, v.getRefusal())
				return
			}
			c, isSlow := v.caller, v.Replica.Image.OverlapsSlowRead(op.readBlocks) && !v.mergesUndecidedBlock(op)
			if isSlow && c == nil && peerWaitCount < maxPeerWaitCount && v.Now() < v.peerExpectedUntil {
				// The slow read may have ended the connection, and another one would keep the peer away.
				if peerWaitCount++; !v.awaitPeer(t, isRefused) {
					peerWaitCount = maxPeerWaitCount
				}
				continue
			}
			if isSlow && c != nil {
				if v.readFromPeer(t, c, op.readBlocks, op.readBuffer) {
					v.reportSlowReadError(t, op)
					v.startBlockwiseRepair(op.readBlocks, op.hasReadError && op.readBlocks.Count > 1)
					v.handleGoodRead(op)
					return
				}
				if v.caller != c || isRefused() {
					continue
				}
			}
			wasSoleAuthority := v.policy.IsSoleAuthority
			outcome, err := v.reconcileLocked(t, Job{Blocks: op.readBlocks, Buffer: op.readBuffer, Seed: uint64(v.Now()), isForGuest: true})
			switch {
			case op.request.Op != block.OpRead && slices.ContainsFunc(outcome.Reports, isUndecidedReport),
				c == nil && v.mergesUndecidedBlock(op):
				v.handleBadRead(op) // The merged block would replace the rest of the peer's copy.
				return
			case outcome.isReadable:
				v.handleGoodRead(op)
				return
			case isLinkError(err), v.caller != c:
			case c != nil && errors.Is(err, ErrPeerFailure):
				c.fail(err) // A repair has failed. The block is decided again once that node is excluded.
			case c != nil && err != nil && v.failure != nil:
				t.WaitUntil(&v.changed, func() bool { return v.caller != c || isRefused() })
			case (outcome.hasFailedFetch || err != nil && outcome.CopiedBlocks > 0) && fetchRetryCount < maxFetchRetryCount:
				fetchRetryCount++ // After a copy both nodes hold the content, which is readable even if its checksum cannot be stored.
			case mayAwaitReadmission && wasSoleAuthority && v.comparison.isFinished && v.overlapsOpenRecord(op.readBlocks):
				mayAwaitReadmission = false // The witness may already list the peer, whose copy then counts in table B.
				v.pollUntil(t, func() bool { return !v.policy.IsSoleAuthority || v.caller != c || isRefused() })
			default:
				v.handleBadRead(op)
				return
			}
		}
	})
}

func (v *Volume) handleGoodRead(op *operation) {
	if op.request.Op == block.OpRead {
		v.completeRead(op)
	} else {
		v.mergeEdge(op)
	}
}

func (v *Volume) handleBadRead(op *operation) {
	if op.request.Op == block.OpRead {
		v.complete(op, block.ErrIO)
	} else {
		v.failEdge(op)
	}
}

// completeRead returns a read's result once this node is known to have been the
// primary at a time after the disk read.
func (v *Volume) completeRead(op *operation) {
	switch {
	case v.isAborted(op):
		v.complete(op, v.getRefusal())
	case v.policy.Serve && (v.hasLease() || faultpoint.IsActive("read-without-lease")):
		v.complete(op, nil)
	case v.policy.Refusing:
		v.complete(op, v.getRefusal())
	default:
		v.After(leasePollInterval, func() { v.completeRead(op) })
	}
}
