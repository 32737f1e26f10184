package recovery

import (
	"math"
	"slices"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
)

// This file finds the version that must survive, and the copies that hold it or a later one.

// applyCheckpoints gives each node the results of syncs that it has lost, and that the other's checkpoint proves.
func (b *Block) applyCheckpoints() {
	for _, side := range bothSides {
		own, other := b.getSides(side)
		stored := own.Stored
		for index := range own.Versions {
			switch v := &own.Versions[index]; {
			case v.Outcome == Applied:
				own.Stored = stored
			case v.Outcome == Uncertain && other.hasCheckpointed(v.Position):
				v.Outcome, own.Stored = Applied, v.Sum
			}
		}
	}
}

// findClaim returns the newest version that side, as an authority, is certain to have held. Its position is 0 if
// no node has its record any more, and its checksum is Unknown if there is none.
func (b *Block) findClaim(side Side) Version {
	own, other := b.getSides(side)
	if !own.IsAuthority() {
		return Version{Sum: checksum.Unknown}
	}
	claim := Version{Sum: own.Stored}
	for _, version := range slices.Backward(own.Versions) {
		if version.Outcome == Applied && (version.Sum == own.Stored || own.Stored == checksum.Unknown) {
			claim = version
			break
		}
	}
	if !other.IsAuthority() || other.Stored == own.Stored {
		return claim
	}
	// A table holds no position, but the other node may still have the record that this one has forgotten.
	for _, version := range other.Versions {
		if version.Sum == claim.Sum && (version.Position <= own.Checkpoint || version.Position >= b.EraStart) {
			claim.Position = max(claim.Position, version.Position)
		}
	}
	return claim
}

// findRequired returns the newest version that a guest may rely on, whose checksum is Unknown if no
// authority claims one. hasConflict means that their claims differ and have no order.
func (b *Block) findRequired() (required Version, hasConflict bool) {
	claims := [2]Version{b.findClaim(Local), b.findClaim(Peer)}
	if areUnordered(claims[Local], claims[Peer]) {
		claims = [2]Version{b.dateByUncertainWrite(Local, claims[Local]), b.dateByUncertainWrite(Peer, claims[Peer])}
	}
	newer := Local
	if claims[Local].Sum == checksum.Unknown || claims[Peer].Sum != checksum.Unknown && claims[Peer].Position > claims[Local].Position {
		newer = Peer
	}
	newest, older := claims[newer], claims[newer.GetOpposite()]
	if b.isOptional(newer, newest) {
		return older, false
	}
	return newest, areUnordered(newest, older)
}

// areUnordered reports that two known claims differ, and have the same position.
func areUnordered(first, second Version) bool {
	return first.Sum != checksum.Unknown && second.Sum != checksum.Unknown && first.Sum != second.Sum && first.Position == second.Position
}

// dateByUncertainWrite gives claim the position of the latest Uncertain write with its checksum. A damaged log may lack the sync of a write that the table has.
// The table of a rejected copy has the checksum of a write in the other log.
func (b *Block) dateByUncertainWrite(side Side, claim Version) Version {
	own, other := b.getSides(side)
	versions := own.Versions
	if own.Sets.Has(blockset.Rejected) && !other.Sets.Has(blockset.Rejected) {
		versions = other.Versions
	}
	for _, version := range versions {
		if version.Outcome == Uncertain && version.Sum == claim.Sum {
			claim.Position = max(claim.Position, version.Position)
		}
	}
	return claim
}

// isOptional reports that no guest may rely on the claim of side, so that the other authority's claim applies.
func (b *Block) isOptional(side Side, claim Version) bool {
	own, other := b.getSides(side)
	switch {
	case !other.IsAuthority():
		return false
	case other.hasUnacknowledgedWrite(claim.Position) && !other.lacksUncertainWrite():
		return true
	case !other.mayHaveLostWrite(), other.Sets.Has(blockset.Restored) && !other.HasLostWrites: // A replaced image leaves the log complete.
		return false
	}
	// Neither node had to keep a write that no flush has covered. But side has synced it, and has lost it only if its copy shows that.
	isFlushed := claim.Position == 0 || own.hasCheckpointed(claim.Position) || other.hasCheckpointed(claim.Position)
	return !isFlushed && !own.IsUnreadable && own.mayHaveLostWrite()
}

// rankCopy returns 0 for a copy that is not good. Of two good ones, the source ranks higher: the rank is 1 more than the position of the content.
func (b *Block) rankCopy(side Side, required Version) uint64 {
	own, rank := &b.Sides[side], b.rankContent(side, required)
	if b.mayLackWrite(side, rank) || b.mayLackUnreadableWrite(side, rank) {
		return 0
	}
	// A guest may have read this copy, so an unacknowledged later write must not replace it.
	if rank > 0 && own.HasServedAlone && own.IsAuthority() && !faultpoint.IsActive("revive-unacknowledged-write") {
		return math.MaxUint64
	}
	return rank
}

// rankContent returns 1 more than the position of the latest version, from required on, that the copy of side matches, and otherwise 0.
func (b *Block) rankContent(side Side, required Version) (rank uint64) {
	own := &b.Sides[side]
	if side == Peer && b.IsAlone || own.IsUnreadable {
		return 0
	}
	if own.Actual == required.Sum || required.Sum == checksum.Unknown && b.needsNoChecksum(side) {
		rank = uint64(required.Position) + 1
	}
	for _, recorder := range bothSides {
		for _, version := range b.Sides[recorder].Versions {
			if b.Sides[recorder].IsAuthority() && version.Position > required.Position && version.Sum == own.Actual {
				rank = max(rank, uint64(version.Position)+1)
			}
		}
	}
	return rank
}

// mayLackWrite reports that the copy of side, which has rank, may be older than a write that a guest relies on.
// Only an authority's own copy can show that an Uncertain write was lost, and only if its image was not rolled back.
func (b *Block) mayLackWrite(side Side, rank uint64) bool {
	own, other := b.getSides(side)
	if own.isBlank() && own.holds(checksum.Zero) && other.Sets.Has(blockset.Unresolved) && other.HasLostWrites {
		return true // The zeros of an empty disk do not refute a write whose record is lost.
	}
	if !own.IsAuthority() || own.Sets.Has(blockset.Rejected) {
		return other.IsAuthority() && other.hasVersion(func(v Version) bool { return v.Outcome == Uncertain && uint64(v.Position) >= rank })
	}
	return own.mayHaveLostWrite() && uint64(b.findClaim(side).Position) >= rank
}

// needsNoChecksum reports that the copy of side is good where no checksum is known: it equals the
// other, or it is that of the only listed node that has kept its writes.
func (b *Block) needsNoChecksum(side Side) bool {
	own, other := b.getSides(side)
	// Equality does not confirm what an interrupted write has left: a failed sync has erased the checksum that both copies may fail.
	if b.areEqual() && !own.hasOpenWrite() && !other.hasOpenWrite() {
		// Nor does it confirm a write that the other node has missed, since both copies may hold the version before it.
		mayBeReverted := own.Sets.HasAll(blockset.LostSum|blockset.Dirty) && !other.isUnrefuted()
		return own.isUnrefuted() && !mayBeReverted
	}
	isOnlyIntact := own.isUnrefuted() && (!other.isIntact() || other.HasLostWrites && !own.HasLostWrites)
	return isOnlyIntact && !own.hasOpenWrite() && !own.Sets.Has(blockset.LostSum)
}
