// Package recovery decides what a block should contain, from what both nodes know about it.
// It performs no I/O. Verify, resync, repair and the recovery of a failed read all use Decide.
// testdata/decisions.txt specifies it by example. Each file answers one question:
//
//	authority.go     whose checksums and records count?
//	required.go      which version must survive, and which copies hold it or a later one?
//	no_good_copy.go  if none does, may an interrupted write stand?
//	cause.go         does a write explain the difference, or is it reported?
package recovery

import (
	"slices"

	"twindisk/internal/blockset"
	"twindisk/internal/checksum"
	"twindisk/internal/faultpoint"
	"twindisk/internal/writelog"
)

// Outcome is what a node knows about a write that it has recorded. The values are stored.
type Outcome uint8

// The values of Outcome.
const (
	// Applied means that the node completed the write.
	Applied Outcome = iota
	// Incomplete means that the node never completed the write, so no guest saw it acknowledged.
	Incomplete
	// Unconfirmed means that the node lost its volatile tail before the write was known to be synced.
	Unconfirmed
	// Dropped means that the node completed the write, and a sync then failed.
	Dropped
	// RepairInterrupted is Incomplete, and RepairLost is Unconfirmed or Dropped, for a write that copied existing content.
	RepairInterrupted
	RepairLost
	// Skipped is Incomplete for a write that the node never submitted to its disk.
	Skipped
)

// Version is one write to a block since the copies were last known to be equal.
type Version struct {
	Position writelog.Position
	Sum      checksum.Sum
	Outcome  Outcome
	// WasInFlight means that the durable log lacks the end of an Unconfirmed write, so no flush has covered it.
	WasInFlight bool
}

// InFlightFlag joins an Outcome in the stored and transmitted byte of a version that WasInFlight.
const InFlightFlag = 0x80

// DecodeVersion returns the version whose Outcome and WasInFlight are in flags.
func DecodeVersion(position writelog.Position, sum checksum.Sum, flags uint8) Version {
	return Version{Position: position, Sum: sum, Outcome: Outcome(flags &^ InFlightFlag), WasInFlight: flags&InFlightFlag != 0}
}

// EncodeFlags returns the flags for DecodeVersion.
func (v Version) EncodeFlags() uint8 {
	if v.WasInFlight {
		return uint8(v.Outcome) | InFlightFlag
	}
	return uint8(v.Outcome)
}

// mayBeTorn reports that the node may hold the old content, the new content or a mixture.
func (v Version) mayBeTorn() bool {
	return v.Outcome == Incomplete || v.mayBeAcknowledged()
}

// mayBeAcknowledged reports that a guest may have seen the write end, although the node does not know that it is durable.
func (v Version) mayBeAcknowledged() bool { return v.Outcome == Unconfirmed || v.Outcome == Dropped }

// isCompleted reports that the node saw the write end.
func (v Version) isCompleted() bool { return v.Outcome == Applied || v.Outcome == Dropped }

// Copy is what one node finds when it reads a block from its media.
type Copy struct {
	IsUnreadable bool
	// Digest is the seeded 128-bit digest of the content.
	Digest [16]byte
	// Actual is the checksum of the content, and Stored the one in the checksum table.
	Actual, Stored checksum.Sum
	// HasLostSum means that Stored is Unknown because its page is unusable in both files.
	HasLostSum bool
	// Sets lists the node's block sets that contain the block.
	Sets blockset.Kinds
	// Versions is sorted by position.
	Versions []Version
}

// VolumeEvidence is what holds for a node's whole volume during one connection.
type VolumeEvidence struct {
	// IsListed means that the witness record lists the node as in sync, with the disk that it has now.
	IsListed bool
	// IsRecordInSync means that the witness record is not degraded, so neither node has served alone since the last resync.
	IsRecordInSync bool
	// IsDiverged means that the node's peer was forcibly promoted.
	IsDiverged bool
	// HasLostWrites means that a power loss or a failed sync may have undone writes on the node.
	HasLostWrites bool
	// HasLostRecords means that its log may also lack writes that either node holds.
	HasLostRecords bool
	// Checkpoint is the position up to which the node has forgotten its records.
	Checkpoint writelog.Position
	// RestoredAt is the node's position when it last found its image restored.
	RestoredAt writelog.Position
	// MismatchCount is the number of the node's newest synced writes that its image does not hold.
	MismatchCount int
}

// Evidence is all that is known about one node's copy of a block.
type Evidence struct {
	Copy
	VolumeEvidence
	// isAuthority means that the node's checksums and records say what the block must contain.
	isAuthority bool
}

func (e *Evidence) holds(sum checksum.Sum) bool { return !e.IsUnreadable && e.Actual == sum }

func (e *Evidence) hasVersion(matches func(Version) bool) bool {
	return slices.ContainsFunc(e.Versions, matches)
}

// HasDroppedWrite reports that a failed sync may have undone a write to the block.
func (e *Evidence) HasDroppedWrite() bool {
	return e.hasVersion(func(v Version) bool { return v.Outcome == Dropped })
}

// knows reports that sum is that of a version in the node's table or log.
func (e *Evidence) knows(sum checksum.Sum) bool {
	return e.Stored == sum || e.hasVersion(func(v Version) bool { return v.Sum == sum })
}

// mayHaveLostWrite reports that a power loss or a failed sync may have undone an acknowledged write to this block.
func (e *Evidence) mayHaveLostWrite() bool {
	if faultpoint.IsActive("lost-writes-cover-every-block") {
		return e.HasLostWrites
	}
	return e.Sets.Has(blockset.Unresolved) || e.hasVersion(func(v Version) bool { return v.mayBeAcknowledged() || v.Outcome == RepairLost })
}

// lacksVersion reports that the node is not known to have held required, so a torn write may expose older sectors.
func (e *Evidence) lacksVersion(required Version) bool {
	claim, isKnown := e.findNewestHeld()
	if !isKnown {
		return required.Sum != checksum.Unknown && !faultpoint.IsActive("tear-after-dropped-write")
	}
	return claim.Sum != required.Sum && claim.Position < required.Position
}

// findNewestHeld returns the newest version that the node is certain to have held. Its position is 0 if the record is forgotten.
func (e *Evidence) findNewestHeld() (claim Version, isKnown bool) {
	// The table takes a write's checksum before its sync, which may then fail.
	isKnown = e.Stored != checksum.Unknown && !e.hasVersion(func(v Version) bool { return v.Outcome == Dropped && v.Sum == e.Stored })
	for _, version := range slices.Backward(e.Versions) {
		if version.Outcome == Applied && (version.Sum == e.Stored || !isKnown) {
			return version, true
		}
	}
	return Version{Sum: e.Stored}, isKnown
}
