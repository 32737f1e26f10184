package recovery

import (
	"slices"

	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/faultpoint"
)

// This file decides about a block of which no copy holds the required version.

// decideWithoutGoodCopy accepts a copy only if an interrupted write explains it, or no checksum is known.
func (b *Block) decideWithoutGoodCopy(required Version) (Decision, checksum.Sum) {
	isCandidate := [2]bool{b.isInterrupted(Local, required), b.isInterrupted(Peer, required)}
	isInterrupted := isCandidate != [2]bool{}
	if !isInterrupted && required.Sum == checksum.Unknown {
		isCandidate = [2]bool{b.isPresumedGood(Local), b.isPresumedGood(Peer)}
	}
	source := Local
	if isCandidate[Peer] && (!isCandidate[Local] || b.chooseInterrupted(required) == Peer) {
		source = Peer
	}
	own, other := b.getSides(source)
	switch {
	case !isCandidate[source] || b.mustAwaitRead(source.GetOpposite(), 0, required):
		return b.rejectBoth(), b.chooseRejectedSum(required)
	case b.areEqual():
		// An empty disk equals a zeroed block, so only an intact authority confirms the content.
		if isConfirmed := other.isAuthority && !other.Sets.Has(blockset.Restored); !isConfirmed && required.Sum != checksum.Unknown && !faultpoint.IsActive("excluded-copy-confirms-content") {
			return Decision{Cause: divergence.UncleanRestart}, own.Actual
		}
		return Decision{}, own.Actual
	case isInterrupted && b.IsAlone:
		return Decision{Cause: divergence.UncleanRestart}, own.Actual
	case isInterrupted:
		return Decision{Action: Overwrite, Source: source, Cause: divergence.UncleanRestart, KeepsOverwritten: true}, own.Actual
	case b.IsAlone:
		return Decision{}, checksum.Unknown // One copy alone does not prove an unknown checksum.
	case isCandidate[source.GetOpposite()]:
		return Decision{Action: Refer, Cause: divergence.Undecided}, checksum.Unknown
	}
	return b.copyFrom(source), own.Actual
}

// isInterrupted reports that the copy may hold a write that no log lists, or a torn write after required.
func (b *Block) isInterrupted(side Side, required Version) bool {
	own, other := b.getSides(side)
	isRejected := own.Sets.Has(blockset.Rejected) || other.Sets.Has(blockset.Rejected) && (other.isAuthority || faultpoint.IsActive("trust-excluded-rejection"))
	if !own.isAuthority || own.IsUnreadable || own.Sets.Has(blockset.Restored) || isRejected && !faultpoint.IsActive("accept-rejected-block") || faultpoint.IsActive("reject-torn-block") {
		return false
	}
	return b.mayHoldUnlistedWrite(side, required) || b.mayHoldTornWrite(side, required) || faultpoint.IsActive("accept-any-content")
}

// mayHoldUnlistedWrite requires that side has lost its tail, and that no other log is complete. Such a write may have any content.
func (b *Block) mayHoldUnlistedWrite(side Side, required Version) bool {
	own, other := b.getSides(side)
	switch {
	case !own.Sets.Has(blockset.Unresolved):
		return false
	case !other.isAuthority:
		return required.Sum != checksum.Unknown || len(own.Versions) > 0 // Otherwise nothing suggests a write.
	}
	hasLostRecords := other.HasLostRecords || other.HasLostWrites && faultpoint.IsActive("failed-sync-loses-records")
	// The other node may have held the required version until it was damaged, and an older one must not replace that.
	return hasLostRecords && (other.mayHaveLostWrite() || !b.holdsOlderVersion(side) || faultpoint.IsActive("older-version-counts-as-unlisted"))
}

// mayHoldTornWrite requires a record of a write after required, which side may have begun over that version.
func (b *Block) mayHoldTornWrite(side Side, required Version) bool {
	own, other := b.getSides(side)
	isTorn := func(v Version) bool { return v.mayBeTorn() && v.Position > required.Position }
	mayBeBegun := func(v Version) bool { return isTorn(v) || v.Outcome == Skipped && v.Position > required.Position }
	// A skipped write may have begun on a node that has lost its tail, or as a repair.
	hasRepair := own.hasVersion(func(v Version) bool { return v.Outcome == RepairInterrupted || v.Outcome == RepairLost }) && !faultpoint.IsActive("reject-torn-copy-of-skipped-write")
	hasRecord := own.hasVersion(isTorn) || own.Sets.Has(blockset.Unresolved) && other.hasVersion(mayBeBegun) || hasRepair && own.hasVersion(mayBeBegun)
	return hasRecord && !own.lacksVersion(required) && !b.holdsOlderVersion(side)
}

