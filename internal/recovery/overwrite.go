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
	case !good.IsAuthority() && target.Sets.Has(blockset.Accepted):
		// The checksums of a promoted node may be older than its image, so they do not prove the other copy.
		return b.refuseBoth(checksum.Unknown)
	case target.IsUnreadable:
		decision.Cause, decision.IsDamaged[source.GetOpposite()] = divergence.ReadError, true
	case good.Sets.Has(blockset.Accepted):
		decision.Cause, decision.KeepsOverwritten = divergence.Unverified, true
	case !target.isBlank():
		decision.KeepsOverwritten = !target.knows(target.Actual) && !good.knows(target.Actual) && !faultpoint.IsActive("discard-unexplained-bytes")
		mayBeTorn := target.hasOpenWrite() && !target.Sets.Has(blockset.Outdated)
		if !mayBeTorn && !target.hasMissedWrite(good) && !faultpoint.IsActive("silent-merge-repair") {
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

// hasMissedWrite reports that a write which only one node has completed explains why the copy differs from good.
func (e *Evidence) hasMissedWrite(good *Evidence) bool {
	holdsOwnVersion := e.Stored == checksum.Unknown || e.Stored == e.Actual
	switch {
	case !good.Sets.Has(blockset.Dirty):
		return holdsOwnVersion && e.Sets.Has(blockset.Dirty) && !e.Sets.Has(blockset.Outdated)
	case e.Stored != good.Actual:
		// A node that has lost records, or whose copy was reported before, may hold any content until it gets that write.
		return holdsOwnVersion || e.Sets.Has(blockset.Unresolved|blockset.Rejected)
	}
	// Even so, the node may have lost the record of a later write, unless both logs end with the same one.
	hasSameLastWrite := len(e.Versions) > 0 && len(good.Versions) > 0 && e.Versions[len(e.Versions)-1] == good.Versions[len(good.Versions)-1]
	return e.Sets&(blockset.Unresolved|blockset.Restored) == blockset.Unresolved && !hasSameLastWrite
}
