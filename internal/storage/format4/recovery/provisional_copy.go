package recovery

import (
	"twindisk/internal/storage/checksum"
	"twindisk/internal/storage/format4/blockset"
)

// This file protects the image of a rejoining node that was refused as a source from the unfinished first copy of its promoted peer.

// reviseForProvisionalCopy applies while no node supplies the whole volume. A block that was copied before the promotion may be
// older than the target's, so it overwrites only zeros, content that was rolled back with its checksum, an interrupted write,
// or an image that an operator has accepted. Otherwise both copies stay, and the block has no good copy.
func (b *Block) reviseForProvisionalCopy(decision Decision, sum checksum.Sum) (Decision, checksum.Sum) {
	source, target := b.getSides(decision.Source)
	if decision.Action != Overwrite || !source.IsSourceLost || !source.Sets.Has(blockset.Accepted) || !target.Sets.Has(blockset.Restored) {
		return decision, sum
	}
	if target.IsOverwritePermitted || target.holds(checksum.Zero) || target.holds(target.Stored) || target.hasOpenWrite() {
		return decision, sum
	}
	return b.refuseBoth(checksum.Unknown)
}
