package recovery

import (
	"slices"

	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/faultpoint"
	"twindisk/internal/writelog"
)

// This file finds the version that must survive, and the copies that hold it or a later one.

// findClaim returns the newest version that side, as an authority, requires to survive.
func (b *Block) findClaim(side Side) (claim Version, isKnown bool) {
	own, other := b.getSides(side)
	if claim, isKnown = own.findNewestHeld(); !isKnown || !own.isAuthority || !other.isAuthority {
		return claim, isKnown && own.isAuthority
	}
	if other.Stored != own.Stored {
		claim.Position = b.findPosition(side, claim)
	}
	// Without this claim the other's applies, which must then cover every acknowledged write.
	isLowerBound := !other.mayHaveLostWrite() || faultpoint.IsActive("fall-back-to-lossy-claim")
	isUnacknowledged := func(v Version) bool {
		return v.Position == claim.Position && (v.Outcome == Incomplete || v.Outcome == Skipped)
	}
	return claim, !isLowerBound || !other.hasVersion(isUnacknowledged) || faultpoint.IsActive("require-unacknowledged-write")
}

// findPosition orders a claim of side that differs from the opposite table, since a table holds no position.
func (b *Block) findPosition(side Side, claim Version) writelog.Position {
	own, other := b.getSides(side)
	for _, version := range other.Versions {
		// The other node may still have the record that this one has forgotten.
		if version.Sum == claim.Sum && (version.Position <= own.Checkpoint || version.Position >= b.EraStart) {
			claim.Position = max(claim.Position, version.Position)
		}
	}
	return claim.Position
}

// findOwnRecord orders a claim of side by a record that has lost only the entry of its sync. The opposite node has forgotten no later write.
func (b *Block) findOwnRecord(side Side, claim Version) writelog.Position {
	own, other := b.getSides(side)
	for _, version := range own.Versions {
		if version.Sum == claim.Sum && version.Position > other.Checkpoint {
			claim.Position = max(claim.Position, version.Position)
		}
	}
	return claim.Position
}

// findRequired returns the newest version that must survive, whose checksum is Unknown if no
// authority claims one. hasConflict means that their claims differ and have no order.
func (b *Block) findRequired() (required Version, hasConflict bool) {
	older, hasOlder := b.findClaim(Local)
	newer, hasNewer := b.findClaim(Peer)
	if hasOlder && hasNewer && older.Position == newer.Position && older.Sum != newer.Sum && !faultpoint.IsActive("ignore-record-of-stored-checksum") {
		older.Position, newer.Position = b.findOwnRecord(Local, older), b.findOwnRecord(Peer, newer)
	}
	if !hasNewer || hasOlder && older.Position > newer.Position {
		older, hasOlder, newer, hasNewer = newer, hasNewer, older, hasOlder
	}
	local, peer := b.getSides(Local)
	// No flush has covered the newer version, and neither node had to keep it.
	isOptional := local.isAuthority && peer.isAuthority && local.mayHaveLostWrite() && peer.mayHaveLostWrite() &&
		newer.Position > max(local.Checkpoint, peer.Checkpoint) && !faultpoint.IsActive("require-unflushed-write")
	switch {
	case !hasNewer:
		return Version{Sum: checksum.Unknown}, false
	case !hasOlder && isOptional && !faultpoint.IsActive("require-only-unflushed-claim"):
		return Version{Sum: newer.Sum}, false // At position 0, every record counts as a later one.
	case !hasOlder:
		return newer, false
	case older.Position == newer.Position && older.Sum != newer.Sum:
		return newer, true
	case isOptional:
		return older, false
	}
	return newer, false
}

// rankCopies returns 0 for a copy that is not good. Of two good ones, the source ranks higher.
func (b *Block) rankCopies(required Version) (ranks [2]uint64) {
	for _, side := range bothSides {
		if rank := b.rankContent(side, required); rank > 0 && !b.mayLackAcknowledgedWrite(side, rank) {
			ranks[side] = rank
		}
	}
	// A node that has served alone may have returned its version, so an unacknowledged later one must not replace it.
	for _, side := range bothSides {
		own, other := b.getSides(side)
		hasServedAlone := !own.IsRecordInSync || faultpoint.IsActive("lost-write-beats-outdated-copy")
		if ranks[side] > 0 && hasServedAlone && own.isAuthority && !other.isAuthority && !faultpoint.IsActive("revive-unacknowledged-write") {
			ranks[side.GetOpposite()] = 0
		}
	}
	return ranks
}

// rankContent returns 0 unless the copy holds the required version or a later record. Otherwise it returns that position plus 1.
func (b *Block) rankContent(holder Side, required Version) (rank uint64) {
	if holder == Peer && b.IsAlone {
		return 0
	}
	e := &b.Sides[holder]
	if e.holds(required.Sum) {
		rank = uint64(required.Position) + 1
	}
	for side := range b.Sides {
		for _, version := range b.Sides[side].Versions {
			if b.Sides[side].isAuthority && version.Position > required.Position && e.holds(version.Sum) && !faultpoint.IsActive("ignore-later-records") {
				rank = max(rank, uint64(version.Position)+1)
			}
		}
	}
	return rank
}

// mayLackAcknowledgedWrite reports that the only authority may have flushed a write after the copy with rank.
// Only its own image can prove the opposite, and only if no restore has followed the write.
func (b *Block) mayLackAcknowledgedWrite(side Side, rank uint64) bool {
	authority := b.findSoleAuthority()
	if authority == nil {
		return false
	}
	index := slices.IndexFunc(authority.Versions, func(v Version) bool {
		return v.Outcome == Unconfirmed && uint64(v.Position) >= rank && (!v.WasInFlight || faultpoint.IsActive("write-in-flight-may-be-flushed"))
	})
	if authority != &b.Sides[side] {
		// The log of a promoted node that was rolled back is older than its image.
		return index >= 0 && !faultpoint.IsActive("excluded-copy-beats-unconfirmed-write") ||
			authority.Sets.HasAll(blockset.Assumed|blockset.Unresolved) && !faultpoint.IsActive("excluded-copy-beats-promoted-image")
	}
	return index >= 0 && authority.Sets.Has(blockset.Restored) && !faultpoint.IsActive("restored-copy-beats-unconfirmed-write") &&
		(authority.Versions[index].Position <= authority.RestoredAt || faultpoint.IsActive("restore-undoes-later-write"))
}
