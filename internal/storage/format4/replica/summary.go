package replica

import (
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/logstate"
	"twindisk/internal/storage/format4/recovery"
	"twindisk/internal/storage/format4/writelog"
)

// This file says what a replica lacks, and where it may differ from its peer.

// Summary is what a replica tells its peer when they connect.
type Summary struct {
	Position   writelog.Position `json:"position"`
	Checkpoint writelog.Position `json:"checkpoint"`
	// PeerSync is the latest position that the peer is known to have synced. It outlives a loss of the metadata.
	PeerSync writelog.Position `json:"peer_sync"`
	// HasLostWrites means that the image may lack acknowledged writes, and HasLostRecords that Differences may lack a write that either node holds.
	HasLostWrites  bool `json:"has_lost_writes"`
	HasLostRecords bool `json:"has_lost_records"`
	// IsOutdated means that some of the replica's checksums count for nothing.
	IsOutdated bool `json:"is_outdated"`
	// IsRestored means that the image or the metadata once held a later state.
	IsRestored bool `json:"is_restored"`
	// FirstEraStart is recovery.VolumeEvidence.FirstEraStart.
	FirstEraStart writelog.Position `json:"first_era_start,omitzero"`
	// MismatchCount is recovery.VolumeEvidence.MismatchCount.
	MismatchCount int `json:"mismatch_count"`
	// LacksAcknowledgedWrite is the result of Replica.LacksAcknowledgedWrite.
	LacksAcknowledgedWrite bool `json:"lacks_acknowledged_write,omitzero"`
	// MayHaveUnlistedWrites is logstate.Progress.MayHaveUnlistedWrites.
	MayHaveUnlistedWrites bool `json:"may_have_unlisted_writes,omitzero"`
	// IsOverwritePermitted follows Replica.PermitOverwrite.
	IsOverwritePermitted bool `json:"is_overwrite_permitted,omitzero"`
	// Differences, Marked and Recorded are the results of CollectDifferences, CollectMarked and CollectRecorded.
	// They do not change, and are too large for JSON.
	Differences rangeset.Set `json:"-"`
	Marked      rangeset.Set `json:"-"`
	Recorded    rangeset.Set `json:"-"`
}

// HasAllWrites reports that the image has lost no write that the node has acknowledged.
func (s *Summary) HasAllWrites() bool { return !s.HasLostWrites && !s.IsRestored }

// GetEvidence returns what s means for each block.
func (s *Summary) GetEvidence(isListed bool) recovery.VolumeEvidence {
	return recovery.VolumeEvidence{
		IsListed: isListed, HasLostWrites: s.HasLostWrites, Checkpoint: s.Checkpoint, MismatchCount: s.MismatchCount, FirstEraStart: s.FirstEraStart,
		IsOverwritePermitted: s.IsOverwritePermitted, ListsAllWrites: !s.MayHaveUnlistedWrites, LacksAcknowledgedWrite: s.LacksAcknowledgedWrite,
	}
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
	kinds := r.state.Sets.Find(r.GetBlocks())
	return Health{HasLostWrites: r.state.HasLostWrites, IsOutdated: kinds.Has(blockset.Outdated), IsRestored: kinds.Has(blockset.Restored)}
}

// IsIncomplete reports that the replica lacks blocks which it has never held, and has lost none.
func (r *Replica) IsIncomplete() bool { return r.state.Sets.GetDefects() == blockset.Outdated }

// HasServedAlone reports that the replica has recorded a write without its peer since the last merge.
func (r *Replica) HasServedAlone() bool { return r.state.HasServedAlone }

// LacksAcknowledgedWrite reports a block without a verdict whose acknowledged write the replica has lost while it was listed. No flush may succeed meanwhile.
func (r *Replica) LacksAcknowledgedWrite() bool { return r.state.LacksAcknowledgedWrite() }

// HasLostLog reports that this process has found the metadata of an existing volume unusable.
func (r *Replica) HasLostLog() bool { return r.loaded.loss != nil && r.GetHealth().IsOutdated }

// GetSummary returns the current summary.
func (r *Replica) GetSummary() Summary {
	health := r.GetHealth()
	return Summary{
		Position: r.state.Position, Checkpoint: r.state.Checkpoint, PeerSync: writelog.LoadPeerSync(r.tail), MismatchCount: r.state.MismatchCount,
		HasLostWrites: health.HasLostWrites || health.IsOutdated, HasLostRecords: r.state.HasLostRecords || health.IsOutdated,
		IsOutdated: health.IsOutdated, IsRestored: health.IsRestored, IsOverwritePermitted: r.state.IsOverwritePermitted, FirstEraStart: r.firstEraStart,
		MayHaveUnlistedWrites: r.state.MayHaveUnlistedWrites, LacksAcknowledgedWrite: r.LacksAcknowledgedWrite(),
		Differences: *r.CollectDifferences(), Marked: *r.CollectMarked(), Recorded: *r.CollectRecorded(),
	}
}

// getResyncKinds selects the block sets that must be compared before the pair is in sync.
func (r *Replica) getResyncKinds() blockset.Kinds {
	if r.state.Sets.GetDefects() != 0 {
		return blockset.AwaitingMerge
	}
	return blockset.AwaitingMerge &^ blockset.Unresolved
}

// HasMarked reports that CollectMarked is not empty.
func (r *Replica) HasMarked() bool {
	return r.state.Sets.GetDefects() == 0 && r.state.Sets.Overlaps(blockset.Unresolved, r.GetBlocks())
}

// CollectMarked returns the blocks that may hold a repair which no log lists, or a write whose log file is damaged. They are compared in the background.
func (r *Replica) CollectMarked() *rangeset.Set {
	marked := r.state.Sets.Collect(blockset.Unresolved &^ r.getResyncKinds())
	marked.Remove(rangeset.Between(r.blockCount, logstate.MaxBlocks.End()))
	return marked
}

// CollectDifferences returns the blocks that a resync would compare if the connection ended now.
func (r *Replica) CollectDifferences() *rangeset.Set {
	differences := r.state.Sets.Collect(r.getResyncKinds())
	differences.AddSet(r.state.CollectRecords())
	differences.Remove(rangeset.Between(r.blockCount, logstate.MaxBlocks.End()))
	return differences
}

// CollectRecorded returns the blocks of the writes whose records await a comparison.
func (r *Replica) CollectRecorded() *rangeset.Set {
	return r.state.CollectVersions()
}

// OverlapsRecorded reports that CollectRecorded has one of blocks.
func (r *Replica) OverlapsRecorded(blocks rangeset.Range) bool {
	return r.state.OverlapsVersions(blocks)
}

// CountAwaitingMerge returns the number of blocks in the block sets that a resync compares.
func (r *Replica) CountAwaitingMerge() int64 {
	return r.state.Sets.Count(r.getResyncKinds(), &rangeset.Set{})
}

// CountDifferences is CountAwaitingMerge with the blocks of the writes since the last checkpoint.
func (r *Replica) CountDifferences() int64 {
	return min(r.state.Sets.Count(r.getResyncKinds(), r.state.CollectRecords()), r.blockCount)
}

// CollectUncertain returns the blocks whose content may be that of an interrupted write.
func (r *Replica) CollectUncertain() *rangeset.Set {
	return r.state.CollectInterrupted(r.GetBlocks())
}
