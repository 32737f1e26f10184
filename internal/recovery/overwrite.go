package recovery

import (
	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/faultpoint"
)

// This file decides what becomes of a copy that differs from a good one.

// overwriteFrom decides about a block whose copy on source is good.
func (b *Block) overwriteFrom(source Side) (Decision, checksum.Sum) {
	good, target := b.getSides(source)
	decision := Decision{Action: Overwrite, Source: source}
	switch {
	case !good.IsAuthority() && target.Sets.Has(blockset.Accepted) && !target.holds(checksum.Zero):
		// The checksums of a promoted node may be older than the data in its image, so they do not prove the other copy.
		return b.refuseBoth(checksum.Unknown)
	case target.IsUnreadable:
		decision.Cause, decision.IsDamaged[source.GetOpposite()] = divergence.ReadError, true
	case good.Sets.Has(blockset.Accepted):
		decision.Cause, decision.KeepsOverwritten = divergence.Unverified, true
	case !target.isBlank():
		decision.KeepsOverwritten = !b.holdsKnownVersion(source.GetOpposite()) && !faultpoint.IsActive("discard-unexplained-bytes")
		if !target.isExplainedByWrite(good) && !faultpoint.IsActive("silent-merge-repair") {
			decision.Cause, decision.IsDamaged[source.GetOpposite()] = divergence.ChecksumMismatch, true
		}
	}
	if target.IsDiverged && decision.Cause != "" && !target.IsUnreadable {
		decision.Cause, decision.IsDamaged = divergence.ForcedPromotion, [2]bool{}
	}
	return decision, good.Actual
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
	case last.Outcome == Uncertain && e.Stored == checksum.Unknown:
		return e.Actual == last.Sum // Otherwise a failed sync has lost a completed write.
	case e.hasOpenWrite() && !isOutdated:
		return true
	case !good.Sets.Has(blockset.Dirty) || !good.IsAuthority():
		return holdsOwnVersion && e.Sets.Has(blockset.Dirty) && !isOutdated
	case isOutdated:
		return len(good.Versions) == 0 && !e.hasLastWrite(good) || good.hasOpenWrite() // Otherwise the node may have had the write before its rollback.
	}
	// A node that has lost records, or whose copy was reported before, may hold any content until it gets that write.
	isReportDue := e.Stored == good.Actual && (e.Sets.Has(blockset.Restored) || e.Sets.Has(blockset.Rejected) && e.IsListed)
	return holdsOwnVersion || e.Sets.Has(blockset.Unresolved|blockset.Rejected) && !e.hasLastWrite(good) && !isReportDue
}

// hasLastWrite reports that the node has had the last write of good. Its table alone does not show that,
// since a missed write may have restored an earlier content, as a discard does.
func (e *Evidence) hasLastWrite(good *Evidence) bool {
	last := good.getLastVersion()
	if last.Position == 0 {
		// Only an unmirrored write leaves no version. Apart from a discard, it rarely restores a content, so a mismatch is reported.
		return e.Stored == good.Actual && (!good.HasServedAlone || good.Actual != checksum.Zero)
	}
	// A node forgets the version once it is compared, while its peer may still hold it after a restart.
	isCompared := last.Position <= e.Checkpoint && last.Sum == e.Stored
	return e.getLastVersion().Position >= last.Position || e.hasCheckpointed(last.Position) || isCompared
}
