package recovery

import "twindisk/internal/storage/checksum"

// PeerRole says what the peer's replica counts for in table C.
type PeerRole uint8

const (
	// PeerAbsent is a peer that does not replicate the volume.
	PeerAbsent PeerRole = iota
	// PeerNoSource is a resync's target that is rolled back, has never been copied, or has a replaced image.
	PeerNoSource
	// PeerUnlisted is any other target of a resync. It has missed only the writes to dirty blocks.
	PeerUnlisted
	// PeerListed is a current replica of a node that the witness lists.
	PeerListed
)

// ClosedCopy is one node's copy of a block without an open record.
type ClosedCopy struct {
	// Expected is the checksum in the node's own table. It is checksum.Lost if that table has lost it, and
	// checksum.Unknown if the block belongs to an adopted image and has never had one.
	Expected checksum.Sum
	// Content is the checksum of the bytes that a reader sees, unless IsUnreadable.
	Content      checksum.Sum
	IsUnreadable bool
}

// ClosedBlock is a block that a read, verify or a resync examines.
type ClosedBlock struct {
	// Peer is ignored if PeerRole is PeerAbsent.
	Primary, Peer ClosedCopy
	PeerRole      PeerRole
	// IsDirty means that either dirty set names the block or, during a resync, either log.
	IsDirty bool
	// IsWritten means that the cause of IsDirty is known to be a write. Otherwise it may be, for example, a replaced
	// image, which makes every block dirty.
	IsWritten bool
	// DoDigestsDiffer means that both copies were read, and that their long digests differ.
	DoDigestsDiffer bool
}

// ClosedAction is a result of table C.
type ClosedAction uint8

const (
	// ReportUndecided overwrites nothing.
	ReportUndecided ClosedAction = iota + 1
	// Serve uses the primary's bytes.
	Serve
	// ServeAndCopy uses the primary's bytes, and writes them to the peer.
	ServeAndCopy
	// RepairPrimary uses the peer's bytes, and writes them to the primary.
	RepairPrimary
	// FailRead overwrites nothing, and makes the block bad on both nodes.
	FailRead
)

// ClosedDecision is the result for one block. Serve, ServeAndCopy and RepairPrimary remove it from the bad sets.
type ClosedDecision struct {
	Action ClosedAction
	// Sum is the checksum that the primary expects afterwards. The peer takes it too, also with FailRead if it
	// is a resync's target.
	Sum         checksum.Sum
	NeedsReport bool
}

// DecideClosedBlock is table C.
func DecideClosedBlock(b ClosedBlock) ClosedDecision {
	expected := b.Primary.Expected
	if !isKnown(expected) && b.canTakePeerSum() { // Row 1. A lost checksum that stays matches nothing.
		expected = b.Peer.Expected
	}
	isPrimaryMatching := b.Primary.matches(expected)
	isPeerMatching := b.PeerRole != PeerAbsent && b.Peer.matches(expected)
	isPeerProven := isPeerMatching || isKnown(b.Peer.Expected) && b.Peer.matches(b.Peer.Expected)
	switch {
	case isPrimaryMatching && isPeerProven && b.DoDigestsDiffer && b.isPeerUpToDate(): // Row 2.
		return ClosedDecision{ReportUndecided, expected, true}
	case isPrimaryMatching && (b.PeerRole == PeerAbsent || isPeerMatching && !b.DoDigestsDiffer): // Row 3.
		return ClosedDecision{Serve, b.Primary.Content, false}
	case isPrimaryMatching: // Row 3, if the peer's copy differs.
		return ClosedDecision{ServeAndCopy, b.Primary.Content, !b.mayPeerLackWrite(expected)}
	case isPeerMatching && b.doesPeerTableMatch(expected): // Row 4.
		return ClosedDecision{RepairPrimary, b.Peer.Content, true}
	default: // Row 5.
		return ClosedDecision{FailRead, expected, true}
	}
}

func isKnown(sum checksum.Sum) bool { return sum != checksum.Lost && sum != checksum.Unknown }

// matches accepts any readable content for a block that has never had a checksum.
func (c ClosedCopy) matches(expected checksum.Sum) bool {
	return !c.IsUnreadable && (c.Content == expected || expected == checksum.Unknown)
}

// isPeerUpToDate reports whether the peer has received the block's last write.
func (b ClosedBlock) isPeerUpToDate() bool {
	return b.PeerRole == PeerListed || b.PeerRole == PeerUnlisted && !b.IsDirty
}

// mayPeerLackWrite reports whether a write can explain a difference between the copies.
func (b ClosedBlock) mayPeerLackWrite(expected checksum.Sum) bool {
	return b.IsDirty && (b.IsWritten || !isKnown(expected) || b.Peer.Expected != expected)
}

// canTakePeerSum excludes an Unknown of the peer, which may have missed the scan that stored the lost checksum.
func (b ClosedBlock) canTakePeerSum() bool { return b.isPeerUpToDate() && isKnown(b.Peer.Expected) }

func (b ClosedBlock) doesPeerTableMatch(expected checksum.Sum) bool {
	if expected == checksum.Unknown {
		return b.isPeerUpToDate() && b.Peer.Expected == expected
	}
	return b.PeerRole != PeerNoSource && b.Peer.Expected == expected
}
