package recovery

import (
	"twindisk/internal/blockset"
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
	required, claimCount := b.findRequired()
	if claimCount < 0 {
		return b.decideConflict()
	}
	var ranks [2]uint64
	rejectedSum := required.Sum
	for side := range b.Sides {
		if ranks[side] = b.rankContent(&b.Sides[side], required, claimCount > 0); ranks[side] > 0 && b.mayLackFlushedWrite(Side(side), ranks[side]) {
			// That copy must not match the checksum of a rejected block.
			ranks[side], rejectedSum = 0, b.findSoleAuthority().findUnconfirmedSum()
		}
	}
	source := Local
	if ranks[Peer] > ranks[Local] && !faultpoint.IsActive("primary-is-always-source") {
		source = Peer
	}
	// A sole authority may have served its version, so an unacknowledged later one must not replace it.
	for side := range b.Sides {
		if opposite := Side(side).GetOpposite(); ranks[side] > 0 && b.isAuthority(Side(side)) && !b.isAuthority(opposite) && !faultpoint.IsActive("revive-unacknowledged-write") {
			source, ranks[opposite] = Side(side), 0
		}
	}
	switch {
	case ranks[source] == 0:
		return b.decideWithoutGoodCopy(required, claimCount > 0, rejectedSum)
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
	isUnacknowledged := func(v Version) bool { return v.Position == claim.Position && v.Outcome == Incomplete }
	return claim, !isLowerBound || !other.hasVersion(isUnacknowledged) || faultpoint.IsActive("require-unacknowledged-write")
}

// findRequired returns the newest version that must survive, and the number of
// authorities that claim one. That is negative if their claims differ and have no order.
func (b *Block) findRequired() (required Version, claimCount int) {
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
		return Version{Sum: checksum.Unknown}, 0
	case !hasOlder && isOptional && !faultpoint.IsActive("require-only-unflushed-claim"):
		return Version{Sum: newer.Sum}, 1 // At position 0, every record counts as a later one.
	case !hasOlder:
		return newer, 1
	case older.Position == newer.Position && older.Sum != newer.Sum:
		return newer, -1
	case isOptional:
		return older, 2
	}
	return newer, 2
}

