package recovery

import (
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
)

// This file protects the copies of a block that has an unrepaired report of divergence.Undecided. Either may be the only one of the latest version.

// ReviseForUndecidedReport changes an Overwrite of Decide. One that has neither proof nor a recorded write is left to the operator.
// Any other keeps the overwritten bytes, because a partial write may have copied most of its content from the wrong copy.
func (b *Block) ReviseForUndecidedReport(decision Decision, sum checksum.Sum) (Decision, checksum.Sum) {
	local, peer := b.getSides(Local)
	if local.IsUnreadable || peer.IsUnreadable {
		return decision, sum
	}
	isUnwritten := len(local.Versions)+len(peer.Versions) == 0 && !(local.Sets | peer.Sets).Has(blockset.Accepted)
	if decision.Cause == divergence.Unverified && isUnwritten && local.isUnrefuted() && peer.isUnrefuted() {
		return Decision{Action: Refer, Cause: divergence.Undecided}, checksum.Unknown
	}
	decision.KeepsOverwritten = true
	return decision, sum
}

// RequiresKeepingUndecided is RequiresKeeping for a result of ReviseForUndecidedReport. It is false if an operator's command has discarded the bytes.
func (b *Block) RequiresKeepingUndecided(decision Decision) bool {
	target := &b.Sides[decision.Source.GetOpposite()]
	return decision.Action == Overwrite && decision.KeepsOverwritten && !target.IsDiverged && !target.IsOverwritePermitted
}
