package recovery

import (
	"cmp"

	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
)

// This file uses the checksums that a crash of format 1 has left in its marked regions. No log says whether a write has
// followed one, so it cannot be required. But a copy that matches it is undamaged, and any other may be damaged.

func (e *Evidence) matchesUnconfirmedSum() bool {
	return e.HasUnconfirmedSum && !e.IsUnreadable && e.Matches(e.UnconfirmedSum)
}

// hasUnexplainedChange reports that the copy of side is either damaged or the result of a write that no node has a checksum of.
func (b *Block) hasUnexplainedChange(side Side) bool {
	own, other := b.getSides(side)
	isKnown := own.Knows(own.Actual) || !b.IsAlone && other.Knows(own.Actual)
	return own.HasUnconfirmedSum && !own.IsUnreadable && !own.matchesUnconfirmedSum() && !isKnown
}

// mayOverwriteOrSpreadDamage reports an unexplained change of either copy, unless a known write on source replaces it anyway.
func (b *Block) mayOverwriteOrSpreadDamage(source Side) bool {
	// The conversion makes a whole marked region dirty, so only a content that differs from the other's last known one shows a write.
	own, other := b.getSides(source)
	hasKnownWrite := own.Sets.Has(blockset.Dirty) && !own.HasUnconfirmedSum && own.LegacySum != other.UnconfirmedSum
	return b.hasUnexplainedChange(source) || b.hasUnexplainedChange(source.GetOpposite()) && !hasKnownWrite
}

// hasKeptWrites reports that the node's image holds every acknowledged write, apart from damage.
func (e *Evidence) hasKeptWrites() bool { return e.isUnrefuted() && !e.HasLostWrites }

// reviseForUnconfirmedSums changes a decision that has taken the unconfirmed checksums for unknown.
func (b *Block) reviseForUnconfirmedSums(decision Decision, sum checksum.Sum) (Decision, checksum.Sum) {
	switch {
	case decision.Action == Keep && b.IsAlone && b.hasUnexplainedChange(Local):
		decision.Cause = divergence.Unverified
	case decision.Action == Retry && !b.IsAlone:
		for _, side := range bothSides {
			if repair, isPossible := b.repairUnreadableFrom(side); isPossible {
				return repair, b.Sides[side].Actual
			}
		}
	case decision.Action == Reject && !b.IsAlone:
		for _, side := range bothSides {
			// The other copy was rejected when the resync ended, because this one was unreadable then.
			if source, target := b.getSides(side); source.HasUnconfirmedSum && source.hasKeptWrites() && target.Sets.Has(blockset.Rejected) {
				return Decision{Action: Overwrite, Source: side, Cause: divergence.Unverified, KeepsOverwritten: true}, source.Actual
			}
		}
	case decision.Action == Overwrite && b.mayOverwriteOrSpreadDamage(decision.Source):
		source, target := b.getSides(decision.Source)
		if target.hasKeptWrites() && target.matchesUnconfirmedSum() {
			decision, source, target = Decision{Action: Overwrite, Source: decision.Source.GetOpposite()}, target, source
		}
		decision.Cause, decision.KeepsOverwritten = cmp.Or(decision.Cause, divergence.Unverified), !target.IsUnreadable
		return decision, source.Actual
	}
	return decision, sum
}

// repairUnreadableFrom decides whether the copy of side replaces an unreadable one that has an unconfirmed checksum.
func (b *Block) repairUnreadableFrom(side Side) (decision Decision, isPossible bool) {
	source, target := b.getSides(side)
	if !target.IsUnreadable || !target.HasUnconfirmedSum || source.hasReadError() {
		return Decision{}, false
	}
	decision = Decision{Action: Overwrite, Source: side, Cause: divergence.Unverified}
	decision.IsDamaged[side.GetOpposite()] = true
	if source.hasKeptWrites() && source.matchesUnconfirmedSum() {
		decision.Cause = divergence.ReadError
		return decision, true
	}
	// The unreadable copy may be a later write, which only a node that has kept its writes has too.
	holdsLastKnownVersion := source.LegacySum == target.UnconfirmedSum && source.Actual != checksum.Zero
	return decision, b.IsLastAttempt && source.hasKeptWrites() && (holdsLastKnownVersion || source.Stored == checksum.Unknown)
}
