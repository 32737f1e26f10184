package recovery

import (
	"slices"

	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
)

// This file lets the checksums of formats 1 to 3 count as evidence. Each one that matches a copy is replaced by that copy's
// current checksum, so the other rules know only one function.

// Matches reports that sum, which a record has for the block, is a checksum of the content.
func (c *Copy) Matches(sum checksum.Sum) bool {
	return sum == c.Actual || c.MayHaveLegacySums && sum == c.LegacySum
}

// TranslateOwnLegacySum replaces the legacy checksum of the content. If the node knows the content's current checksum,
// a legacy one belongs to an earlier version, which may have the same. A rejected copy may be such a version too.
func (c *Copy) TranslateOwnLegacySum() {
	if !c.IsUnreadable && !c.Knows(c.Actual) && !c.Sets.Has(blockset.Rejected) {
		c.IsStoredLegacy = c.Stored == c.LegacySum
		c.replaceSum(c.LegacySum, c.Actual)
	}
}

func (c *Copy) replaceSum(legacy, current checksum.Sum) {
	if c.Stored == legacy {
		c.Stored = current
	}
	for index := range c.Versions {
		if c.Versions[index].Sum == legacy {
			c.Versions[index].Sum = current
		}
	}
}

func (b *Block) mayHaveLegacySums() bool {
	return !b.IsAlone && (b.Sides[Local].MayHaveLegacySums || b.Sides[Peer].MayHaveLegacySums)
}

// translatePeerLegacySums replaces each node's legacy checksum of the other's content. A block of zeros has one checksum in both functions.
func (b *Block) translatePeerLegacySums() {
	for _, side := range bothSides {
		if own, other := b.getSides(side); !other.IsUnreadable && !own.holds(other.LegacySum) && !own.mayOnlyHaveLaterSum(other) {
			own.replaceSum(other.LegacySum, other.Actual)
		}
	}
}

// mayOnlyHaveLaterSum reports that the node has no intact copy, and that the other's may be an earlier version with the same legacy checksum.
func (e *Evidence) mayOnlyHaveLaterSum(other *Evidence) bool {
	mayHaveMissedWrite := !other.IsListed && e.hasUnmirroredWrite() || other.Sets.Has(blockset.Outdated|blockset.Restored|blockset.Rejected)
	return e.IsAuthority() && (e.IsUnreadable || !e.Knows(e.Actual)) && mayHaveMissedWrite
}

// hasUnmirroredWrite tells a write from a sole node's rejection, which makes the block dirty too.
func (e *Evidence) hasUnmirroredWrite() bool {
	return e.Sets.Has(blockset.Dirty) && (!e.Sets.Has(blockset.Rejected) || e.HasRejectedWrite)
}

// keepUnmirroredWrite postpones a sole node's rejection of a block with a legacy checksum, since that would hide the write.
func (b *Block) keepUnmirroredWrite(decision Decision) Decision {
	if local := &b.Sides[Local]; decision.Action == Reject && b.IsAlone && local.MayHaveLegacySums && local.hasUnmirroredWrite() {
		decision.Action = Retry
	}
	return decision
}

// reviseForReturnedImage lets a rejected copy stand that has come to match its legacy checksum, as after the return of an image that was
// not mounted. That is no proof, so it is reported. A rejection stores no legacy checksum that a refused copy already matches.
func (b *Block) reviseForReturnedImage(decision Decision, sum checksum.Sum) (Decision, checksum.Sum) {
	if decision.Action != Reject || !b.mayHaveLegacySums() {
		return decision, sum
	}
	for _, side := range bothSides {
		own := &b.Sides[side]
		isRejectedCopy := own.IsAuthority() && own.Sets.Has(blockset.Rejected) && !own.isRejectedForMissedWrite()
		if isRejectedCopy && own.MayHaveLegacySums && own.Stored == own.LegacySum && own.Stored == sum && !b.hasLegacyCollision() {
			return b.accept(side), own.Actual
		}
	}
	if slices.ContainsFunc(b.Sides[:], func(e Evidence) bool { return e.LegacySum == sum }) {
		sum = checksum.Unknown
	}
	return decision, sum
}

