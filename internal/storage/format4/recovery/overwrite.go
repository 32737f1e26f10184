package recovery

import (
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
)

// This file decides what becomes of a copy that differs from a good one.

// overwriteFrom decides about a block whose copy on source is good.
func (b *Block) overwriteFrom(source Side, required Version) (Decision, checksum.Sum) {
	good, target := b.getSides(source)
	decision := Decision{Action: Overwrite, Source: source}
	switch {
	case b.mayMatchRolledBackSum(source):
		if !target.hasReadError() && b.scoreCopy(source.GetOpposite(), required) > 0 {
			return b.accept(source.GetOpposite()), target.Actual
		}
		return b.refuseBoth(checksum.Unknown)
	case target.IsUnreadable:
		decision.Cause, decision.IsDamaged[source.GetOpposite()] = divergence.ReadError, true
	case good.Sets.Has(blockset.Accepted):
		decision.Cause, decision.KeepsOverwritten = divergence.Unverified, true
	case b.holdsNoVersion(source.GetOpposite()):
	case !target.isBlank(), target.IsOverwritePermitted && !target.holds(checksum.Zero): // An accepted image may be the node's own.
		decision.KeepsOverwritten = !b.holdsKnownVersion(source.GetOpposite()) && !faultpoint.IsActive("discard-unexplained-bytes")
		if !target.isExplainedByWrite(good) && !faultpoint.IsActive("silent-merge-repair") {
			decision.Cause, decision.IsDamaged[source.GetOpposite()] = divergence.ChecksumMismatch, true
			// A write whose record a damaged log has lost may have repeated the content of a superseded version.
			decision.KeepsOverwritten = decision.KeepsOverwritten || b.wasMarkedAtOutage() && b.holdsKnownVersion(source.GetOpposite())
			if b.mayHoldUnlistedWrite() && !b.holdsKnownVersion(source.GetOpposite()) {
				decision.Cause, decision.IsDamaged = divergence.Unverified, [2]bool{} // No evidence tells that write from damage.
			}
		}
	}
	if target.IsDiverged && decision.Cause != "" && !target.IsUnreadable {
		decision.Cause, decision.IsDamaged = divergence.ForcedPromotion, [2]bool{}
	}
	return decision, good.Actual
}

// mayMatchRolledBackSum reports that only a checksum of a promoted node, which may be older than the data in its image, proves the copy of source.
func (b *Block) mayMatchRolledBackSum(source Side) bool {
	good, target := b.getSides(source)
	isPromoted := target.Sets.Has(blockset.Accepted) && !target.Sets.Has(blockset.Assumed)
	holdsCurrentWrite := target.hasVersion(func(v Version) bool { return v.Position >= b.EraStart && good.holds(v.Sum) })
	return !good.IsAuthority() && isPromoted && !target.holds(checksum.Zero) && !holdsCurrentWrite
}

// isBlank reports that the node has never held the volume.
func (e *Evidence) isBlank() bool {
	return e.Sets.Has(blockset.Outdated) && !e.Sets.Has(blockset.Restored)
}

// isExplainedByWrite reports that a write which the node has missed or not finished explains why its copy differs from good.
func (e *Evidence) isExplainedByWrite(good *Evidence) bool {
	last, holdsOwnVersion := e.getLastVersion(), e.Stored == checksum.Unknown || e.Stored == e.Actual
	if e.Stored == checksum.Unknown && len(e.Versions) > 0 && last.Outcome == Applied && last.Sum != checksum.Unknown {
		holdsOwnVersion = last.Sum == e.Actual // The record has the checksum that the table has lost.
	}
	switch isOutdated := e.Sets.Has(blockset.Outdated); {
	case e.hasErasedSum():
		// A power loss may have undone the first zeroing. Otherwise a failed sync or a replacement of the image has lost a completed write.
		isInitialization := last.Sum == checksum.Zero && e.Sets.Has(blockset.Unresolved) && !e.Sets.Has(blockset.Restored)
		return e.Actual == last.Sum || isInitialization
	case e.hasOpenWrite() && !isOutdated:
		return true
	case !good.Sets.Has(blockset.Dirty) || !good.IsAuthority():
		return holdsOwnVersion && e.Sets.Has(blockset.Dirty) && !isOutdated
	case isOutdated:
		hasMissedWrite := len(good.Versions) == 0 && (e.Stored != good.Actual || good.HasServedAlone && good.holds(checksum.Zero))
		return hasMissedWrite || good.hasOpenWrite() // Otherwise the node may have had the write before its rollback.
	}
	// A node that has lost records, or whose copy was reported before, may hold any content until it gets that write.
	isReportDue := e.Stored == good.Actual && (e.Sets.Has(blockset.Restored) || e.Sets.Has(blockset.Rejected) && e.IsListed)
	return holdsOwnVersion || e.Sets.Has(blockset.Unresolved|blockset.Rejected) && !e.hasLastWrite(good) && !isReportDue
}

// hasLastWrite reports that the node has had the last write of good. Its table alone does not show that,
// since a missed write may have restored an earlier content.
func (e *Evidence) hasLastWrite(good *Evidence) bool {
	last := good.getLastVersion()
	if last.Position == 0 {
		return e.Stored == good.Actual && !good.HasServedAlone // Only an unmirrored write leaves no version.
	}
	// A node forgets the version once it is compared, while its peer may still hold it after a restart.
	isCompared := last.Position <= e.Checkpoint && last.Sum == e.Stored
	return e.getLastVersion().Position >= last.Position || e.hasCheckpointed(last.Position) || isCompared
}
