// Package divergence keeps the durable reports of differences between the copies.
package divergence

import (
	"time"

	"twindisk/internal/base/block"
)

// Cause says how a divergence was recognized.
type Cause string

// The causes of a Report. One that an earlier release has stored may have another, such as "unclean-restart" or "old-disk".
const (
	// ChecksumMismatch: a copy does not match the checksum of the latest write.
	ChecksumMismatch Cause = "checksum-mismatch"
	// ReadError: a copy is unreadable.
	ReadError Cause = "read-error"
	// SizeMismatch: an image is shorter than its volume.
	SizeMismatch Cause = "size-mismatch"
	// Undecided: the copies differ, and the checksums do not identify the good one.
	Undecided Cause = "undecided"
	// NoGoodCopy: no reachable copy matches the checksum of the latest write.
	NoGoodCopy Cause = "no-good-copy"
	// Unverified: no copy matched a checksum, and one was accepted because an interrupted write may explain it.
	Unverified Cause = "unverified"
	// AcceptedLoss: no copy was good, and an operator has made one readable.
	AcceptedLoss Cause = "accepted-loss"
	// ForcedPromotion: a node may hold writes that its forcibly promoted peer lacks.
	ForcedPromotion Cause = "forced-promotion"
	// Unverifiable: the copies cannot be compared, so they may differ.
	Unverifiable Cause = "unverifiable"
)

// IsAcceptance reports that content was accepted although it matches no checksum. Such a range is never repaired.
func (c Cause) IsAcceptance() bool { return c == Unverified || c == AcceptedLoss }

// Report describes one range of a volume in which the copies differed.
type Report struct {
	Volume string `json:"volume"`
	// Offset and Length are in bytes; FirstBlock and BlockCount give the same range in 4 KiB blocks.
	Offset     int64     `json:"offset"`
	Length     int64     `json:"length"`
	FirstBlock int64     `json:"first_block"`
	BlockCount int64     `json:"block_count"`
	Time       time.Time `json:"time"`
	Cause      Cause     `json:"cause"`
	// DamagedNode is nil unless exactly one copy is known to be wrong.
	DamagedNode *block.NodeID `json:"damaged_node"`
	Repaired    bool          `json:"repaired"`
	// Coarse marks a range that was widened to bound the number of reports, and
	// so may include blocks that matched.
	Coarse bool `json:"coarse,omitempty"`
}

// IsSettled reports that the range is repaired or accepted, so no scan has anything left to do there.
func (r Report) IsSettled() bool { return r.Repaired || r.Cause.IsAcceptance() }
