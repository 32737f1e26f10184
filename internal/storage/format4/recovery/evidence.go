// Package recovery decides what a block should contain, from what both nodes know about it.
// It performs no I/O. Verify, resync, repair and the recovery of a failed read all use Decide.
// testdata/decisions.txt specifies it by example. Each file answers one question:
//
//	required.go   which version must survive, and which copies hold it or a later one?
//	overwrite.go  if one does, is the other copy's difference reported, and are its bytes kept?
//	accept.go     if none does, may a copy stand nevertheless?
//	unreadable.go if a copy is unreadable, may the other lack one of its writes?
//	fallback.go   if it was rejected for that, and no node has the write, does it stand again?
//
// unshared_write.go completes the last two for a write that only the rejected node had listed.
// growth.go exempts the content that a growth has found in the image.
// legacy_sums.go and unconfirmed_sums.go add the evidence that earlier formats have stored.
package recovery

import (
	"slices"

	"twindisk/internal/base/faultpoint"
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
	"twindisk/internal/storage/format4/writelog"
)

// Outcome is what a node knows about a write that it has recorded. The values are stored.
type Outcome uint8

// The values of Outcome. Unless a write is Applied, the node may hold the old content, the new content or a mixture.
const (
	// Applied means that the node completed the write.
	Applied Outcome = iota
	// Unacknowledged means that the node never completed the write, so no guest saw it succeed.
	Unacknowledged
	// Uncertain means that a guest may have seen the write succeed, and that a power loss or a failed sync may have undone it.
	Uncertain
)

// Version is one write to a block since the copies were last known to be equal.
type Version struct {
	Position writelog.Position
	Sum      checksum.Sum
	Outcome  Outcome
}

// Copy is what one node finds when it reads a block from its media.
type Copy struct {
	IsUnreadable bool
	// HasUnreadableSum means that Stored is Unknown only because a read of the table has failed.
	HasUnreadableSum bool
	// IsUninitialized means that a growth has added the block, and that no write to it is known to have completed on the node.
	IsUninitialized bool
	// Digest is the seeded 128-bit digest of the content.
	Digest [16]byte
	// Actual is the checksum of the content, and Stored the one in the checksum table.
	Actual, Stored checksum.Sum
	// Sets lists the node's block sets that contain the block.
	Sets blockset.Kinds
	// Versions is sorted by position.
	Versions []Version

	// LegacySum is checksum.ComputeLegacy of the content. MayHaveLegacySums means that the table or the log may use that function
	// for the block, and IsStoredLegacy that the table has LegacySum although Stored is Actual.
	LegacySum                         checksum.Sum
	MayHaveLegacySums, IsStoredLegacy bool
	// HasRejectedWrite means that an unmirrored write may have preceded the block's rejection. It is set only with MayHaveLegacySums.
	HasRejectedWrite bool
	// HasUnconfirmedSum means that Stored is Unknown because a write of format 1 may have followed the table's UnconfirmedSum.
	HasUnconfirmedSum bool
	UnconfirmedSum    checksum.Sum
}

// VolumeEvidence is what holds for a node's whole volume during one connection.
type VolumeEvidence struct {
	// IsListed means that the witness record lists the node as in sync, with the disk that it has now.
	IsListed bool
	// HasServedAlone means that the record lists only this node.
	HasServedAlone bool
	// IsDiverged means that the node's peer was forcibly promoted. Its copy is then no source.
	IsDiverged bool
	// HasLostWrites means that a power loss or a failed sync may have undone writes on the node.
	HasLostWrites bool
	// Checkpoint is the position up to which the node has forgotten its records.
	Checkpoint writelog.Position
	// FirstEraStart is the start of the first connection of the node's running process, or 0. No power loss has erased a record from there on.
	FirstEraStart writelog.Position
	// MismatchCount is the number of its newest synced writes that the image lacked after both nodes had last lost power.
	MismatchCount int
	// LacksAcknowledgedWrite means that an earlier connection has left such a write without a verdict. It affects flushes, and no decision.
	LacksAcknowledgedWrite bool
	// ListsAllWrites means that each write in a marked region had a durable record before it changed the image. Only earlier formats lack that.
	ListsAllWrites bool
	// IsOverwritePermitted means that an operator has accepted the image that the node is being resynced to.
	IsOverwritePermitted bool
	// HasKnownHistory means that the node cannot have acknowledged a write which restored metadata and a restored witness have forgotten.
	HasKnownHistory bool
}

