package recovery

import (
	"twindisk/internal/checksum"
	"twindisk/internal/divergence"
	"twindisk/internal/faultpoint"
	"twindisk/internal/writelog"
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
	// Keep leaves the content, which is good on Source and on a connected other side.
	Keep Action = iota
	// Overwrite gives the other side the content of Source.
	Overwrite
	// Reject leaves both copies, neither of which is good. Both tables get the required checksum, so reads fail on both nodes.
	Reject
	// Refer leaves both copies and tables to the operator.
	Refer
	// Retry means that an unreadable copy may be good.
	Retry
)

// Decision is the result of Decide. It is reported if it has a cause.
type Decision struct {
	Action Action
	Source Side
	Cause  divergence.Cause
	// NamesOpposite means that the report names the side opposite to Source as the damaged one.
	NamesOpposite bool
	// KeepsOverwritten means that the overwritten bytes may be the only ones of their version.
	KeepsOverwritten bool
}

// Block is the input of Decide.
type Block struct {
	// Sides is indexed by Side.
	Sides [2]Evidence
	// IsAlone means that the peer is not connected, so its side is empty.
	IsAlone bool
	// AwaitsMerge means that either node has a reason to expect a difference.
	AwaitsMerge bool
	// EraStart precedes the positions of the current connection, whose applied writes are not listed as versions.
	EraStart writelog.Position
	// Origin, if set, is the side whose image is being adopted. No guest has used the volume yet.
	Origin *Side
	// IsLastAttempt gives up waiting for an unreadable copy.
	IsLastAttempt bool
}

// Decide returns what to do about the block, and the checksum that both tables must then have, which may be Unknown.
func Decide(b Block) (Decision, checksum.Sum) {
	b.findAuthorities()
	decision, sum := b.chooseContent()
	isSilent := decision.Cause == noCause && (decision.Action == Keep || decision.Action == Overwrite)
	kept := b.Sides[decision.Source].Actual
	// Equal copies that match no record hold a later write, which reached both nodes and neither durable log.
	isUnlistedWrite := b.areEqual() && !b.Sides[Local].knows(kept) && !b.Sides[Peer].knows(kept) && !faultpoint.IsActive("report-equal-unlisted-write")
	if isSilent && !isUnlistedWrite && b.mayDiscardFlushedWrite(kept) && !faultpoint.IsActive("silent-discard-of-durable-record") {
		decision.Cause, decision.NamesOpposite, decision.KeepsOverwritten = divergence.UncleanRestart, false, decision.Action == Overwrite
	}
	return decision, sum
}

func (b *Block) chooseContent() (Decision, checksum.Sum) {
	required, hasConflict := b.findRequired()
	if hasConflict {
		return b.decideConflict()
	}
	ranks := b.rankCopies(required)
	source := Local
	if ranks[Peer] > ranks[Local] && !faultpoint.IsActive("primary-is-always-source") {
		source = Peer
	}
	switch {
	case ranks[source] == 0:
		return b.decideWithoutGoodCopy(required)
	case b.mustAwaitRead(source.GetOpposite(), ranks[source], required):
		return b.rejectBoth(), checksum.Unknown
	case ranks[Local] == ranks[Peer] && !b.areEqual():
		return Decision{Action: Refer, Cause: divergence.Undecided}, checksum.Unknown // The checksums collide.
	}
	return b.copyFrom(source), b.Sides[source].Actual
}

// mustAwaitRead reports that side is unreadable for now, and may hold a better copy than the opposite one, which has rank.
func (b *Block) mustAwaitRead(side Side, rank uint64, required Version) bool {
	own, other := b.getSides(side)
	switch {
	case !own.IsUnreadable || b.IsLastAttempt:
		return false
	case rank == 0:
		// Any checksum could prove it good.
		return (required.Sum != checksum.Unknown || len(own.Versions) > 0) && !faultpoint.IsActive("tear-beats-unreadable-copy")
	}
	isLater := func(v Version) bool { return v.mayBeAcknowledged() && uint64(v.Position) >= rank }
	return own.isAuthority && own.hasVersion(isLater) && other.mayHaveLostWrite() && !faultpoint.IsActive("older-copy-beats-unreadable-write")
}

func (b *Block) getSides(side Side) (own, other *Evidence) {
	return &b.Sides[side], &b.Sides[side.GetOpposite()]
}

func (b *Block) areEqual() bool {
	local, peer := b.getSides(Local)
	return !b.IsAlone && !local.IsUnreadable && !peer.IsUnreadable && local.Digest == peer.Digest
}

// decideConflict handles tables that disagree although no record explains it.
func (b *Block) decideConflict() (Decision, checksum.Sum) {
	local, peer := b.getSides(Local)
	isKnown := func(e *Evidence) bool { return e.holds(local.Stored) || e.holds(peer.Stored) }
	switch {
	case isKnown(local) && b.areEqual():
		return Decision{}, local.Actual
	case isKnown(local) || isKnown(peer):
		return Decision{Action: Refer, Cause: divergence.Undecided}, checksum.Unknown
	}
	return Decision{Action: Reject, Cause: divergence.NoGoodCopy}, checksum.Unknown
}
