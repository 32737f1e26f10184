package replication

import (
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/mirror/wire"
)

// This file turns a write that covers its first or last block only partly into one of whole blocks.
//
// The rest of such a block is normally read from the disk. In a misaligned sequential stream each
// write also shares that block with the next one, so they would run one at a time. Instead, a write
// hands its part of the block over to the next one, and is acknowledged once both are written.

// edges is the state of a partial write.
type edges struct {
	// lacksHead and lacksTail mean that the bytes before and after the request's are still missing from data.
	lacksHead, lacksTail bool
	// donor is the preceding write, whose last bytes this one carries.
	donor *operation
	// awaitsRecipient means that the following write carries this one's last bytes, and neither write has ended.
	awaitsRecipient bool
	hasDeferredRead bool
	// isZeroing means that the write is the edge of an unaligned zeroing.
	isZeroing bool
}

func isPartial(request *block.Request) bool { return (request.Offset|request.Length)%block.Size != 0 }

func findEdges(request *block.Request) edges {
	return edges{lacksHead: request.Offset%block.Size != 0, lacksTail: (request.Offset+request.Length)%block.Size != 0}
}

func (op *operation) getFirstBlock() rangeset.Range {
	return rangeset.Range{First: op.header.Blocks.First, Count: 1}
}

func (op *operation) getLastBlock() rangeset.Range {
	return rangeset.Range{First: op.header.Blocks.End() - 1, Count: 1}
}

// fillEdges takes the next step of a locked partial write, and replicates it when no byte is missing.
func (v *Volume) fillEdges(op *operation) {
	if op.lacksTail && op.holdsLock {
		if next := v.locks.FindNext(&op.lock, op.getLastBlock()); next != nil && canHandOver(op, next.op) {
			v.handOverTail(op, next.op)
		}
	}
	switch old := op.claim.Buffer[op.claim.Size-block.Size:][:block.Size]; {
	case op.lacksHead:
		v.readChecked(op, op.getFirstBlock(), old)
	case !op.lacksTail:
		if op.isZeroing && !slices.ContainsFunc(op.data, func(value byte) bool { return value != 0 }) {
			op.header.Type, op.data = wire.Zero, nil // A write to a hole would need space.
		}
		v.replicate(op)
	case op.donor != nil && !op.hasDeferredRead:
		op.hasDeferredRead = true // The stream's next write often arrives in the same turn, and saves the read.
		v.Defer(op.onFillEdges)
	default:
		v.readChecked(op, op.getLastBlock(), old)
	}
}

// mergeEdge copies the bytes that the write does not cover from the old block.
func (v *Volume) mergeEdge(op *operation) {
	merged, old := sliceBlocks(op.data, op.header.Blocks.First, op.readBlocks), op.readBuffer
	start := op.request.Offset - op.readBlocks.First*block.Size
	if op.lacksHead {
		copy(merged, old[:start])
		op.lacksHead = false
	}
	if end := start + op.request.Length; op.lacksTail && end < block.Size {
		copy(merged[end:], old[end:])
		op.lacksTail = false
	}
	v.fillEdges(op)
}

// failEdge fails a write whose old block has no good copy. A donor's bytes in another block are still written.
func (v *Volume) failEdge(op *operation) {
	if op.donor == nil || op.header.Blocks.Count == 1 || faultpoint.IsActive("donor-fails-with-unreadable-tail") {
		v.complete(op, block.ErrIO)
		return
	}
	op.err = block.ErrIO
	op.dropLastBlock()
	v.replicate(op)
}

// takeWaitingTail lets a write that is about to request its lock start ahead of a predecessor that still waits.
func (v *Volume) takeWaitingTail(op *operation) {
	if previous := v.locks.FindLast(op.getFirstBlock()); previous != nil && previous.op != nil && !previous.op.holdsLock && canHandOver(previous.op, op) {
		v.handOverTail(previous.op, op)
	}
}

// canHandOver requires that recipient, which may be nil, directly follows donor in the lock order of their shared
// block. Neither has left the send order then, so no flush lies between them.
func canHandOver(donor, recipient *operation) bool {
	return recipient != nil && donor.request.Op == block.OpWrite && recipient.request.Op == block.OpWrite &&
		donor.lacksTail && recipient.lacksHead && donor.header.Blocks.Count > 1 && donor.request.Offset+donor.request.Length == recipient.request.Offset &&
		donor.abortCount == recipient.abortCount
}

func (v *Volume) handOverTail(donor, recipient *operation) {
	copy(recipient.data, donor.data[len(donor.data)-block.Size:][:recipient.request.Offset%block.Size])
	recipient.donor, recipient.lacksHead, donor.awaitsRecipient = donor, false, true
	if faultpoint.IsActive("acknowledge-before-recipient") {
		recipient.donor, donor.awaitsRecipient = nil, false
	}
	donor.dropLastBlock()
	v.locks.Shrink(&donor.lock, donor.header.Blocks)
}

func (op *operation) dropLastBlock() {
	op.header.Blocks.Count--
	op.data, op.lacksTail = op.data[:len(op.data)-block.Size], false
}
