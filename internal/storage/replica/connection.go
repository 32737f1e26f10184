package replica

import (
	"fmt"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/volumestate"
)

// Summary is what a replica tells its peer when they connect.
type Summary struct {
	Condition volumestate.Condition `json:"condition"`
	// Position is the replica's highest one, and PeerPosition the highest that its peer has held durably.
	Position     Position `json:"position"`
	PeerPosition Position `json:"peer_position"`
	// SharedPosition is Position without the writes that the replica has since served alone, which could hide a rollback.
	SharedPosition Position `json:"shared_position"`
	// HasForeignContent is that of the Layout with which a replica that is not current was created.
	HasForeignContent bool                   `json:"has_foreign_content,omitzero"`
	Attachment        volumestate.Attachment `json:"attachment,omitzero"`
	Bitmaps           volumestate.Bitmaps    `json:"bitmaps,omitzero"`
	// IsOffline means that the image could not be opened.
	IsOffline bool `json:"is_offline,omitzero"`
	// Open holds the open records, in the order of their positions.
	Open []Record `json:"open"`
	// Dirty is too large for JSON.
	Dirty rangeset.Set `json:"-"`
}

// IsRolledBack reports that the replica of s lacks records that it had made durable, according to peer.
func (s *Summary) IsRolledBack(peer *Summary) bool {
	return s.SharedPosition < peer.PeerPosition && !faultpoint.IsActive("ignore-peer-position")
}

// CollectDifferences returns the blocks in which the replica of s may differ from its peer's.
func (s *Summary) CollectDifferences() *rangeset.Set {
	differences := s.Dirty.Clone()
	for _, record := range s.Open {
		differences.Add(record.Blocks)
	}
	return differences
}

// GetSummary returns a summary whose position is durable. Only writes without the peer may be pending.
func (r *Replica) GetSummary(t *task.Task) (Summary, error) {
	if r.GetCondition() != volumestate.Current { // Open or a failed SetCondition may have changed it only in memory.
		if _, err := r.Checkpoint(t); err != nil {
			return Summary{}, err
		}
	}
	summary := Summary{Condition: r.state.Condition, Position: r.position, SharedPosition: r.getSharedPosition(), PeerPosition: r.GetPeerPosition(), Dirty: *r.state.Dirty.Clone()}
	summary.HasForeignContent, summary.Bitmaps = r.state.HasForeignContent, r.state.Bitmaps
	summary.Attachment, summary.IsOffline = r.state.Attachment, r.Image.offlineCause != nil
	for _, found := range r.open.records {
		summary.Open = append(summary.Open, found.Record)
	}
	return summary, r.Advance(t, r.position)
}

// Adopt takes the records that only the peer's log has as open ones. Both replicas are current, on listed nodes.
// The peer has closed only records that this replica has, so its open ones are all that can be missing.
func (r *Replica) Adopt(t *task.Task, peer *Summary) error {
	ownPosition := r.position
	for _, record := range peer.Open {
		if record.Position <= ownPosition || faultpoint.IsActive("skip-adoption") {
			continue
		}
		if !r.isValid(record) {
			return fmt.Errorf("the peer has a record with %d checksums for %d blocks at block %d, in a volume of %d blocks",
				len(record.Sums), record.Blocks.Count, record.Blocks.First, r.blockCount)
		}
		if record.Position > r.position { // A checkpoint or a crash must not separate the parts of one record.
			if err := r.MakeRoom(t); err != nil {
				return err
			}
		}
		r.commitEntry(entry{kind: kindRecord, flags: flagAdopted, position: record.Position, blocks: record.Blocks, sums: slices.Clone(record.Sums)})
	}
	return nil
}

func (r *Replica) isValid(record Record) bool {
	blocks := record.Blocks
	return blocks.First >= 0 && blocks.Count > 0 && blocks.Count <= r.blockCount-blocks.First &&
		(len(record.Sums) == 0 || int64(len(record.Sums)) == blocks.Count && blocks.Count <= MaxWriteBlockCount)
}

// NotePeerPosition records that the peer durably holds position. The next entry stores that.
func (r *Replica) NotePeerPosition(position Position) {
	if position <= r.GetPeerPosition() {
		return
	}
	r.peerPosition.Store(uint64(position))
	if slot := r.peerSlot.Load(); slot != nil && !faultpoint.IsActive("run-directory-lacks-peer-position") {
		slot.position.Store(uint64(position))
	}
}

// GetPeerPosition returns the highest argument of NotePeerPosition. Any goroutine may call it.
func (r *Replica) GetPeerPosition() Position { return Position(r.peerPosition.Load()) }

func (r *Replica) getSharedPosition() Position {
	if r.state.OwnSeriesStart == 0 {
		return r.position
	}
	return Position(r.state.OwnSeriesStart) - seriesGap
}

// StartOwnSeries precedes the writes of a node that serves alone, whose positions the peer has never seen.
func (r *Replica) StartOwnSeries() {
	r.commitEntry(entry{kind: kindOwnSeries, position: r.position.GetNextSeries()})
}

// StartSharedSeries makes later writes use positions above position, once the peer's summary has shown whether the replica is rolled back.
func (r *Replica) StartSharedSeries(position Position) {
	r.commitEntry(entry{kind: kindSharedSeries, position: position})
}

// Advance durably makes later writes use positions above position.
func (r *Replica) Advance(t *task.Task, position Position) error {
	r.commitEntry(entry{kind: kindAdvance, position: position})
	return r.syncLog(t)
}

// GetAttachment returns the latest argument of SetAttachment.
func (r *Replica) GetAttachment() block.AttachmentValue { return r.state.Attachment.Value }

// SetAttachment is durable after the next Sync or Advance. Later writes use positions above position.
func (r *Replica) SetAttachment(position Position, value block.AttachmentValue) {
	r.commitEntry(entry{kind: kindAttachment, position: position, attachment: &value})
}

// MarkDirty durably makes blocks dirty.
func (r *Replica) MarkDirty(t *task.Task, blocks rangeset.Range) error {
	r.commitEntry(entry{kind: kindDirty, blocks: blocks})
	return r.syncLog(t)
}

// ClearDirty records that both nodes durably have the same result for blocks. A crash may undo it, which only repeats the comparison.
func (r *Replica) ClearDirty(blocks rangeset.Range) {
	if r.state.Dirty.Overlaps(blocks) {
		r.commitIfRoom(entry{kind: kindClean, blocks: blocks})
	}
}

// AcceptHole records that blocks are a hole on every replicating node, so a missing checksum is that of zeros. A crash may undo it.
func (r *Replica) AcceptHole(blocks rangeset.Range) {
	if r.state.Table.HasUnknown(blocks.First, blocks.Count) || r.state.Bad.Overlaps(blocks) {
		r.commitIfRoom(entry{kind: kindHole, blocks: blocks})
	}
}

func (r *Replica) commitIfRoom(e entry) {
	if r.store.isStarted.Load() && r.writer.HasRoom() && r.store.GetFailure() == nil {
		r.commitEntry(e)
	} else {
		r.applyEntry(&e) // The next checkpoint stores it.
	}
}

// Sets holds a replica's block sets. The caller must not change them, nor use them after a wait.
type Sets struct {
	// Dirty holds the blocks that the peer may lack, Open those whose newest record is open and not pending,
	// and Bad those of which no node had a good copy.
	Dirty, Open, Bad *rangeset.Set
}

// GetSets returns the replica's block sets.
func (r *Replica) GetSets() Sets {
	return Sets{Dirty: &r.state.Dirty.Set, Open: &r.open.blocks, Bad: &r.state.Bad.Set}
}
