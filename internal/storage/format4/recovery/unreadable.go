package recovery

import (
	"slices"

	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

// This file protects the acknowledged writes that only an unreadable copy may hold.

// mayLackUnreadableWrite reports that the copy of side, which has rank, is older than a write that either log lists and the unreadable copy may hold.
func (b *Block) mayLackUnreadableWrite(side Side, rank uint64) bool {
	return slices.ContainsFunc(bothSides[:], func(recorder Side) bool {
		_, isFound := b.findUnreadableWrite(side, rank, recorder)
		return isFound
	})
}

// findUnreadableWrite returns the latest such write in the log of recorder, unless the other log shows that it was never acknowledged.
func (b *Block) findUnreadableWrite(side Side, rank uint64, recorder Side) (write Version, isFound bool) {
	own, other := b.getSides(side)
	// A node that has lost its metadata may still have the write in its image, and that copy would be the source.
	mayHoldWrite := other.isUnrefuted() || other.Sets.Has(blockset.Restored) && !own.HasServedAlone
	if !other.IsUnreadable || !mayHoldWrite || !own.mayHaveLostWrite() || !other.mayHaveLostWrite() || !b.Sides[recorder].IsAuthority() {
		return Version{}, false
	}
	for _, v := range slices.Backward(b.Sides[recorder].Versions) {
		if v.Outcome == Uncertain && uint64(v.Position) >= rank && !b.Sides[recorder.GetOpposite()].hasUnacknowledgedWrite(v.Position) && !own.hasLostNoWriteFrom(v.Position) {
			return v, true
		}
	}
	return Version{}, false
}

// hasLostNoWriteFrom reports that every write which the node may have lost precedes position. Its marked regions then stem from an earlier outage.
func (e *Evidence) hasLostNoWriteFrom(position writelog.Position) bool {
	hasFailedSync := e.hasVersion(func(v Version) bool { return v.Outcome == Uncertain && v.Position >= e.FirstEraStart })
	return e.isUnrefuted() && e.FirstEraStart != 0 && e.FirstEraStart <= position && !hasFailedSync
}

// markLackingSides sets MayLackWrite and NeedsFallback of a decision without a verdict, and returns the checksum that replaces sum in the tables of those sides.
func (b *Block) markLackingSides(decision *Decision, sum checksum.Sum) checksum.Sum {
	required, _ := b.findRequired()
	for _, side := range bothSides {
		own, claim, rank := &b.Sides[side], b.findClaim(side), b.rankContent(side, required)
		if !own.isUnrefuted() {
			decision.NeedsFallback[side] = sum == checksum.Unknown && b.awaitsUnconfirmedCopy(side)
			if !decision.NeedsFallback[side] && b.awaitsUncertainWrite(side, sum) {
				decision.NeedsFallback[side], decision.HasAwaitedFallback = true, true
			}
			continue
		}
		// A rejection erases the records of side, so a write that the other log lists comes first.
		if write, isFound := b.findUnreadableWrite(side, rank, side.GetOpposite()); isFound && rank > 0 {
			decision.MayLackWrite[side], decision.NeedsFallback[side], sum = true, !b.mayLackWrite(side, rank), write.Sum
		} else if write, isFound := b.findUnreadableWrite(side, rank, side); isFound && rank > 0 {
			// A fallback would replace any other content of an unrefuted copy, although that may be one of the erased writes.
			erasesOtherWrite := b.Sides[side.GetOpposite()].isUnrefuted() && own.hasVersion(func(v Version) bool {
				return v.Outcome == Uncertain && uint64(v.Position) >= rank && v.Sum != write.Sum
			})
			decision.MayLackWrite[side], decision.HasMissedWrite[side], sum = true, true, write.Sum
			decision.NeedsFallback[side] = !b.mayLackWrite(side, rank) && !erasesOtherWrite
		} else if write, isFound := b.findUnreadableWrite(side, uint64(required.Position)+1, side.GetOpposite()); isFound && b.mayStandAsTorn(side, required) {
			decision.MayLackWrite[side], decision.HasMissedWrite[side], sum = true, true, write.Sum
			decision.NeedsFallback[side], decision.HasTornFallback = true, true
		} else if claim.Sum != required.Sum && claim.Position <= required.Position {
			decision.MayLackWrite[side] = claim.Sum != checksum.Unknown || own.mayHaveLostWrite()
		} else if claim.Position < required.Position && rank == 0 && !own.IsUnreadable && own.hasUncertainWrite() {
			// The required write has repeated the content in the table, and the copy holds a write between the two.
			decision.MayLackWrite[side] = !b.mayHoldTornWrite(side, required) && !b.mayHoldUnlistedWrite()
		}
	}
	return sum
}

// mayStandAsTorn reports that the copy of side is not good, and that its node would accept it as a torn write once it is alone.
func (b *Block) mayStandAsTorn(side Side, required Version) bool {
	return !b.Sides[side].hasReadError() && b.rankContent(side, required) == 0 && b.mayHoldTornWrite(side, required)
}

// hasMissedWrite reports that a missed or interrupted write explains why the copy of side lacks the content with sum, which the other side may hold.
func (b *Block) hasMissedWrite(side Side, sum checksum.Sum) bool {
	own, other := b.getSides(side)
	holder := *other
	holder.IsUnreadable, holder.Actual = false, sum
	return sum != checksum.Unknown && !own.hasReadError() && (own.isBlank() || own.isExplainedByWrite(&holder))
}
