package replica

import (
	"slices"

	"twindisk/internal/blockset"
	"twindisk/internal/faultpoint"
	"twindisk/internal/rangeset"
	"twindisk/internal/recovery"
	"twindisk/internal/task"
	"twindisk/internal/writelog"
)

// This file takes a replica through a connection: BeginMerge, JoinPeer, comparisons and
// checkpoints, FinishMerge, further checkpoints, and Disconnect.

// Summary is what a replica tells its peer when they connect.
type Summary struct {
	Position   writelog.Position `json:"position"`
	Checkpoint writelog.Position `json:"checkpoint"`
	// HasLostWrites means that Differences may lack a write that either node holds.
	HasLostWrites bool `json:"has_lost_writes"`
	// IsOutdated means that some of the replica's checksums count for nothing.
	IsOutdated    bool `json:"is_outdated"`
	MismatchCount int  `json:"mismatch_count"`
	// Differences is the encoded set of the blocks that may differ from the peer's.
	Differences []byte `json:"differences"`
}

// GetEvidence returns what s means for each block.
func (s *Summary) GetEvidence(isListed bool) recovery.VolumeEvidence {
	return recovery.VolumeEvidence{IsListed: isListed, HasLostWrites: s.HasLostWrites, Checkpoint: s.Checkpoint, MismatchCount: s.MismatchCount}
}

// Health says what keeps a replica from serving without its peer.
type Health struct {
	// HasLostWrites concerns only unsynced writes, of which a sole replica acknowledges none.
	HasLostWrites bool
	// IsOutdated means that checksums are missing or old, and IsRestored that the replica once held a later state.
	IsOutdated, IsRestored bool
}

// GetHealth returns the replica's health.
func (r *Replica) GetHealth() Health {
	kinds := r.state.sets.Find(r.GetBlocks())
	return Health{HasLostWrites: r.state.HasLostWrites, IsOutdated: kinds.Has(blockset.Outdated), IsRestored: kinds.Has(blockset.Restored)}
}

// GetSummary returns the current summary.
func (r *Replica) GetSummary() Summary {
	isOutdated := r.GetHealth().IsOutdated
	return Summary{
		Position: r.state.Position, Checkpoint: r.state.Checkpoint, HasLostWrites: r.state.HasLostWrites || isOutdated,
		IsOutdated: isOutdated, MismatchCount: r.mismatchCount, Differences: r.CollectDifferences().Encode(),
	}
}

// CollectDifferences returns the blocks that would be compared if the connection ended now.
func (r *Replica) CollectDifferences() *rangeset.Set {
	differences := r.state.sets.Collect(blockset.AwaitingMerge)
	differences.AddSet(r.state.collectRecords(func(*record) bool { return true }))
	differences.Remove(rangeset.Between(r.blockCount, maxBlocks.End()))
	return differences
}

// CountAwaitingMerge returns the number of blocks in the block sets that a comparison ends.
func (r *Replica) CountAwaitingMerge() int64 {
	return r.state.sets.Collect(blockset.AwaitingMerge).Count()
}

// CollectUncertain returns the blocks whose content may be that of an interrupted write.
func (r *Replica) CollectUncertain() *rangeset.Set {
	uncertain := r.state.sets.Collect(blockset.Unresolved)
	for _, version := range r.state.versions.find(r.GetBlocks()) {
		if recovery.Outcome(version.Flags) != recovery.Applied {
			uncertain.Add(version.Blocks)
		}
	}
	return uncertain
}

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
	if err == nil && r.needsProbe {
		r.probeImage(t)
		r.markMismatches()
		if r.needsProbe && !faultpoint.IsActive("trust-unreadable-probes") {
			r.mark(blockset.Unverified, r.GetBlocks()) // The image cannot prove that it is current.
		}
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
	r.mismatches = slices.DeleteFunc(r.mismatches, func(index int64) bool { return !r.isUnresolved(index) }) // They were overwritten or accepted since.
	// The peer's log names every write that this replica's may have lost.
	if hasPeerRecords := !peer.HasLostWrites && peer.Position >= r.state.Checkpoint; hasPeerRecords || faultpoint.IsActive("trust-incomplete-peer-log") {
		r.state.sets.Retain(blockset.Unresolved, differences)
	} else if len(r.mismatches) > 1 {
		r.mark(blockset.Unverified, r.GetBlocks()) // Lost writes explain the mismatches, but so does a rollback.
	}
	r.markMismatches()
	r.mismatches = nil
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
	r.mismatchCount = 0
	r.appendMark(writelog.Merged, r.state.Position)
	return r.commit(t)
}

// MarkCompared records that blocks are equal on both nodes. The next checkpoint removes them from the block sets.
func (r *Replica) MarkCompared(blocks rangeset.Range) {
	r.state.sets.MarkCompared(blocks)
	r.HasChanged.Store(true)
}

// Reach records a position that the primary has given to a write on the other node.
func (r *Replica) Reach(position writelog.Position) {
	r.appendMark(writelog.Reached, position)
	r.recordOffset = r.log.GetEnd()
}

// NeedsCheckpoint reports whether a checkpoint would let the replica forget anything.
func (r *Replica) NeedsCheckpoint() bool {
	return r.state.records.Len() > 0 || r.state.sets.HasCompared()
}

// ChooseCheckpoint returns the position of a checkpoint that the primary starts now. One that covers
// comparisons has a new position, so that a disk which lacks their result is recognized.
func (r *Replica) ChooseCheckpoint() writelog.Position {
	if r.state.sets.HasCompared() && !faultpoint.IsActive("comparison-keeps-position") {
		return r.state.Position + 1
	}
	return r.state.Position
}

// BeginCheckpoint precedes a Sync that starts on both nodes once their writes up to position have ended.
func (r *Replica) BeginCheckpoint(position writelog.Position) {
	if position > r.state.Position {
		r.Reach(position)
	}
	r.state.sets.BeginCheckpoint(position)
}

// FinishCheckpoint reports that both nodes have finished that Sync.
func (r *Replica) FinishCheckpoint(position writelog.Position) {
	if position > r.state.Checkpoint {
		r.snapshots.isRequested = r.snapshots.isRequested || r.state.sets.HasCompared()
		r.appendMark(writelog.Checkpoint, position)
	}
}
