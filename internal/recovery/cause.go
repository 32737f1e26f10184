package recovery

import (
	"slices"

	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/faultpoint"
	"twindisk/internal/writelog"
)

// This file explains why a copy differs from a good one. It never changes which copy wins.

// copyFrom decides that source is good.
func (b *Block) copyFrom(source Side) Decision {
	if b.IsAlone || b.areEqual() {
		return Decision{}
	}
	cause := b.findCause(source)
	// A restart or a promotion blames neither node, and may discard the only bytes of a version.
	isAssumed := b.Sides[source].Sets.Has(blockset.Assumed)
	return Decision{
		Action: Overwrite, Source: source, Cause: cause,
		NamesOpposite:    cause != divergence.UncleanRestart && cause != divergence.ForcedPromotion,
		KeepsOverwritten: cause == divergence.UncleanRestart || cause == divergence.ForcedPromotion && isAssumed,
	}
}

// noCause means that a logged or missed write explains a difference, which is then not reported.
const noCause divergence.Cause = ""

// findCause returns why the copy opposite to source differs from it.
func (b *Block) findCause(source Side) divergence.Cause {
	good, target := b.getSides(source)
	isAssumed, isRestored := good.Sets.Has(blockset.Assumed), target.Sets.Has(blockset.Restored)
	switch {
	case target.IsUnreadable:
		return divergence.ReadError
	case isAssumed && target.IsDiverged:
		return divergence.ForcedPromotion
	case isAssumed:
		return divergence.UncleanRestart
	case b.isExplainedByWrite(source.GetOpposite()):
		return noCause
	case isRestored && target.IsDiverged:
		return divergence.ForcedPromotion
	case isRestored:
		return divergence.OldDisk
	case target.Sets.Has(blockset.Unresolved) && good.HasLostWrites:
		return divergence.UncleanRestart
	}
	return divergence.ChecksumMismatch
}

// isExplainedByWrite reports that side has missed a write, or has not completed one.
func (b *Block) isExplainedByWrite(side Side) bool {
	own, other := b.getSides(side)
	isOtherDirty := other.Sets.Has(blockset.Dirty) && !other.Sets.Has(blockset.Outdated)
	isKnown := own.knows(own.Actual) || other.knows(own.Actual)
	isRolledBack := own.Sets.HasAll(blockset.Outdated|blockset.Restored) && !own.IsDiverged
	// Without its checksum, a copy that has only missed a degraded write matches no known version either.
	mayBeDamaged := own.IsListed || isRolledBack && (own.IsRecordInSync || own.Stored != checksum.Unknown)
	switch {
	case mayBeDamaged && own.Sets.Has(blockset.Unresolved|blockset.Restored) && other.HasLostWrites && !isKnown && !faultpoint.IsActive("silent-repair-after-outage"):
		return false // Neither node knows whether a flush covered the block, so a tear and damage look the same.
	case isRolledBack && !faultpoint.IsActive("rolled-back-records-explain"):
		return isOtherDirty // Its own records describe an earlier state.
	case own.Sets.Has(blockset.Rejected) && isOtherDirty && other.Stored != own.Stored && !faultpoint.IsActive("report-rejected-copy-again"):
		return true // It has missed the write that ended the rejection.
	case own.Sets.Has(blockset.Unresolved) && isOtherDirty && (!own.IsListed || !own.Sets.Has(blockset.Restored)) && !faultpoint.IsActive("report-unlisted-write"):
		return true // It has lost the record of that write, or of its repair.
	case own.Sets.Has(blockset.Restored):
		return own.hasOpenWrite(other.Checkpoint) || own.holdsExpectedContent() && (isOtherDirty || own.Sets.Has(blockset.Dirty))
	}
	return own.hasOpenWrite(other.Checkpoint) || b.AwaitsMerge && (own.holdsExpectedContent() || faultpoint.IsActive("silent-merge-repair"))
}

// holdsExpectedContent reports that the node has no reason to consider its copy damaged.
func (e *Evidence) holdsExpectedContent() bool {
	// Without a checksum, only the record of a write says what to expect.
	hasRecord := e.hasVersion(func(v Version) bool { return v.Outcome != Skipped })
	if e.Stored == checksum.Unknown && !hasRecord || e.holds(e.Stored) {
		return true
	}
	for _, version := range slices.Backward(e.Versions) {
		if e.holds(version.Sum) || version.isCompleted() && !faultpoint.IsActive("superseded-version-is-expected") {
			return e.holds(version.Sum)
		}
	}
	return false
}

// hasOpenWrite reports that the node's last write may have left any content. peerCheckpoint proves a sync whose own entry was lost.
func (e *Evidence) hasOpenWrite(peerCheckpoint writelog.Position) bool {
	for _, version := range slices.Backward(e.Versions) {
		// The checkpoint of a later connection says nothing about the blocks that await a comparison.
		isSynced := version.Outcome == Unconfirmed && peerCheckpoint.GetEraStart() <= version.Position && version.Position <= peerCheckpoint &&
			!e.Sets.Has(blockset.Untrusted) && !faultpoint.IsActive("confirmed-write-explains-damage")
		if version.Outcome != Skipped {
			return !version.isCompleted() && !isSynced
		}
	}
	return false
}

// mayDiscardFlushedWrite reports that an authority has a durable record of a completed write which is newer than the content with the checksum kept, and that
// no authority knows to be unacknowledged. A power loss has erased the result of its sync, so damage may have undone a flushed write.
func (b *Block) mayDiscardFlushedWrite(kept checksum.Sum) bool {
	var versions []Version
	for side := range b.Sides {
		if b.Sides[side].isAuthority {
			versions = append(versions, b.Sides[side].Versions...)
		}
	}
	return slices.ContainsFunc(versions, func(discarded Version) bool {
		return discarded.Outcome == Unconfirmed && !discarded.WasInFlight && !slices.ContainsFunc(versions, func(v Version) bool {
			isUnacknowledged := v.Position == discarded.Position && (v.Outcome == Incomplete || v.Outcome == Skipped)
			return isUnacknowledged || v.Position >= discarded.Position && v.Sum == kept
		})
	})
}
