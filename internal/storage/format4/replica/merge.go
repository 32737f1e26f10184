package replica

import (
	"cmp"

	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
	"twindisk/internal/storage/imagecheck"
)

// This file takes a replica through a connection: BeginMerge, JoinPeer, comparisons and
// checkpoints, FinishMerge, further checkpoints, and Disconnect.

// MarkCertain reports that a sole replica has logged the content of blocks, or found that it matches the table.
// They still await a comparison, and any later mismatch is damage.
func (r *Replica) MarkCertain(blocks rangeset.Range, end writelog.Position) {
	r.state.ForgetVersions(blocks, end)
	r.snapshots.isRequested = true
}

// requireSpareRoom precedes a few entries that a full disk should not prevent.
func (r *Replica) requireSpareRoom(t *task.Task) error {
	if r.log.HasSpareRoom() {
		return nil
	}
	return r.MakeRoom(t)
}

// appendDurably adds entry once the completed writes are durable, and commits it.
func (r *Replica) appendDurably(t *task.Task, entry writelog.Entry) error {
	err := r.requireSpareRoom(t)
	// A sole replica whose image fails every sync must still connect, so that its peer can take over.
	if err == nil && (entry.Kind != writelog.Connected || r.needsImageSync()) {
		err = t.AwaitError(r.SyncImage)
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
	r.image.ResumePayloads()
	if r.GetWriteBackError() != nil {
		_ = r.CompleteImage(t) // The failure that has just ended may have been the only cause of that error.
	}
	r.NotePeerSync(max(writelog.LoadPeerSync(r.tail), r.state.PeerPosition))
	err := r.appendDurably(t, writelog.Entry{Kind: writelog.Connected})
	return r.GetSummary(), err
}

// JoinPeer follows BeginMerge. It draws the conclusions from the peer's summary, and continues at eraStart.
func (r *Replica) JoinPeer(t *task.Task, peer Summary, eraStart writelog.Position) error {
	if r.state.Position < peer.PeerSync {
		r.PreferImage(t)
		r.mark(r.reportRollback(), r.GetBlocks())
	}
	if err := r.joinMarkedRegions(t, &peer); err != nil {
		return err
	}
	r.Reach(eraStart)
	r.firstEraStart = cmp.Or(r.firstEraStart, eraStart)
	return r.commit(t)
}

// joinMarkedRegions gives both nodes the union of their marked regions if both have lost records. A peer whose log is complete
// names every write that this replica's may have lost, so then only the blocks that the peer lists stay Unresolved.
func (r *Replica) joinMarkedRegions(t *task.Task, peer *Summary) error {
	if r.state.Sets.GetDefects() != 0 {
		return nil
	}
	peerBlocks, blockCount := peer.Marked.Clone(), r.CollectMarked().Count()
	if !peer.HasLostRecords && peer.Position >= r.state.Checkpoint {
		peerBlocks.AddSet(&peer.Differences)
		r.state.Sets.Retain(blockset.Unresolved, peerBlocks)
	} else if r.state.HasLostRecords {
		r.state.Sets.AddSet(blockset.Unresolved, peerBlocks)
		// A second attempt must not lower the count, since the first may have repaired those blocks.
		mismatchCount := imagecheck.CountNewestMismatches(t, r.getImageSource())
		r.state.MismatchCount = max(r.state.MismatchCount, mismatchCount)
		return r.StoreSnapshot(t)
	}
	if r.CollectMarked().Count() == blockCount {
		return nil
	}
	return r.StoreSnapshot(t)
}

// reportRollback returns the defects of a replica that is found to be an earlier state of itself. One that is outdated already has lost nothing more.
func (r *Replica) reportRollback() blockset.Kinds {
	if r.GetHealth().IsOutdated {
		return blockset.Outdated
	}
	r.options.Logger.Error("the volume was rolled back, so every block will be compared with the peer's", "path", r.paths.Image)
	return blockset.Outdated | blockset.Restored
}

// MarkOutdated durably records that the node's whole store may be an earlier state of itself.
func (r *Replica) MarkOutdated(t *task.Task) error { return r.MarkAll(t, r.reportRollback()) }

// MarkAll durably adds the whole volume to kinds.
func (r *Replica) MarkAll(t *task.Task, kinds blockset.Kinds) error {
	if kinds.Has(blockset.Defects) {
		r.PreferImage(t)
	}
	if err := r.requireSpareRoom(t); err != nil {
		return err
	}
	r.mark(kinds, r.GetBlocks())
	return r.commit(t)
}

// AcceptContent makes the replica an authority on an operator's word. Reads of a block that fails its checksum still fail.
// isRolledBack means that the node's whole store may be an earlier state of itself.
func (r *Replica) AcceptContent(t *task.Task, isRolledBack bool) error {
	r.ClearFailure()
	if isRolledBack {
		if err := r.MarkOutdated(t); err != nil {
			return err
		}
	}
	r.image.AcceptFile()
	// Once the replica is no longer outdated, a later start would replay its payloads over the image's content.
	if r.GetHealth().IsOutdated {
		if err := r.CompleteImage(t); err != nil {
			return err
		}
	}
	return r.appendDurably(t, writelog.Entry{Kind: writelog.Unresolve, Blocks: r.GetBlocks()})
}

// Disconnect makes every write and record durable. No write may be in flight.
func (r *Replica) Disconnect(t *task.Task) error {
	return r.appendDurably(t, writelog.Entry{Kind: writelog.Disconnected})
}

// FinishMerge durably records that the differences in both nodes' summaries were compared before the latest
// checkpoint, apart from those that got no verdict. HasRoom must be true, and the connection still open.
func (r *Replica) FinishMerge(t *task.Task) error {
	merged := writelog.Entry{Kind: writelog.Merged, Position: r.state.Position}
	undecided := r.state.Sets.CollectUncompared(blockset.Dirty)
	if !undecided.IsEmpty() {
		merged.Flags = writelog.HasUndecided
	}
	r.forgetSavedBlocks(undecided)
	r.append(&merged)
	return r.commit(t)
}