// HasOnlyLegacyProof reports that side is unreadable, and has the legacy checksum sum of a block that the other has rejected and not written since.
// Its table already fails any other content, and a rejection would keep the intact copy from matching.
func (b *Block) HasOnlyLegacyProof(side Side, sum checksum.Sum) bool {
	own, other := b.getSides(side)
	isUnchanged := !own.Sets.Has(blockset.Outdated|blockset.Restored) && !own.hasOpenWrite() && !own.mayHaveLostWrite()
	isOnlyRejected := other.Sets.Has(blockset.Rejected) && !other.hasUnmirroredWrite()
	return own.IsUnreadable && own.MayHaveLegacySums && own.Stored == sum && sum != checksum.Unknown && isUnchanged && isOnlyRejected
}

// unifyUnmatchedTables gives both nodes one stored checksum if no copy matches either, and reports that. Each node converts
// its table by itself, so the two may be checksums of one version, which no content is left to show.
func (b *Block) unifyUnmatchedTables() bool {
	local, peer := b.getSides(Local)
	for _, sum := range []checksum.Sum{local.Stored, peer.Stored} {
		if local.holds(sum) || peer.holds(sum) || sum == checksum.Unknown {
			return false
		}
	}
	if local.MayHaveLegacySums {
		local.replaceSum(local.Stored, peer.Stored)
	} else {
		peer.replaceSum(peer.Stored, local.Stored)
	}
	return true
}

// hasLegacyCollision reports that the copies differ, and that no legacy checksum tells them apart.
func (b *Block) hasLegacyCollision() bool {
	local, peer := b.getSides(Local)
	return !local.IsUnreadable && !peer.IsUnreadable && !b.areEqual() && local.LegacySum == peer.LegacySum
}

// reviseForLegacyCollision keeps the bytes that decision overwrites. If it has no source although a crash explains the
// difference, the copy of the node that is less affected stands.
func (b *Block) reviseForLegacyCollision(decision Decision, sum checksum.Sum) (Decision, checksum.Sum) {
	if decision.Action == Overwrite {
		decision.KeepsOverwritten = true
	}
	if decision.Action != Refer || !slices.ContainsFunc(b.Sides[:], b.mayExplainCollision) {
		return decision, sum
	}
	source := Local
	if b.Sides[Peer].rankCollidingCopy() > b.Sides[Local].rankCollidingCopy() {
		source = Peer
	}
	if !b.Sides[source].isUnrefuted() {
		return decision, sum
	}
	decision = Decision{Action: Overwrite, Source: source, KeepsOverwritten: true}
	if b.Sides[source].mayHaveLostWrite() {
		decision.Cause = divergence.Unverified
	}
	return decision, b.Sides[source].Actual
}

// mayExplainCollision reports that a write which the node has lost or not finished may have produced one of the two copies.
// A marked region implies such a write only if the log may be incomplete, and a write of other content explains neither copy.
func (b *Block) mayExplainCollision(e Evidence) bool {
	local, peer := b.getSides(Local)
	mayLackRecord := e.Sets.Has(blockset.Defects) || e.Sets.Has(blockset.Unresolved) && !e.ListsAllWrites
	return mayLackRecord || (e.hasOpenWrite() || e.hasUncertainWrite()) && e.hasVersion(func(v Version) bool {
		return v.Outcome != Applied && (v.Sum == checksum.Unknown || v.Sum == local.LegacySum || local.holds(v.Sum) || peer.holds(v.Sum))
	})
}

// rankCollidingCopy is higher for a node whose copy is more likely to be the last acknowledged version.
func (e *Evidence) rankCollidingCopy() int {
	switch {
	case !e.isUnrefuted():
		return 0
	case e.mayHaveLostWrite():
		return 1
	case e.hasOpenWrite():
		return 2
	}
	return 3
}