// rankContent returns 0 unless the copy holds the required version or a later one. A later one ranks higher.
func (b *Block) rankContent(e *Evidence, required Version, isRequired bool) (rank uint64) {
	if e == &b.Sides[Peer] && b.IsAlone {
		return 0
	}
	if isRequired && e.holds(required.Sum) {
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
	other := b.findSoleAuthority()
	if other == &b.Sides[side] {
		return other.Sets.Has(blockset.Restored) && !faultpoint.IsActive("restored-copy-beats-unconfirmed-write") && other.hasUnconfirmedFrom(rank)
	}
	if other != nil && other.hasOverwrittenUnconfirmedFrom(rank) && !faultpoint.IsActive("excluded-copy-beats-overwritten-write") {
		return true
	}
	if other == nil || !other.Sets.Has(blockset.Unresolved|blockset.Restored) || faultpoint.IsActive("excluded-copy-beats-unconfirmed-write") {
		return false
	}
	return other.Sets.Has(blockset.Assumed) && other.Sets.Has(blockset.Unresolved) || other.hasUnconfirmedFrom(rank)
}

// copyFrom decides that source is good, and names what explains a different opposite copy.
func (b *Block) copyFrom(source Side) Decision {
	if b.IsAlone || b.areEqual() {
		return Decision{}
	}
	good, target := &b.Sides[source], &b.Sides[source.GetOpposite()]
	decision := Decision{Action: Overwrite, Source: source, NamesOpposite: true}
	isConsistent := target.knows(target.Actual) || target.Stored == checksum.Unknown
	isGoodDirty := good.Sets.Has(blockset.Dirty) && !good.Sets.Has(blockset.Outdated)
	hasMissedWrite := b.AwaitsMerge && (isGoodDirty || target.Sets.Has(blockset.Dirty))
	// The records and sets of a replica that was rolled back describe an earlier state, so only the good copy's explain anything.
	isRolledBack := target.Sets.Has(blockset.Outdated) && target.Sets.Has(blockset.Restored) && !faultpoint.IsActive("rolled-back-records-explain")
	// A sole node's last write is acknowledged before the entry of its sync is durable.
	mayUndoWrite := !b.isAuthority(source) && target.hasVersion(func(v Version) bool { return v.Outcome == Unconfirmed && v.Sum != good.Actual }) &&
		!target.knows(target.Actual) && !faultpoint.IsActive("silent-undo-of-unconfirmed-write")
	// After both nodes lost writes, neither knows whether a flush covered the block, so a tear and damage look the same.
	isUnexplained := good.HasLostWrites && !target.IsDiverged && !target.knows(target.Actual) && !good.knows(target.Actual)
	switch {
	case target.IsUnreadable:
		decision.Cause = divergence.ReadError
	case good.Sets.Has(blockset.Assumed) && target.IsDiverged:
		decision.Cause, decision.NamesOpposite, decision.KeepsOverwritten = divergence.ForcedPromotion, false, true
	case good.Sets.Has(blockset.Assumed), mayUndoWrite:
		decision.Cause, decision.NamesOpposite, decision.KeepsOverwritten = divergence.UncleanRestart, false, true
	case isRolledBack && !target.IsDiverged:
		if !isGoodDirty || isUnexplained {
			decision.Cause = divergence.OldDisk
		}
	case target.lacksDroppedWrite(), b.lacksConfirmedWrite(source.GetOpposite()):
		decision.Cause = divergence.ChecksumMismatch
	case isUnexplained && target.Sets.Has(blockset.Restored):
		decision.Cause = divergence.OldDisk
	case isUnexplained && target.Sets.Has(blockset.Unresolved) && target.IsListed:
		decision.Cause, decision.NamesOpposite, decision.KeepsOverwritten = divergence.UncleanRestart, false, true
	case target.hasVersion(func(v Version) bool { return v.Outcome != Applied }), isConsistent && hasMissedWrite:
	case target.Sets.Has(blockset.Restored) && target.IsDiverged:
		decision.Cause, decision.NamesOpposite = divergence.ForcedPromotion, false
	case target.Sets.Has(blockset.Restored):
		decision.Cause = divergence.OldDisk
	case isConsistent && b.AwaitsMerge, target.Sets.Has(blockset.Unresolved) && isGoodDirty:
	case target.Sets.Has(blockset.Unresolved) && good.HasLostWrites:
		decision.Cause, decision.NamesOpposite, decision.KeepsOverwritten = divergence.UncleanRestart, false, true
	case !b.AwaitsMerge || !faultpoint.IsActive("silent-merge-repair"):
		decision.Cause = divergence.ChecksumMismatch
	}
	return decision
}

// lacksConfirmedWrite reports that side has lost only the record of its sync, which the opposite
// node's checkpoint proves, and that no later write can explain a different content.
func (b *Block) lacksConfirmedWrite(side Side) bool {
	own, other := &b.Sides[side], &b.Sides[side.GetOpposite()]
	// The checkpoint of a later connection says nothing about the blocks that await a comparison.
	isUnproven := func(v Version) bool {
		return v.Outcome != Unconfirmed || v.Position > other.Checkpoint || v.Position < other.Checkpoint.GetEraStart()
	}
	return len(own.Versions) > 0 && !own.hasVersion(isUnproven) && !own.Sets.Has(blockset.Untrusted) && !other.Sets.Has(blockset.Dirty)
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

// holdsOlderVersion reports that a copy which is not good has the content of a known version.
func (b *Block) holdsOlderVersion(side Side) bool {
	own, opposite := &b.Sides[side], side.GetOpposite()
	return own.knows(own.Actual) || b.isAuthority(opposite) && b.Sides[opposite].knows(own.Actual)
}

// isInterrupted reports that the copy may hold a torn write after required, or a write that no log lists.
func (b *Block) isInterrupted(side Side, required Version) bool {
	own, other := &b.Sides[side], &b.Sides[side.GetOpposite()]
	isRejected := (own.Sets | other.Sets).Has(blockset.Rejected) && !faultpoint.IsActive("accept-rejected-block")
	if !b.isAuthority(side) || own.IsUnreadable || isRejected || own.Sets.Has(blockset.Restored) || faultpoint.IsActive("reject-torn-block") {
		return false
	}
	isUnresolved := own.Sets.Has(blockset.Unresolved)
	if isUnresolved && (!b.isAuthority(side.GetOpposite()) || other.HasLostWrites) || faultpoint.IsActive("accept-any-content") {
		return true // An unlisted write may have any content, including an earlier one.
	}
	isLaterAndTorn := func(v Version) bool { return v.mayBeTorn() && v.Position > required.Position }
	return !own.lacksVersion(required) && !b.holdsOlderVersion(side) && (own.hasVersion(isLaterAndTorn) || isUnresolved && other.hasVersion(isLaterAndTorn))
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

func (b *Block) decideWithoutGoodCopy(required Version, isRequired bool, rejectedSum checksum.Sum) (Decision, checksum.Sum) {
	local, peer := &b.Sides[Local], &b.Sides[Peer]
	isInterrupted := [2]bool{b.isInterrupted(Local, required), b.isInterrupted(Peer, required)}
	isCandidate := isInterrupted
	if !isRequired && isInterrupted == [2]bool{} {
		// Without any checksum, a copy that may have been restored counts only if the other may too.
		for side := range b.Sides {
			isCandidate[side] = b.isAuthority(Side(side)) && !b.Sides[side].IsUnreadable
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
	switch mayBeGood := b.Sides[opposite].IsUnreadable && isRequired && b.isAuthority(opposite); {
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
