package recovery

import (
	"slices"

	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
)

// This file handles a good copy that was rejected because the unreadable one might hold a later, unflushed write.
// Its table has the checksum of that write, so its reads fail. Its own checksum, the fallback, is a version at FallbackPosition.
// A torn copy has no checksum that may stand without a report, so its fallback repeats the one in its table.
// A node that is being readmitted has no good copy. Its fallback is the checksum of the Uncertain write with which the unreadable node's log ends.

// FallbackPosition precedes every write.
const FallbackPosition = 0

// extractFallback removes the fallback from the versions. It returns Unknown if there is none, or if a write may have replaced it.
func (e *Evidence) extractFallback() checksum.Sum {
	if !e.Sets.Has(blockset.Rejected) || len(e.Versions) == 0 || e.Versions[0].Position != FallbackPosition {
		return checksum.Unknown
	}
	fallback := e.Versions[0].Sum
	e.Versions = e.Versions[1:]
	if !e.isIntact() || e.hasVersion(func(v Version) bool { return v.Outcome != Unacknowledged }) {
		return checksum.Unknown
	}
	return fallback
}

// undoRejections restores the evidence from before a rejection, if the other node's log ends with the awaited write and its copy lacks that.
// No guest has read or written the block since, so that log counts even if its node was excluded meanwhile. fallbacks is indexed by Side.
func (b *Block) undoRejections(fallbacks *[2]checksum.Sum) {
	for _, side := range bothSides {
		own, other := b.getSides(side)
		if b.IsAlone || fallbacks[side] == checksum.Unknown || !other.listsMissingWrite(own.Stored) {
			continue
		}
		isTorn := fallbacks[side] == own.Stored && !own.IsUnreadable
		if !isTorn && (!own.holds(fallbacks[side]) || !other.Knows(own.Actual)) {
			continue
		}
		other.IsListed, own.HasServedAlone = true, false
		if !other.IsUnreadable {
			own.Stored, own.Versions, own.Sets = other.Stored, slices.Clone(other.Versions), own.Sets&^blockset.Rejected
			fallbacks[side] = checksum.Unknown
		}
	}
}

// restoreAuthority lets a log count that still ends with the write in the other node's fallback, even if its node was excluded meanwhile.
// The fallback shows that no guest has written the block since. fallbacks is indexed by Side.
func (b *Block) restoreAuthority(fallbacks [2]checksum.Sum) {
	for _, side := range bothSides {
		own, other := b.getSides(side)
		isOfOtherCopy := fallbacks[side] != checksum.Unknown && fallbacks[side] != own.Stored && !own.holds(fallbacks[side])
		if !b.IsAlone && isOfOtherCopy && other.endsWithUncertainWrite(fallbacks[side]) {
			other.IsListed, own.HasServedAlone = true, false
		}
	}
}

// awaitsUncertainWrite reports that side is being readmitted, and that the other's unreadable copy may hold an Uncertain write with a checksum other than sum.
func (b *Block) awaitsUncertainWrite(side Side, sum checksum.Sum) bool {
	own, other := b.getSides(side)
	newestSum := other.GetNewestSum()
	return !own.IsAuthority() && other.IsUnreadable && other.IsAuthority() && newestSum != sum && newestSum != checksum.Unknown && other.endsWithUncertainWrite(newestSum)
}

// endsWithUncertainWrite reports that the node has its own table and log, which lists an Uncertain write, and that its newest write has sum.
func (e *Evidence) endsWithUncertainWrite(sum checksum.Sum) bool {
	hasOwnLog := !e.IsDiverged && !e.Sets.Has(blockset.Defects|blockset.Rejected) && e.Stored != checksum.Unknown
	return hasOwnLog && e.hasUncertainWrite() && e.GetNewestSum() == sum
}

// listsMissingWrite adds to endsWithUncertainWrite that the node's copy is not known to hold that write.
func (e *Evidence) listsMissingWrite(sum checksum.Sum) bool {
	return e.endsWithUncertainWrite(sum) && !e.holds(sum)
}

// reviseForFallbacks lets a copy that matches its fallback stand, once the other copy is known to lack the write with sum too. fallbacks is indexed by Side.
func (b *Block) reviseForFallbacks(decision Decision, sum checksum.Sum, fallbacks [2]checksum.Sum) (Decision, checksum.Sum) {
	for _, side := range bothSides {
		own, other := b.getSides(side)
		switch {
		case decision.Action != Reject || fallbacks[side] == checksum.Unknown || own.Stored != sum:
		case b.IsAlone:
			decision.Action = Retry // A verdict would erase the fallback.
		case !own.holds(fallbacks[side]):
		case sum == checksum.Unknown:
			// This fallback proves no content. It shows that side has not written the block since the other was its source.
			if other.HasUnconfirmedSum && !other.HasLostWrites && !other.Sets.Has(blockset.Outdated|blockset.Restored|blockset.Rejected) {
				return Decision{Action: Overwrite, Source: side.GetOpposite(), Cause: divergence.Unverified, KeepsOverwritten: true}, other.Actual
			}
		case other.isBlank() && other.holds(checksum.Zero) && !b.areEqual():
			return Decision{Action: Overwrite, Source: side}, own.Actual
		case b.areEqual() && (other.Sets.Has(blockset.Rejected) || b.findClaim(side.GetOpposite()).Sum != sum):
			return Decision{}, own.Actual
		}
	}
	return decision, sum
}

// awaitsUnconfirmedCopy reports that side is being readmitted, and that the other's unreadable copy, which has no confirmed checksum, will replace its own.
func (b *Block) awaitsUnconfirmedCopy(side Side) bool {
	own, other := b.getSides(side)
	return !own.IsAuthority() && !own.IsUnreadable && other.IsUnreadable && other.HasUnconfirmedSum && other.hasKeptWrites()
}