// holdsOlderVersion reports that a copy which is not good has the content of a known version.
func (b *Block) holdsOlderVersion(side Side) bool {
	own, other := b.getSides(side)
	return own.knows(own.Actual) || other.isAuthority && other.knows(own.Actual)
}

// isPresumedGood applies if no version is required. A restored image then counts only if nothing better is known.
func (b *Block) isPresumedGood(side Side) bool {
	own, other := b.getSides(side)
	if held, isKnown := own.findNewestHeld(); isKnown && !own.holds(held.Sum) && !faultpoint.IsActive("presume-damaged-copy-good") {
		return false // Its last write need not survive, but does not explain this content.
	}
	// Stored may be the checksum of a dropped write, which has replaced that of a flushed version.
	hasBetter := own.Stored != checksum.Unknown && !faultpoint.IsActive("restored-copy-replaces-dropped-write") ||
		other.isAuthority && !other.IsUnreadable && !other.Sets.Has(blockset.Restored)
	return own.isAuthority && !own.IsUnreadable && (!own.Sets.Has(blockset.Restored) || !hasBetter)
}

// chooseInterrupted returns the copy that is less likely to have been rolled back.
func (b *Block) chooseInterrupted(required Version) Side {
	local, peer := b.getSides(Local)
	prefersPeer := peer.MismatchCount < local.MismatchCount
	if isOlder := b.holdsOlderVersion(Local); isOlder != b.holdsOlderVersion(Peer) {
		prefersPeer = isOlder
	}
	if lacksRequired := local.lacksVersion(required); lacksRequired != peer.lacksVersion(required) && !faultpoint.IsActive("prefer-copy-without-required-version") {
		prefersPeer = lacksRequired
	}
	if prefersPeer {
		return Peer
	}
	return Local
}

// chooseRejectedSum returns a checksum that no readable copy matches, so that reads fail on both nodes. If possible it is
// that of the version which an unreadable copy should hold. It is Unknown if no authority has any checksum.
func (b *Block) chooseRejectedSum(required Version) checksum.Sum {
	local, peer := b.getSides(Local)
	sums := []checksum.Sum{required.Sum}
	for _, e := range []*Evidence{local, peer} {
		if !e.isAuthority {
			continue
		}
		for _, version := range e.Versions {
			if version.Outcome == Unconfirmed && b.rankContent(Local, required)+b.rankContent(Peer, required) > 0 {
				sums = slices.Insert(sums, 0, version.Sum) // A copy was refused because it lacks this write.
			}
		}
		sums = append(sums, e.Stored)
	}
	isHeld := func(sum checksum.Sum) bool {
		return (local.holds(sum) || !b.IsAlone && peer.holds(sum)) && !faultpoint.IsActive("rejected-copy-matches-checksum")
	}
	sums = slices.DeleteFunc(sums, func(sum checksum.Sum) bool { return sum == checksum.Unknown })
	if len(sums) == 0 {
		return checksum.Unknown
	}
	if index := slices.IndexFunc(sums, func(sum checksum.Sum) bool { return !isHeld(sum) }); index >= 0 {
		return sums[index]
	}
	sum := sums[0]
	for isHeld(sum) || sum == checksum.Unknown || sum == checksum.Zero {
		sum++
	}
	return sum
}

// rejectBoth decides about a block of which no readable copy is acceptable.
func (b *Block) rejectBoth() Decision {
	local, peer := b.getSides(Local)
	// The report names the node that had to hold the version, or cannot read it, unless that is true of both.
	decision, isNamed := Decision{Action: Reject, Cause: divergence.NoGoodCopy}, [2]bool{local.isAuthority, peer.isAuthority}
	if (local.IsUnreadable || peer.IsUnreadable) && !faultpoint.IsActive("read-error-is-a-verdict") {
		if decision.Cause, isNamed = divergence.ReadError, [2]bool{local.IsUnreadable, peer.IsUnreadable}; !b.IsLastAttempt {
			decision.Action = Retry
		}
	}
	if decision.NamesOpposite = isNamed[Local] != isNamed[Peer]; isNamed[Local] && decision.NamesOpposite {
		decision.Source = Peer
	}
	return decision
}
