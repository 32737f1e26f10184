package replication

import (
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/mirror/recovery"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/replica"
)

// This file spares a resync's target the read of blocks whose writes it has missed. If the source's copy of such a block
// matches, row 3 of table C copies it without a report, and keeps nothing. The target's bytes can only make that needless.

// unreadCopy stands for those bytes. It differs from each copy that isMissedWrite accepts.
var unreadCopy = replica.Copy{Content: checksum.Zero, Stored: checksum.Lost}

// maySkipPeerRead reports that only the local copies remain to be checked, by isMissedWrite.
func (r *reconciliation) maySkipPeerRead() bool {
	c, blocks := &r.volume.comparison, r.job.Blocks
	if !r.job.ExpectsMissedWrites || r.caller == nil || r.roles[local] != recovery.PeerListed {
		return false
	}
	// Otherwise a dirty block may have had no write, or the target's bytes go to the quarantine.
	isExplained := r.roles[remote] == recovery.PeerUnlisted && !c.hasReplacedImage[local] ||
		r.roles[remote] == recovery.PeerNoSource && c.isFirstCopy
	isDiscarded := c.followsPromotion || r.job.Origin != nil || r.overlapsAcceptedLoss()
	return isExplained && !isDiscarded && c.unsynced.CountRange(blocks) == blocks.Count
}

func (r *reconciliation) overlapsAcceptedLoss() bool {
	hasReport, blocks := r.volume.shared.HasAcceptedLoss, r.job.Blocks
	return hasReport != nil && hasReport(r.volume.name, blocks.First*block.Size, blocks.Count*block.Size)
}

// isMissedWrite takes a local copy. It excludes zeros, which may be a hole on the target.
func (r *reconciliation) isMissedWrite(own replica.Copy) bool {
	isGood := !mismatchesTable(own) && !own.IsBad && own.OpenPosition == 0 || faultpoint.IsActive("unread-peer-beside-damage")
	return isGood && holdsData(own) && (own.IsDirty || r.roles[remote] == recovery.PeerNoSource)
}

// trySkipPeerRead follows maySkipPeerRead and the local examination, and reports whether it has set the peer's copies.
func (r *reconciliation) trySkipPeerRead(memory *scanMemory) bool {
	if slices.ContainsFunc(r.copies[local], func(own replica.Copy) bool { return !r.isMissedWrite(own) }) || !r.maySkipPeerRead() {
		return false
	}
	r.copies[remote] = memory.peer[:r.job.Blocks.Count]
	for index := range r.copies[remote] {
		r.copies[remote][index] = unreadCopy
	}
	r.outcome.HasSkippedPeerRead = true
	return true
}
