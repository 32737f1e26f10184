package replica

import (
	"twindisk/internal/base/rangeset"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

// This file lets a replica forget the records and comparisons that both nodes have synced.

// MarkCompared records that blocks are equal on both nodes. The next checkpoint removes them from the block sets.
func (r *Replica) MarkCompared(blocks rangeset.Range) {
	r.state.Sets.MarkCompared(blocks)
	r.HasChanged.Store(true)
}

// Reach records a position that the primary has given to a write on the other node.
func (r *Replica) Reach(position writelog.Position) {
	r.appendMark(writelog.Reached, position)
	r.reachOffset = r.log.GetEnd()
}

// NeedsCheckpoint reports whether a checkpoint would let the replica forget anything.
func (r *Replica) NeedsCheckpoint() bool {
	return r.state.CountRecords() > 0 || r.state.Sets.HasCompared()
}

// ChooseCheckpoint returns the position of a checkpoint that the primary starts now. One that covers
// comparisons has a new position, so that a disk which lacks their result is recognized.
func (r *Replica) ChooseCheckpoint() writelog.Position {
	if r.state.Sets.HasCompared() {
		return r.state.Position + 1
	}
	return r.state.Position
}

// BeginCheckpoint precedes a Sync that starts on both nodes once their writes up to position have ended.
func (r *Replica) BeginCheckpoint(position writelog.Position) {
	if position > r.state.Position {
		r.Reach(position)
	}
	r.state.Sets.BeginCheckpoint(position)
}

// NotePeerSync reports that the peer's log durably has position. That exposes a restore of the peer even if this replica loses its metadata.
func (r *Replica) NotePeerSync(position writelog.Position) {
	writelog.StorePeerSync(r.tail, position)
	r.peerSync.Store(uint64(position))
}

// GetPeerSync returns the latest position that the peer is known to have synced. Any goroutine may call it.
func (r *Replica) GetPeerSync() writelog.Position { return writelog.Position(r.peerSync.Load()) }

// FinishCheckpoint reports that both nodes have finished that Sync.
func (r *Replica) FinishCheckpoint(position writelog.Position) {
	if position <= r.state.Checkpoint {
		return
	}
	r.NotePeerSync(position)
	hasCompared := r.state.Sets.HasCompared()
	r.snapshots.isRequested = r.snapshots.isRequested || hasCompared
	r.hasComparedMarked = r.hasComparedMarked || hasCompared && r.HasMarked()
	r.appendMark(writelog.Checkpoint, position)
	if r.hasComparedMarked && !r.state.Sets.Overlaps(blockset.Unresolved, r.GetBlocks()) {
		r.hasComparedMarked = false
		r.appendMark(writelog.Resolved, 0) // A replay must not reopen the regions to unlisted writes.
	}
}
