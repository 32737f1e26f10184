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
	// IsLastAttempt gives up waiting for an unreadable copy.
	IsLastAttempt bool
}

// Decide returns what to do about the block, and the checksum that both tables must then have, which may be Unknown.
func Decide(b *Block) (Decision, checksum.Sum) {
	decision, sum := b.chooseContent()
	isSilent := decision.Cause == noCause && (decision.Action == Keep || decision.Action == Overwrite)
	if isSilent && b.mayDiscardFlushedWrite(b.Sides[decision.Source].Actual) && !faultpoint.IsActive("silent-discard-of-durable-record") {
		decision.Cause, decision.NamesOpposite, decision.KeepsOverwritten = divergence.UncleanRestart, false, decision.Action == Overwrite
	}
	return decision, sum
}

func (b *Block) chooseContent() (Decision, checksum.Sum) {
	required, hasConflict := b.findRequired()
	if hasConflict {
		return b.decideConflict()
	}
	var ranks [2]uint64
	rejectedSum := required.Sum
	for side := range b.Sides {
		if ranks[side] = b.rankContent(Side(side), required); ranks[side] > 0 && b.mayLackFlushedWrite(Side(side), ranks[side]) {
			// That copy must not match the checksum of a rejected block.
			ranks[side], rejectedSum = 0, b.findSoleAuthority().findUnconfirmedSum()
		}
	}
	source := Local
	if ranks[Peer] > ranks[Local] && !faultpoint.IsActive("primary-is-always-source") {
		source = Peer
	}
	// A node that has served alone may have returned its version, so an unacknowledged later one must not replace it.
	for side := range b.Sides {
		hasServedAlone := !b.Sides[side].IsRecordInSync || faultpoint.IsActive("lost-write-beats-outdated-copy")
		if opposite := Side(side).GetOpposite(); ranks[side] > 0 && hasServedAlone && b.isAuthority(Side(side)) && !b.isAuthority(opposite) && !faultpoint.IsActive("revive-unacknowledged-write") {
			source, ranks[opposite] = Side(side), 0
		}
	}
	switch {
	case ranks[source] == 0:
		return b.decideWithoutGoodCopy(required, rejectedSum)
	case b.mayOverwriteLaterWrite(source, ranks[source]):
		return b.rejectBoth(), checksum.Unknown
	case ranks[Local] == ranks[Peer] && !b.areEqual():
		return Decision{Action: Refer, Cause: divergence.Undecided}, checksum.Unknown // The checksums collide.
	}
	return b.copyFrom(source), b.Sides[source].Actual
}

func (b *Block) areEqual() bool {
	local, peer := &b.Sides[Local], &b.Sides[Peer]
	return !b.IsAlone && !local.IsUnreadable && !peer.IsUnreadable && local.Digest == peer.Digest
}

func (b *Block) isAuthority(side Side) bool {
	return (side == Local || !b.IsAlone) && b.Sides[side].isAuthority()
}

// decideConflict handles tables that disagree although no record explains it.
func (b *Block) decideConflict() (Decision, checksum.Sum) {
	local, peer := &b.Sides[Local], &b.Sides[Peer]
	isKnown := func(e *Evidence) bool { return e.holds(local.Stored) || e.holds(peer.Stored) }
	switch {
	case isKnown(local) && b.areEqual():
		return Decision{}, local.Actual
	case isKnown(local) || isKnown(peer):
		return Decision{Action: Refer, Cause: divergence.Undecided}, checksum.Unknown
	}
	return Decision{Action: Reject, Cause: divergence.NoGoodCopy}, checksum.Unknown
}
