package replication

import (
	"slices"
	"time"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/wire"
	"twindisk/internal/storage/format4/recovery"
)

// This file keeps the promises of a flush and of a split write across a power loss or a failed sync.

const (
	lostWriteParallelism = 16
	lostWriteRetryDelay  = 100 * time.Millisecond
)

// lostWrites is what the primary knows about acknowledged writes that a listed node may lack.
type lostWrites struct {
	// lostBlocks, unless it is nil, holds the blocks of those writes until both nodes have synced them.
	lostBlocks *rangeset.Set
	// hasSurvivingCopy means that one node has kept all those writes, so that a flush must not succeed without them.
	hasSurvivingCopy bool
	// lossCount is countLocalLosses at the latest link before which both nodes may have lost writes.
	lossCount uint64
	// outdatedLinkCount counts the links that have started with an outdated local replica.
	outdatedLinkCount uint64
}

// noteLostWrites follows the start of a link.
func (v *Volume) noteLostWrites(merge *Merge) {
	local, peer := &merge.Evidence[recovery.Local], &merge.Evidence[recovery.Peer]
	if v.Replica.GetHealth().IsOutdated {
		v.outdatedLinkCount++
	}
	if local.HasLostWrites && peer.HasLostWrites {
		v.lossCount = v.countLocalLosses()
	}
	isStillLacking := local.LacksAcknowledgedWrite || peer.LacksAcknowledgedWrite
	switch {
	case !local.IsListed || !peer.IsListed || faultpoint.IsActive("flush-skips-lost-write"):
		v.lostBlocks = nil
	case local.HasLostWrites || peer.HasLostWrites || isStillLacking:
		v.lostBlocks, v.hasSurvivingCopy = v.Replica.CollectRecorded(), local.HasLostWrites != peer.HasLostWrites || isStillLacking
		v.lostBlocks.AddSet(merge.PeerRecorded)
		if peer.LacksAcknowledgedWrite {
			v.lostBlocks.AddSet(merge.PeerDifferences) // The rejection keeps that block dirty, also once neither node has its record.
		}
	}
}

// noteLackingWrite makes flushes check a write that this replica has lost, whichever nodes are listed.
func (v *Volume) noteLackingWrite() {
	if v.lostBlocks == nil && v.Replica.LacksAcknowledgedWrite() {
		v.lostBlocks = &rangeset.Set{}
	}
}

// markSplit makes op fail if both nodes may lose one of its parts before the last one ends.
func (v *Volume) markSplit(op *operation) {
	op.isSplit, op.lossCount = !faultpoint.IsActive("acknowledge-lost-part"), v.countLocalLosses()
}

// countLocalLosses counts the events that may have undone a write of this process on this node. A power loss precedes all those writes.
func (v *Volume) countLocalLosses() uint64 {
	return uint64(v.Replica.CountSyncFailures()) + v.outdatedLinkCount
}

// completeFlushAfterLostWrites delays the reply to a flush that both nodes have executed. It holds no lock, so later writes go on.
func (v *Volume) completeFlushAfterLostWrites(t *task.Task, op *operation) {
	for v.lostBlocks != nil {
		if v.isAborted(op) || v.policy.Refusing && !v.isServing() {
			v.completePart(op, block.ErrUnavailable)
			return
		}
		// A node that has excluded its peer has synced every write that it holds.
		switch blocks := v.lostBlocks; {
		case !v.isStandalone() && !v.copyLostWrites(t, blocks):
			t.Sleep(lostWriteRetryDelay)
		case v.lostBlocks != blocks:
		case v.hasSurvivingCopy && v.deferred.CountShared(blocks) > 0, v.Replica.LacksAcknowledgedWrite():
			v.completePart(op, block.ErrIO) // The only copy of an acknowledged write is unreadable, or on the excluded peer.
			return
		default:
			v.lostBlocks = nil
		}
	}
	v.completePart(op, nil)
}

// copyLostWrites reports whether blocks are compared and durable on both nodes, apart from those that stay deferred. The resync handles any error.
func (v *Volume) copyLostWrites(t *task.Task, blocks *rangeset.Set) bool {
	c := v.caller
	if c == nil {
		return false
	}
	deferred := blocks.Clone()
	deferred.RetainSet(v.deferred)
	blocks.RetainSet(v.unsynced)
	blocks.AddSet(deferred)
	var chunks []rangeset.Range
	for run := range blocks.Runs(v.GetBlocks()) {
		for first := run.First; first < run.End(); first += wire.MaxBlockCount {
			chunks = append(chunks, rangeset.Range{First: first, Count: wire.MaxBlockCount}.Intersect(run))
		}
	}
	err := task.ForEach(t, chunks, lostWriteParallelism, func(t *task.Task, chunk rangeset.Range) error {
		if !v.unsynced.Overlaps(chunk) && !v.deferred.Overlaps(chunk) {
			return nil
		}
		_, err := v.Reconcile(t, Job{Blocks: chunk, Buffer: bufferpool.AllocateAligned(int(chunk.Count) * block.Size), Seed: uint64(v.Now())})
		return err
	})
	return err == nil && v.caller == c && !slices.ContainsFunc(chunks, v.unsynced.Overlaps) && v.Checkpoint(t) == nil
}
