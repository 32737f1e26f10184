package recovery

import (
	"slices"

	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/faultpoint"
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

// findCause returns why the copy opposite to source differs from it. The first explanation that fits applies.
func (b *Block) findCause(source Side) divergence.Cause {
	good, target := &b.Sides[source], &b.Sides[source.GetOpposite()]
	isRestored, isUnresolved := target.Sets.Has(blockset.Restored), target.Sets.Has(blockset.Unresolved)
	// isConsistent means that the target holds what its own node expects.
	isConsistent := target.knows(target.Actual) || target.Stored == checksum.Unknown
	isGoodDirty := good.Sets.Has(blockset.Dirty) && !good.Sets.Has(blockset.Outdated)
	// After both nodes lost writes, neither knows whether a flush covered the block, so a tear and damage look the same.
	isUnexplained := good.HasLostWrites && !target.IsDiverged && !target.knows(target.Actual) && !good.knows(target.Actual) &&
		!faultpoint.IsActive("silent-repair-after-outage")
	switch {
	case target.IsUnreadable:
		return divergence.ReadError
	case good.Sets.Has(blockset.Assumed) && target.IsDiverged:
		return divergence.ForcedPromotion
	case good.Sets.Has(blockset.Assumed), b.mayUndoWrite(source):
		return divergence.UncleanRestart

	// The records and sets of a replica that was rolled back describe an earlier state, so only the good copy's explain anything.
	case target.Sets.HasAll(blockset.Outdated|blockset.Restored) && !target.IsDiverged && !faultpoint.IsActive("rolled-back-records-explain"):
		// Without its checksum, a copy that has only missed a degraded write matches no known version either.
		hasMissedWrite := target.Stored == checksum.Unknown && !target.IsListed && len(good.Versions) == 0
		if isGoodDirty && (!isUnexplained || hasMissedWrite) {
			return noCause
		}
		return divergence.OldDisk

	// The target has a record of a write, which does not explain its content.
	case target.lacksDroppedWrite() && !b.mayHoldUnlistedWrite(source.GetOpposite()),
		b.lacksConfirmedWrite(source.GetOpposite()) && !faultpoint.IsActive("confirmed-write-explains-damage"):
		return divergence.ChecksumMismatch
	case isUnexplained && isRestored:
		return divergence.OldDisk
	case isUnexplained && isUnresolved && target.IsListed:
		return divergence.UncleanRestart

	// The target has not completed a write, or has missed one.
	case target.hasVersion(func(v Version) bool { return v.Outcome != Applied }),
		isConsistent && b.AwaitsMerge && (isGoodDirty || target.Sets.Has(blockset.Dirty)):
		return noCause

	// No write is known, so only the target's block sets can explain it.
	case isRestored && target.IsDiverged:
		return divergence.ForcedPromotion
	case isRestored:
		return divergence.OldDisk
	case isConsistent && b.AwaitsMerge, isUnresolved && isGoodDirty:
		return noCause
	case isUnresolved && good.HasLostWrites:
		return divergence.UncleanRestart
	case b.AwaitsMerge && faultpoint.IsActive("silent-merge-repair"):
		return noCause
	}
	return divergence.ChecksumMismatch
}

// mayUndoWrite reports that the copy of source may replace a sole node's last write, which is acknowledged before the entry of its sync is durable.
func (b *Block) mayUndoWrite(source Side) bool {
	good, target := &b.Sides[source], &b.Sides[source.GetOpposite()]
	isUndone := func(v Version) bool { return v.Outcome == Unconfirmed && v.Sum != good.Actual }
	return !b.isAuthority(source) && target.hasVersion(isUndone) && !target.knows(target.Actual) && !faultpoint.IsActive("silent-undo-of-unconfirmed-write")
}

// mayHoldUnlistedWrite reports that the opposite node names a write after all of side's records, which side may have lost with its tail.
func (b *Block) mayHoldUnlistedWrite(side Side) bool {
	own, other := &b.Sides[side], &b.Sides[side.GetOpposite()]
	isUnlisted := func(v Version) bool { return !own.hasVersion(func(w Version) bool { return w.Position >= v.Position }) }
	return own.Sets.Has(blockset.Unresolved) && other.hasVersion(isUnlisted)
}

// lacksConfirmedWrite reports that side has lost only the record of its sync, which the opposite
// node's checkpoint proves, and that no later write can explain a different content.
func (b *Block) lacksConfirmedWrite(side Side) bool {
	own, other := &b.Sides[side], &b.Sides[side.GetOpposite()]
	// The checkpoint of a later connection says nothing about the blocks that await a comparison.
	isUnproven := func(v Version) bool {
		return v.Outcome != Unconfirmed || v.Position > other.Checkpoint || v.Position < other.Checkpoint.GetEraStart()
	}
	return len(own.Versions) > 0 && !own.hasVersion(isUnproven) && !own.Sets.Has(blockset.Untrusted) && !other.Sets.Has(blockset.Dirty)
}

// mayDiscardFlushedWrite reports that an authority has a durable record of a completed write which is newer than the content with the checksum kept, and that
// no authority knows to be unacknowledged. A power loss has erased the result of its sync, so damage may have undone a flushed write.
func (b *Block) mayDiscardFlushedWrite(kept checksum.Sum) bool {
	var versions []Version
	for side := range b.Sides {
		if b.isAuthority(Side(side)) {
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
