package replication

import (
	"twindisk/internal/base/rangeset"
	"twindisk/internal/base/task"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/recovery"
)

// findMissedDiscards returns the job's blocks that this node has discarded without its excluded peer, and that read as zeros on both nodes.
// The peer may still have them allocated, which no comparison of contents shows.
func (r *reconciliation) findMissedDiscards(t *task.Task) (blocks rangeset.Set) {
	v := r.volume
	if r.caller == nil || v.evidence[recovery.Peer].IsListed || v.Replica.IsThick || r.job.Origin != nil || r.job.isForGuest || r.job.DryRun {
		return blocks
	}
	for index, local := range r.copies[recovery.Local] {
		peer, blockIndex := &r.copies[recovery.Peer][index], r.job.Blocks.First+int64(index)
		areZeros := !local.IsUnreadable && !peer.IsUnreadable && local.Actual == checksum.Zero && local.Digest == peer.Digest
		// An interrupted write of data leaves a dirty hole too.
		isDiscarded := local.Sets.Has(blockset.Dirty) && (len(local.Versions) == 0 || local.Versions[len(local.Versions)-1].Sum == checksum.Zero)
		if areZeros && isDiscarded && v.unsynced.Contains(blockIndex) {
			blocks.Add(rangeset.Range{First: blockIndex, Count: 1})
		}
	}
	if blocks.IsEmpty() {
		return blocks
	}
	holes, _, err := v.Replica.FindHoles(t, r.job.Blocks)
	if err != nil {
		v.shared.Logger.Warn("cannot list the holes of an image, so the peer keeps their space", "volume", v.name, "first_block", r.job.Blocks.First, "error", err)
		return rangeset.Set{}
	}
	blocks.RetainSet(holes)
	return blocks
}