// Evidence is all that is known about one node's copy of a block.
type Evidence struct {
	Copy
	VolumeEvidence
}

// IsAuthority reports that the node's checksums and records say what the block must contain. Any other node supplies only bytes.
func (e *Evidence) IsAuthority() bool { return e.IsListed && !e.Sets.Has(blockset.Outdated) }

// isIntact reports that the node is an authority, and has the image that its log describes.
func (e *Evidence) isIntact() bool { return e.IsAuthority() && !e.Sets.Has(blockset.Restored) }

// isUnrefuted reports that the node is intact, and that no earlier decision has found its copy bad.
func (e *Evidence) isUnrefuted() bool {
	return e.isIntact() && (!e.Sets.Has(blockset.Rejected) || faultpoint.IsActive("accept-rejected-block"))
}

// hasReadError reports that a later attempt may find the copy good.
func (e *Evidence) hasReadError() bool { return e.IsUnreadable || e.HasUnreadableSum }

func (e *Evidence) holds(sum checksum.Sum) bool { return !e.IsUnreadable && e.Actual == sum }

func (e *Evidence) hasVersion(matches func(Version) bool) bool {
	return slices.ContainsFunc(e.Versions, matches)
}

// Knows reports that sum is that of a version in the node's table or log.
func (c *Copy) Knows(sum checksum.Sum) bool {
	return c.Stored == sum || slices.ContainsFunc(c.Versions, func(v Version) bool { return v.Sum == sum })
}

// getLastVersion returns the zero Version, which is Applied, if there is none.
func (e *Evidence) getLastVersion() (last Version) {
	if len(e.Versions) > 0 {
		last = e.Versions[len(e.Versions)-1]
	}
	return last
}

// hasOpenWrite reports that the node's last write may have left any content.
func (e *Evidence) hasOpenWrite() bool { return e.getLastVersion().Outcome != Applied }

// hasErasedSum reports that the last write is Uncertain and that the table has no checksum, as after a failed sync. An unreadable table does not show that.
func (e *Evidence) hasErasedSum() bool {
	return e.getLastVersion().Outcome == Uncertain && e.Stored == checksum.Unknown && !e.HasUnreadableSum
}

// mayHaveLostWrite reports that a power loss or a failed sync may have undone an acknowledged write to this block.
func (e *Evidence) mayHaveLostWrite() bool {
	return e.Sets.Has(blockset.Unresolved) || e.hasUncertainWrite()
}

func (e *Evidence) hasUncertainWrite() bool {
	return e.hasVersion(func(v Version) bool { return v.Outcome == Uncertain })
}

func (e *Evidence) hasUnacknowledgedWrite(position writelog.Position) bool {
	return e.hasVersion(func(v Version) bool { return v.Position == position && v.Outcome == Unacknowledged })
}

// lacksUncertainWrite reports that the node has an Uncertain write, and that its copy does not hold the latest one.
func (e *Evidence) lacksUncertainWrite() bool {
	for _, version := range slices.Backward(e.Versions) {
		if version.Outcome == Uncertain {
			return !e.holds(version.Sum)
		}
	}
	return false
}

// hasCheckpointed reports that both nodes have synced position. The checkpoint of a later connection says nothing about the blocks that await a comparison.
func (e *Evidence) hasCheckpointed(position writelog.Position) bool {
	return e.Checkpoint.GetEraStart() <= position && position <= e.Checkpoint
}
