package replica

import (
	"twindisk/internal/blockset"
	"twindisk/internal/faultpoint"
	"twindisk/internal/rangeset"
	"twindisk/internal/task"
	"twindisk/internal/writelog"
)

// This file takes a replica through a connection: BeginMerge, JoinPeer, comparisons and
// checkpoints, FinishMerge, further checkpoints, and Disconnect.

// MarkCertain reports that a sole replica has logged the content of blocks, or found that it matches the table.
// They still await a comparison, and any later mismatch is damage.
func (r *Replica) MarkCertain(blocks rangeset.Range, end writelog.Position) {
	kind := blockset.Unverified // Dirty would explain any difference in a whole intent region.
	if faultpoint.IsActive("resolved-region-is-dirty") {
		kind = blockset.Dirty
	}
	r.state.sets.Add(kind, blocks)
	r.state.sets.Remove(blockset.Unresolved, blocks)
	r.state.versions.remove(blocks, 0, end)
	r.snapshots.isRequested = true
}

// requireSpareRoom precedes a few entries that a full disk should not prevent.
func (r *Replica) requireSpareRoom(t *task.Task) error {
	if r.log.HasSpareRoom() {
		return nil
	}
	return r.MakeRoom(t)
}

// appendDurably adds entry after the completed writes are synced, and commits it.
func (r *Replica) appendDurably(t *task.Task, entry writelog.Entry) error {
	err := r.requireSpareRoom(t)
	if err == nil && !faultpoint.IsActive("change-connection-before-sync") {
		err = await(t, r.SyncImage)
	}
	if err != nil {
		return err
	}
	r.append(&entry)
	return r.commit(t)
}

// BeginMerge keeps the records since the last checkpoint as evidence, and returns the
// summary for the peer. Only unmirrored writes may be in flight. It ends a failure.
func (r *Replica) BeginMerge(t *task.Task) (Summary, error) {
	r.ClearFailure()
	err := r.appendDurably(t, writelog.Entry{Kind: writelog.Connected})
	if err == nil {
		r.checkImageBeforeMerge(t)
	}
	return r.GetSummary(), err
}

// JoinPeer follows BeginMerge. It draws the conclusions from the peer's summary, and continues at eraStart.
func (r *Replica) JoinPeer(t *task.Task, peer Summary, eraStart writelog.Position) error {
	differences, err := rangeset.Decode(peer.Differences)
	if err != nil {
		return err
	}
	if r.state.Position < peer.Checkpoint && !faultpoint.IsActive("ignore-peer-log-checkpoint") {
		r.markOutdated()
	}
	// The peer's log names every write that this replica's may have lost.
	if hasPeerRecords := !peer.HasLostRecords && peer.Position >= r.state.Checkpoint; hasPeerRecords || faultpoint.IsActive("trust-incomplete-peer-log") {
		r.state.sets.Retain(blockset.Unresolved, differences)
	}
	r.joinPeerImage(&peer)
	r.Reach(eraStart)
	return r.commit(t)
}

func (r *Replica) markOutdated() {
	kinds := blockset.Outdated
	if !r.GetHealth().IsOutdated {
		r.options.Logger.Error("the volume was rolled back, so every block will be compared with the peer's", "path", r.paths.Image)
		kinds |= blockset.Restored
	}
	r.mark(kinds, r.GetBlocks())
}

// MarkOutdated durably records that the node's whole store may be an earlier state of itself.
func (r *Replica) MarkOutdated(t *task.Task) error {
	if err := r.requireSpareRoom(t); err != nil {
		return err
	}
	r.markOutdated()
	return r.commit(t)
}

// MarkAll durably adds the whole volume to kinds.
func (r *Replica) MarkAll(t *task.Task, kinds blockset.Kinds) error {
	if err := r.requireSpareRoom(t); err != nil {
		return err
	}
	r.mark(kinds, r.GetBlocks())
	return r.commit(t)
}

// AcceptContent makes the replica an authority on an operator's word. Where it was outdated or
// restored, its content stands. Only a checksum that cannot be outdated lets the peer's copy replace it.
// isRolledBack means that the node's whole store may be an earlier state of itself.
func (r *Replica) AcceptContent(t *task.Task, isRolledBack bool) error {
	r.failure = nil
	if isRolledBack {
		if err := r.MarkOutdated(t); err != nil {
			return err
		}
	}
	return r.appendDurably(t, writelog.Entry{Kind: writelog.Unresolve, Blocks: r.GetBlocks()})
}

// Disconnect makes every write and record durable. No write may be in flight.
func (r *Replica) Disconnect(t *task.Task) error {
	return r.appendDurably(t, writelog.Entry{Kind: writelog.Disconnected})
}

// FinishMerge durably records that every block of both nodes' summaries was compared before the
// latest checkpoint. HasRoom must be true, and the connection still open.
func (r *Replica) FinishMerge(t *task.Task) error {
	r.appendMark(writelog.Merged, r.state.Position)
	return r.commit(t)
}
