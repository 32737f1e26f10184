package replication

import (
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/mirror/recovery"
	"twindisk/internal/storage/checksum"
)

// findMissedDiscards returns the job's blocks that this node has discarded without its excluded peer, and that read as zeros on both nodes.
// The peer may still have them allocated, which no comparison of contents shows.
func (r *reconciliation) findMissedDiscards(t *task.Task) (blocks rangeset.Set) {
	v := r.volume
	if r.roles[remote] != recovery.PeerUnlisted || v.Replica.Image.IsThick || r.job.isForGuest || r.job.DryRun {
		return blocks
	}
	for index, own := range r.copies[local] {
		peer, blockIndex := &r.copies[remote][index], r.job.Blocks.First+int64(index)
		areZeros := !own.IsUnreadable && !peer.IsUnreadable && own.Content == checksum.Zero && own.Digest == peer.Digest
		if areZeros && own.IsDirty && own.OpenPosition == 0 && v.comparison.unsynced.Contains(blockIndex) {
			blocks.Add(rangeset.Range{First: blockIndex, Count: 1})
		}
	}
	if blocks.IsEmpty() {
		return blocks
	}
	holes, _, err := v.Replica.Image.FindHoles(t, r.job.Blocks)
	if err != nil {
		v.shared.Logger.Warn("cannot list the holes of an image, so the peer keeps their space", "volume", v.name, "first_block", r.job.Blocks.First, "error", err)
		return rangeset.Set{}
	}
	blocks.RetainSet(holes)
	return blocks
}
