package recovery

import (
	"slices"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
)

// This file decides about a block without a good copy. Content that matches no checksum stands in two cases only.

func (b *Block) decideWithoutGoodCopy(required Version) (Decision, checksum.Sum) {
	local, peer := b.getSides(Local)
	if (local.hasReadError() || peer.hasReadError()) && !faultpoint.IsActive("read-error-is-a-verdict") {
		return b.refuseBoth(required.Sum)
	}
	scores := [2]int{b.scoreCopy(Local, required), b.scoreCopy(Peer, required)}
	source := Local
	if scores[Peer] > scores[Local] {
		source = Peer
	}
	if min(scores[Local], scores[Peer]) > 0 && b.Sides[source].MismatchCount > b.Sides[source.GetOpposite()].MismatchCount {
		source = source.GetOpposite() // An image that was restored or exchanged in place lacks its newest writes.
	}
	if scores[source] > 0 {
		return b.accept(source), b.Sides[source].Actual
	}
	if required.Sum == checksum.Unknown && b.isCandidate(Local) && b.isCandidate(Peer) {
		return Decision{Action: Refer, Cause: divergence.Undecided}, checksum.Unknown
	}
	return b.refuseBoth(required.Sum)
}

// scoreCopy returns 3 if the copy of side may stand as a torn write, 2 if as an unlisted one, and 0 if it may not stand.
// It returns 1 if that copy also equals a superseded version: the image may be old, but a guest may have written that content again.
func (b *Block) scoreCopy(side Side, required Version) int {
	own, other := b.getSides(side)
	isTorn := b.mayHoldTornWrite(side, required)
	switch {
	case !own.isUnrefuted() || own.holds(own.Stored) || other.IsAuthority() && own.holds(other.Stored):
		return 0
	case !isTorn && !b.mayHoldUnlistedWrite() && !faultpoint.IsActive("accept-any-content"):
		return 0
	case b.holdsKnownVersion(side):
		return 1
	case isTorn:
		return 3
	}
	return 2
}

// isCandidate reports that nothing shows the copy of side to be damaged or old.
func (b *Block) isCandidate(side Side) bool {
	return b.Sides[side].isUnrefuted() && !b.holdsKnownVersion(side)
}

// mayHoldTornWrite reports that side had held required, and then began a write of other content that is not known to be durable.
func (b *Block) mayHoldTornWrite(side Side, required Version) bool {
	claim := b.findClaim(side)
	hasHeldRequired := claim.Sum == required.Sum || claim.Position > required.Position
	return hasHeldRequired && b.Sides[side].hasVersion(func(v Version) bool {
		return v.Outcome != Applied && v.Position > required.Position && v.Sum != required.Sum
	}) && !faultpoint.IsActive("reject-torn-block")
}

// mayHoldUnlistedWrite reports that the block was marked at an outage by an earlier format, whose logs could lose the record of an applied write.
func (b *Block) mayHoldUnlistedWrite() bool {
	return b.wasMarkedAtOutage() && (!b.Sides[Local].ListsAllWrites || !b.Sides[Peer].ListsAllWrites)
}

// wasMarkedAtOutage reports that both nodes have lost power while the block's region was marked, and have their own images and logs.
func (b *Block) wasMarkedAtOutage() bool {
	local, peer := b.getSides(Local)
	return local.isUnrefuted() && peer.isUnrefuted() && (local.Sets & peer.Sets).Has(blockset.Unresolved)
}

// failsChecksum reports that an authority's copy is readable and does not match its table, which no write of its own explains.
func (e *Evidence) failsChecksum() bool {
	return e.IsAuthority() && !e.hasReadError() && e.Stored != checksum.Unknown && e.Actual != e.Stored && !e.hasOpenWrite()
}

// hasDroppedWrite reports that the authority of side lacks a write that may have been acknowledged, after a sync that has failed or whose process died.
// In the second case, damage may have undone the write.
func (b *Block) hasDroppedWrite(side Side) bool {
	own, other := b.getSides(side)
	if !own.IsAuthority() || !own.hasErasedSum() || own.Sets.Has(blockset.Unresolved|blockset.LostSum) {
		return false
	}
	for _, v := range slices.Backward(own.Versions) {
		if own.holds(v.Sum) {
			return false
		}
		if v.Outcome == Uncertain && (!other.IsAuthority() || !other.hasUnacknowledgedWrite(v.Position)) {
			return true
		}
	}
	return false
}

// isRejectedForMissedWrite reports that the copy was undamaged at its rejection, and lacks only the write whose checksum its table has.
func (e *Evidence) isRejectedForMissedWrite() bool {
	last := e.getLastVersion()
	return e.Sets.Has(blockset.Rejected) && last.Outcome == Unacknowledged && last.Sum == e.Stored
}

func (b *Block) accept(source Side) Decision {
	if b.IsAlone || b.areEqual() {
		return Decision{Cause: divergence.Unverified}
	}
	return Decision{Action: Overwrite, Source: source, Cause: divergence.Unverified, KeepsOverwritten: true}
}

// refuseBoth decides about a block of which no readable copy may stand. Its checksum is Unknown if a refused copy would pass the required one.
func (b *Block) refuseBoth(required checksum.Sum) (Decision, checksum.Sum) {
	local, peer := b.getSides(Local)
	if local.holds(required) || !b.IsAlone && peer.holds(required) {
		required = checksum.Unknown
	}
	decision := Decision{Action: Reject, Cause: divergence.NoGoodCopy, IsDamaged: [2]bool{local.IsAuthority(), peer.IsAuthority()}}
	switch {
	case local.hasReadError() || peer.hasReadError():
		decision = Decision{Action: Retry, Cause: divergence.ReadError, IsDamaged: [2]bool{local.hasReadError(), peer.hasReadError()}}
		// A report of the unreadable copy alone would have an operator replace the disk that may hold the only good one.
		decision.HasMismatch = (local.failsChecksum() || peer.failsChecksum()) && !b.mayHoldUnlistedWrite()
	case b.IsAlone && local.isRejectedForMissedWrite():
		decision = Decision{Action: Retry, Cause: divergence.NoGoodCopy} // A verdict would erase the version that explains this copy.
	case b.IsAlone && local.Sets.Has(blockset.Unresolved|blockset.LostSum):
		decision.Action = Retry // With the other copy, this one may yet stand as an unlisted write, or match the peer's checksum.
	}
	return decision, required
}
