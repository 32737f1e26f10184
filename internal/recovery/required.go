package recovery

import (
	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/faultpoint"
)

// This file finds the version that must survive, and the copies that hold it or a later one.

// findClaim returns the newest version that side, as an authority, requires to survive.
func (b *Block) findClaim(side Side) (claim Version, isKnown bool) {
	own, other := &b.Sides[side], &b.Sides[side.GetOpposite()]
	if claim, isKnown = own.findNewestHeld(); !isKnown || !b.isAuthority(side) || !b.isAuthority(side.GetOpposite()) {
		return claim, isKnown && b.isAuthority(side)
	}
	for _, version := range other.Versions {
		// The other node may still have the record that this one has forgotten.
		mayBeForgotten := version.Position <= own.Checkpoint || version.Position >= b.EraStart
		if version.Sum == claim.Sum && mayBeForgotten && version.Position > claim.Position && other.Stored != own.Stored {
			claim.Position = version.Position
		}
	}
	// Without this claim the other's applies, which must then cover every acknowledged write.
	isLowerBound := !other.mayHaveLostWrite() || faultpoint.IsActive("fall-back-to-lossy-claim")
	isUnacknowledged := func(v Version) bool {
		return v.Position == claim.Position && (v.Outcome == Incomplete || v.Outcome == Skipped)
	}
	return claim, !isLowerBound || !other.hasVersion(isUnacknowledged) || faultpoint.IsActive("require-unacknowledged-write")
}

// findRequired returns the newest version that must survive, whose checksum is Unknown if no
// authority claims one. hasConflict means that their claims differ and have no order.
func (b *Block) findRequired() (required Version, hasConflict bool) {
	older, hasOlder := b.findClaim(Local)
	newer, hasNewer := b.findClaim(Peer)
	if !hasNewer || hasOlder && older.Position > newer.Position {
		older, hasOlder, newer, hasNewer = newer, hasNewer, older, hasOlder
	}
	local, peer := &b.Sides[Local], &b.Sides[Peer]
	// No flush has covered the newer version, and neither node had to keep it.
	isOptional := b.isAuthority(Local) && b.isAuthority(Peer) && local.mayHaveLostWrite() && peer.mayHaveLostWrite() &&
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

// rankContent returns 0 unless the copy holds the required version or a later one. A later one ranks higher.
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
			if b.isAuthority(Side(side)) && version.Position > required.Position && e.holds(version.Sum) && !faultpoint.IsActive("ignore-later-records") {
				rank = max(rank, uint64(version.Position)+1)
			}
		}
	}
	return rank
}

// mayOverwriteLaterWrite reports that source, whose copy has rank, may have lost an acknowledged write
// that the opposite copy still holds, although it is unreadable for now.
func (b *Block) mayOverwriteLaterWrite(source Side, rank uint64) bool {
	opposite := source.GetOpposite()
	isLater := func(v Version) bool {
		return (v.Outcome == Unconfirmed || v.Outcome == Dropped) && uint64(v.Position) >= rank
	}
	return b.Sides[opposite].IsUnreadable && !b.IsLastAttempt && b.isAuthority(opposite) && b.Sides[opposite].hasVersion(isLater) &&
		b.Sides[source].mayHaveLostWrite() && !faultpoint.IsActive("older-copy-beats-unreadable-write")
}

// findSoleAuthority returns nil if both sides are authorities.
func (b *Block) findSoleAuthority() *Evidence {
	switch {
	case !b.isAuthority(Peer):
		return &b.Sides[Local]
	case !b.isAuthority(Local):
		return &b.Sides[Peer]
	}
	return nil
}

// mayLackFlushedWrite reports that a copy with rank may be older than a flushed write. An authority holds every such write,
// unless its image was restored. Another copy proves nothing if the only authority does not know which of its writes were flushed.
func (b *Block) mayLackFlushedWrite(side Side, rank uint64) bool {
	authority := b.findSoleAuthority()
	switch {
	case authority == nil:
		return false
	case authority == &b.Sides[side]:
		return authority.Sets.Has(blockset.Restored) && authority.hasUnconfirmedFrom(rank) && !faultpoint.IsActive("restored-copy-beats-unconfirmed-write")
	case authority.hasOverwrittenUnconfirmedFrom(rank) && !faultpoint.IsActive("excluded-copy-beats-overwritten-write"):
		return true
	case authority.IsUnreadable && authority.hasUnconfirmedFrom(rank) && !faultpoint.IsActive("excluded-copy-beats-unreadable-write"):
		return true // Nothing suggests that the write was interrupted.
	case faultpoint.IsActive("excluded-copy-beats-unconfirmed-write"):
		return false
	}
	return authority.Sets.HasAll(blockset.Assumed|blockset.Unresolved) ||
		authority.Sets.Has(blockset.Unresolved|blockset.Restored) && authority.hasUnconfirmedFrom(rank)
}
