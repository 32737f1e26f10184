package recovery

import (
	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/faultpoint"
)

// This file decides about a block of which no copy holds the required version.

// decideWithoutGoodCopy accepts a copy only if an interrupted write explains it, or no checksum is known.
func (b *Block) decideWithoutGoodCopy(required Version, rejectedSum checksum.Sum) (Decision, checksum.Sum) {
	local, peer, isRequired := &b.Sides[Local], &b.Sides[Peer], required.Sum != checksum.Unknown
	isInterrupted := [2]bool{b.isInterrupted(Local, required), b.isInterrupted(Peer, required)}
	isCandidate := isInterrupted
	if !isRequired && isInterrupted == [2]bool{} {
		// Without any checksum, a copy that may have been restored counts only if the other may too.
		for side := range b.Sides {
			e := &b.Sides[side]
			isCandidate[side] = b.isAuthority(Side(side)) && !e.IsUnreadable
			// The checksum of a dropped write has replaced that of the flushed version, which a restored image may lack.
			if isCandidate[side] && e.Sets.Has(blockset.Restored) && e.Stored != checksum.Unknown && !faultpoint.IsActive("restored-copy-replaces-dropped-write") {
				isCandidate[side], rejectedSum = false, e.Stored
			}
		}
		// A rejection needs a checksum that keeps the other node from serving its copy, even if it is that of a dropped write.
		if e := b.findSoleAuthority(); e != nil && e.IsUnreadable && e.isAuthority() && rejectedSum == checksum.Unknown && !local.holds(e.Stored) && !peer.holds(e.Stored) {
			rejectedSum = e.Stored
		}
		if restored := [2]bool{local.Sets.Has(blockset.Restored), peer.Sets.Has(blockset.Restored)}; isCandidate == [2]bool{true, true} && restored[Local] != restored[Peer] {
			isCandidate = [2]bool{restored[Peer], restored[Local]}
		}
	}
	source := Local
	if isCandidate[Peer] && (!isCandidate[Local] || b.chooseInterrupted(required) == Peer) {
		source = Peer
	}
	opposite := source.GetOpposite()
	hasChecksum := isRequired || len(b.Sides[opposite].Versions) > 0 && !faultpoint.IsActive("tear-beats-unreadable-dropped-write")
	switch mayBeGood := b.Sides[opposite].IsUnreadable && hasChecksum && b.isAuthority(opposite); {
	case !isCandidate[source] || mayBeGood && !b.IsLastAttempt:
		return b.rejectBoth(), rejectedSum
	case b.areEqual() && isRequired && (!b.isAuthority(opposite) || b.Sides[opposite].Sets.Has(blockset.Restored)) && !faultpoint.IsActive("excluded-copy-confirms-content"):
		return Decision{Cause: divergence.UncleanRestart}, local.Actual // An empty disk equals a zeroed block.
	case b.areEqual():
		return Decision{}, local.Actual
	case isInterrupted[source] && (isRequired || b.isAuthority(opposite) || len(b.Sides[source].Versions) > 0):
		decision := Decision{Action: Overwrite, Source: source, Cause: divergence.UncleanRestart, KeepsOverwritten: true}
		if b.IsAlone {
			decision.Action = Keep
		}
		return decision, b.Sides[source].Actual
	case b.IsAlone:
		return Decision{}, checksum.Unknown // One copy alone does not prove an unknown checksum.
	case isCandidate[opposite]:
		return Decision{Action: Refer, Cause: divergence.Undecided}, checksum.Unknown
	}
	return b.copyFrom(source), b.Sides[source].Actual
}

// isInterrupted reports that the copy may hold a torn write after required, or a write that no log lists.
func (b *Block) isInterrupted(side Side, required Version) bool {
	own, other := &b.Sides[side], &b.Sides[side.GetOpposite()]
	isRejected := (own.Sets | other.Sets).Has(blockset.Rejected) && !faultpoint.IsActive("accept-rejected-block")
	if !b.isAuthority(side) || own.IsUnreadable || isRejected || own.Sets.Has(blockset.Restored) || faultpoint.IsActive("reject-torn-block") {
		return false
	}
	isUnresolved := own.Sets.Has(blockset.Unresolved)
	hasLostRecords := other.HasLostRecords || other.HasLostWrites && faultpoint.IsActive("failed-sync-loses-records")
	// A known older version is no unlisted write, and the other node may have held the required one until it was damaged.
	mayBeUnlisted := hasLostRecords && (other.mayHaveLostWrite() || !b.holdsOlderVersion(side) || faultpoint.IsActive("older-version-counts-as-unlisted"))
	if isUnresolved && (!b.isAuthority(side.GetOpposite()) || mayBeUnlisted) || faultpoint.IsActive("accept-any-content") {
		return true // An unlisted write may have any content, including an earlier one.
	}
	isLaterAndTorn := func(v Version) bool { return v.mayBeTorn() && v.Position > required.Position }
	// A node that has lost its tail may have begun a write that the other has only recorded.
	mayBeBegun := func(v Version) bool { return (v.mayBeTorn() || v.Outcome == Skipped) && v.Position > required.Position }
	return !own.lacksVersion(required) && !b.holdsOlderVersion(side) && (own.hasVersion(isLaterAndTorn) || isUnresolved && other.hasVersion(mayBeBegun))
}

// holdsOlderVersion reports that a copy which is not good has the content of a known version.
func (b *Block) holdsOlderVersion(side Side) bool {
	own, opposite := &b.Sides[side], side.GetOpposite()
	return own.knows(own.Actual) || b.isAuthority(opposite) && b.Sides[opposite].knows(own.Actual)
}

// chooseInterrupted returns the copy that is less likely to have been rolled back.
func (b *Block) chooseInterrupted(required Version) Side {
	if lacksLocal := b.Sides[Local].lacksVersion(required); lacksLocal != b.Sides[Peer].lacksVersion(required) && !faultpoint.IsActive("prefer-copy-without-required-version") {
		if lacksLocal {
			return Peer
		}
		return Local
	}
	isOlder := [2]bool{b.holdsOlderVersion(Local), b.holdsOlderVersion(Peer)}
	if isOlder[Local] && !isOlder[Peer] || isOlder[Local] == isOlder[Peer] && b.Sides[Peer].MismatchCount < b.Sides[Local].MismatchCount {
		return Peer
	}
	return Local
}

// rejectBoth decides about a block of which no readable copy is acceptable.
func (b *Block) rejectBoth() Decision {
	local, peer := &b.Sides[Local], &b.Sides[Peer]
	decision := Decision{Action: Reject, Cause: divergence.NoGoodCopy}
	// The report names the damaged node if the other never had to hold the version.
	if b.isAuthority(Local) != b.isAuthority(Peer) {
		if decision.NamesOpposite = true; b.isAuthority(Local) {
			decision.Source = Peer
		}
	}
	if (local.IsUnreadable || peer.IsUnreadable) && !faultpoint.IsActive("read-error-is-a-verdict") {
		decision = Decision{Action: Retry, Cause: divergence.ReadError, NamesOpposite: local.IsUnreadable != peer.IsUnreadable}
		if local.IsUnreadable {
			decision.Source = Peer
		}
		if b.IsLastAttempt {
			decision.Action = Reject
		}
	}
	return decision
}
