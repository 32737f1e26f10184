package replication

import (
	"time"

	"twindisk/internal/block"
	"twindisk/internal/checksum"
	"twindisk/internal/rangeset"
	"twindisk/internal/store"
	"twindisk/internal/task"
)

// leasePollInterval is how often a finished read looks for a renewed lease.
const leasePollInterval = 5 * time.Millisecond

// readChecked reads locked blocks into buffer and checks them against the stored
// checksums. It serves guest reads and the merging of partial writes.
func (v *Volume) readChecked(op *operation, blocks rangeset.Range, buffer []byte) {
	op.pendingReads = 2
	op.disk.Kind, op.disk.Offset, op.disk.Data = store.Read, blocks.First*block.Size, buffer
	v.submitDisk(op)
	op.lookup.First, op.lookup.Sums = blocks.First, op.sums[:blocks.Count]
	if v.table.Lookup(&op.lookup) {
		v.handleReadPart(op)
	}
}

func (v *Volume) handleReadPart(op *operation) {
	if op.pendingReads--; op.pendingReads > 0 {
		return
	}
	blocks := rangeset.Range{First: op.lookup.First, Count: int64(len(op.lookup.Sums))}
	isGood := op.disk.Err == nil && !v.lost.Overlaps(blocks)
	for index, stored := range op.lookup.Sums {
		isGood = isGood && (stored == checksum.Unknown && !v.canCheckOnPeer(blocks) || stored == checksum.Compute(op.disk.Data[index*block.Size:][:block.Size]))
	}
	if isGood {
		v.handleGoodRead(op)
	} else {
		v.startReadRecovery(op, blocks)
	}
}

// startReadRecovery fetches, repairs and reports the blocks that failed their check.
func (v *Volume) startReadRecovery(op *operation, blocks rangeset.Range) {
	v.Go(func(t *task.Task) {
		for {
			t.WaitUntil(&v.changed, func() bool { return v.isServing() || v.isAborted(op) })
			if v.isAborted(op) {
				v.complete(op, block.ErrUnavailable)
				return
			}
			outcome, err := v.reconcileLocked(t, Job{Blocks: blocks, Buffer: op.disk.Data, Seed: v.sequence})
			switch {
			case outcome.isReadable:
				v.handleGoodRead(op)
				return
			case !isLinkError(err):
				v.complete(op, block.ErrIO)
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

// completeRead returns a read's result once this node is known to have been the
// primary at a time after the disk read.
func (v *Volume) completeRead(op *operation) {
	switch {
	case v.isAborted(op):
		v.complete(op, block.ErrUnavailable)
	case v.policy.Serve && v.hasLease():
		v.complete(op, nil)
	case v.policy.Refusing:
		v.complete(op, block.ErrUnavailable)
	default:
		v.After(leasePollInterval, func() { v.completeRead(op) })
	}
}

// hasLease reports that no other node can be serving.
func (v *Volume) hasLease() bool { return v.Now() < time.Duration(v.shared.LeaseExpiry.Load()) }

// readEdge reads the old content of the first block, at or after index, that a
// write covers only partly. When none is left, it replicates the write.
func (v *Volume) readEdge(op *operation, index int64) {
	blocks := op.header.Blocks
	switch {
	case index == blocks.First && op.request.Offset%block.Size != 0:
	case index < blocks.End() && (op.request.Offset+op.request.Length)%block.Size != 0:
		index = blocks.End() - 1
	default:
		v.replicate(op)
		return
	}
	v.readChecked(op, rangeset.Range{First: index, Count: 1}, op.claim.Buffer[len(op.data):][:block.Size])
}

// mergeEdge copies the bytes that the write does not cover from the old block.
func (v *Volume) mergeEdge(op *operation) {
	index, old := op.lookup.First, op.disk.Data
	merged := sliceBlocks(op.data, op.header.Blocks.First, rangeset.Range{First: index, Count: 1})
	start := op.request.Offset - index*block.Size
	copy(merged, old[:max(start, 0)])
	if end := start + op.request.Length; end < block.Size {
		copy(merged[end:], old[end:])
	}
	v.readEdge(op, index+1)
}
