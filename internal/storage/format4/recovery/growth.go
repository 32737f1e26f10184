package recovery

import "twindisk/internal/storage/checksum"

// This file handles the content that a growth has found in the added range. It was never a version of the volume.

// awaitsInitialization reports that the copies need no comparison, because the primary has yet to zero the block on both nodes.
// A peer that has a checksum for it, or that may hold a write which a forced promotion discards, needs one.
func (b *Block) awaitsInitialization() bool {
	local, peer := b.getSides(Local)
	mayHoldDiscardedWrite := peer.IsDiverged && !peer.holds(checksum.Zero)
	return b.IsAboveGuestSize && local.IsAuthority() && local.IsUninitialized && b.findClaim(Peer).Sum == checksum.Unknown && !mayHoldDiscardedWrite
}

// holdsNoVersion reports that the copy of side cannot be the only one of a guest's write, and that no checksum describes it.
// A listed node has initialized each block that guests see, so there an uninitialized one may have lost its record.
func (b *Block) holdsNoVersion(side Side) bool {
	own := &b.Sides[side]
	return own.IsUninitialized && (b.IsAboveGuestSize || !own.IsListed) && !own.IsDiverged
}
