package recovery

import (
	"twindisk/internal/base/faultpoint"
	"twindisk/internal/mirror/divergence"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

// Side is one of the two copies, as the primary sees them.
type Side uint8

// The values of Side.
const (
	Local Side = iota
	Peer
)

var bothSides = [2]Side{Local, Peer}

// GetOpposite returns the other side.
func (s Side) GetOpposite() Side { return 1 - s }

// Action is what is done about one block.
type Action uint8

// The values of Action.
const (
	// Keep leaves the content, which is equal on both nodes or the only copy.
	Keep Action = iota
	// Overwrite gives the other side the content of Source.
	Overwrite
	// Reject leaves both copies, neither of which is good. Both tables get the required checksum, so reads fail on both nodes.
	Reject
	// Refer leaves both copies and tables to the operator.
	Refer
	// Retry leaves both copies without a verdict, because one that is unreadable or away may be good.
	Retry
)

// Decision is the result of Decide.
type Decision struct {
	Action Action
	Source Side
	// Cause is empty unless the block is reported.
	Cause divergence.Cause
	// IsDamaged is indexed by Side. The report names a node if it marks exactly one.
	IsDamaged [2]bool
	// HasMismatch adds a report of ChecksumMismatch for the side that IsDamaged does not mark.
	HasMismatch bool
	// KeepsOverwritten means that the overwritten bytes may be the only ones of their version.
	KeepsOverwritten bool
	// MayLackWrite is indexed by Side, and set only for Retry. It marks an authority that, alone, might serve a version before an acknowledged write.
	MayLackWrite [2]bool
	// HasMissedWrite is set likewise. It marks a copy that the returned version could overwrite without a report.
	HasMissedWrite [2]bool
	// NeedsFallback is set likewise. It marks a copy that is good unless the unreadable one holds a later, unflushed write,
	// or that awaits an unreadable one with an unconfirmed checksum.
	NeedsFallback [2]bool
	// HasTornFallback means that the copy with NeedsFallback is not good, but may be torn. Its fallback is the returned checksum.
	HasTornFallback bool
	// HasAwaitedFallback means that the node with NeedsFallback is being readmitted. Its fallback is GetNewestSum of the unreadable copy.
	HasAwaitedFallback bool
}

// Block is the input of Decide.
type Block struct {
	// Sides is indexed by Side.
	Sides [2]Evidence
	// IsAlone means that the peer is not connected, so its side is empty.
	IsAlone bool
	// EraStart precedes the positions of the current connection, whose applied writes are not listed as versions.
	EraStart writelog.Position
	// IsLastAttempt means that the resync does not wait any longer for an unreadable copy.
	IsLastAttempt bool
	// IsAboveGuestSize means that the block is in the range of an unfinished growth, which guests do not see.
	IsAboveGuestSize bool
}

// Decide returns what to do about the block, and the checksum of the content that stands. If none does, it is the required checksum, or Unknown.
// It changes b.
func Decide(b *Block) (Decision, checksum.Sum) {
	if b.awaitsInitialization() {
		return Decision{}, checksum.Unknown
	}
	fallbacks := [2]checksum.Sum{b.Sides[Local].extractFallback(), b.Sides[Peer].extractFallback()}
	if b.mayHaveLegacySums() {
		b.translatePeerLegacySums()
	}
	b.restoreAuthority(fallbacks)
	b.undoRejections(&fallbacks)
	decision, sum, isUnshared := b.decideUnsharedWrite(fallbacks)
	if isUnshared && decision.Action == Retry {
		return decision, sum // The rejection is stored, and the unreadable copy lacks no write.
	} else if !isUnshared {
		decision, sum = b.decideByChecksums()
	}
	if b.mayHaveLegacySums() && b.hasLegacyCollision() {
		decision, sum = b.reviseForLegacyCollision(decision, sum)
	}
	decision, sum = b.reviseForReturnedImage(decision, sum)
	decision, sum = b.reviseForUnconfirmedSums(decision, sum)
	decision, sum = b.reviseForFallbacks(decision, sum, fallbacks)
	if decision.Action == Retry && !b.IsAlone {
		sum = b.markLackingSides(&decision, sum)
		for _, side := range bothSides {
			decision.HasMissedWrite[side] = decision.HasMissedWrite[side] || b.hasMissedWrite(side, sum)
		}
	}
	return b.keepUnmirroredWrite(decision), sum
}

func (b *Block) decideByChecksums() (Decision, checksum.Sum) {
	b.applyCheckpoints()
	required, hasConflict := b.findRequired()
	if hasConflict && b.mayHaveLegacySums() && b.unifyUnmatchedTables() {
		required, hasConflict = b.findRequired()
	}
	if hasConflict {
		return b.decideConflict(required)
	}
	ranks := [2]uint64{b.rankCopy(Local, required), b.rankCopy(Peer, required)}
	for _, side := range bothSides {
		if !b.Sides[side].IsDiverged {
			continue
		}
		if ranks[side.GetOpposite()] == 0 && ranks[side] > uint64(required.Position)+1 {
			return b.refuseBoth(checksum.Unknown) // It holds a write that the other copy lacks, which must not pass as torn.
		}
		ranks[side] = 0
	}
	source := Local
	if ranks[Peer] > ranks[Local] && !faultpoint.IsActive("primary-is-always-source") {
		source = Peer
	}
	switch {
	case ranks[source] == 0:
		return b.decideWithoutGoodCopy(required)
	case b.areEqual() && b.hasLostEverySum():
		if b.hasUnreadableAuthoritySum() {
			return b.refuseBoth(checksum.Unknown) // A later read of that table may confirm or refute the copies.
		}
		return b.accept(source), b.Sides[source].Actual
	case b.areEqual() && (b.hasDroppedWrite(Local) || b.hasDroppedWrite(Peer)):
		return b.accept(source), b.Sides[source].Actual
	case b.IsAlone || b.areEqual():
		return Decision{}, b.Sides[source].Actual
	case ranks[Local] == ranks[Peer]:
		return Decision{Action: Refer, Cause: divergence.Undecided}, checksum.Unknown // The checksums collide.
	}
	return b.overwriteFrom(source, required)
}

// decideConflict handles tables that disagree although no record explains it.
func (b *Block) decideConflict(required Version) (Decision, checksum.Sum) {
	local, peer := b.getSides(Local)
	matchesTable := func(e *Evidence) bool { return e.holds(local.Stored) || e.holds(peer.Stored) }
	switch {
	case matchesTable(local) && b.areEqual():
		return Decision{}, local.Actual
	case matchesTable(local) || matchesTable(peer):
		return Decision{Action: Refer, Cause: divergence.Undecided}, checksum.Unknown
	}
	return b.refuseBoth(required.Sum)
}

func (b *Block) getSides(side Side) (own, other *Evidence) {
	return &b.Sides[side], &b.Sides[side.GetOpposite()]
}

func (b *Block) areEqual() bool {
	local, peer := b.getSides(Local)
	return !b.IsAlone && !local.IsUnreadable && !peer.IsUnreadable && local.Digest == peer.Digest
}

// hasLostEverySum reports that a table has lost the block's checksum, and that no authority knows that of the local copy.
func (b *Block) hasLostEverySum() bool {
	local, peer := b.getSides(Local)
	isConfirmed := local.IsAuthority() && local.Knows(local.Actual) || peer.IsAuthority() && peer.Knows(local.Actual)
	return (local.Sets | peer.Sets).Has(blockset.LostSum) && !isConfirmed
}

func (b *Block) hasUnreadableAuthoritySum() bool {
	local, peer := b.getSides(Local)
	return local.IsAuthority() && local.HasUnreadableSum || peer.IsAuthority() && peer.HasUnreadableSum
}

// holdsKnownVersion reports that the copy of side matches a checksum of its own node, or of an authority.
func (b *Block) holdsKnownVersion(side Side) bool {
	own, other := b.getSides(side)
	return own.Knows(own.Actual) || other.IsAuthority() && other.Knows(own.Actual)
}
